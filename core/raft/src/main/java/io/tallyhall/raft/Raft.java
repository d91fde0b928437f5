package io.tallyhall.raft;

import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group, driven by its host on one thread.
 *
 * <p>After any calls in a turn, the host applies what {@link #nextCommitted} yields, compares
 * {@link #servingTerm} with what it last saw, and calls {@link #flush}. Each is cheap when nothing
 * changed.
 *
 * <p>For a group it has no replica of, a host answers a {@link Message.Question} with {@link
 * Message.Report#ofDropped} if it dropped one, and otherwise starts a {@link RaftStart#empty}
 * replica for a {@link Message.Question} or an {@link Message.Append}.
 */
public interface Raft {
  long NOBODY = 0;

  /** The time between calls to {@link #tick}. */
  int TICK_MILLIS = 50;

  /** Calls nothing on {@code host} before returning. */
  static Raft start(long group, long self, RaftStart start, RaftHost host, RandomGenerator random) {
    return new RaftReplica(group, self, start, host, random);
  }

  void receive(long from, Message message);

  /**
   * @param number counts the node's ticks; groups given the same number send heartbeats together,
   *     on every third
   */
  void tick(long number);

  /** Every write through {@code ticket} is synced. */
  void persisted(long ticket);

  /** The connection to {@code node} was reset or refused: if it led, elect another at once. */
  void peerLost(long node);

  /** Sends the entries and acknowledgements that have gathered. */
  void flush();

  /**
   * The next entry to apply, of any kind, which counts as applied from here on. It has been given
   * to {@link RaftHost#write}, but may be synced only on other replicas.
   */
  @Nullable Entry nextCommitted();

  /** True while serving, unless leadership is being handed over. */
  boolean canPropose();

  /** Only while {@link #canPropose}. Returns the index; the entry's term is {@link #term}. */
  long propose(int kind, byte[] command);

  /** The host knows from elsewhere that this entry is committed. The log need not hold it. */
  void learnCommitted(LogId id);

  /** Makes the next {@link #flush} tell followers the commit index, even with no entry to send. */
  void announceCommit();

  /**
   * Proposes one change, which binds as soon as it is in a log. False, with nothing done, if it
   * does not apply or must wait: for the change before it, for a learner to catch up and finish
   * recovering, or for enough live voters. A leader cannot remove itself: hand over first. To
   * replace a dead voter, add a learner, remove the voter, then promote: a new replica recovers
   * only by hearing from every member.
   */
  boolean changeMembership(Membership.Change change, long node);

  /**
   * Stops proposals and, once all are committed and applied, hands leadership to {@code node}.
   * Gives up after half a second. False, with nothing done, unless it is a voter that {@link
   * #isCaughtUp}.
   */
  boolean transferTo(long node);

  /**
   * A leader steps down, and lets the others stand first. Unlike a transfer, it needs no commit.
   */
  void resign();

  /**
   * On a leader: {@code node} answers, counts towards quorums, and is at most a heartbeat behind.
   */
  boolean isCaughtUp(long node);

  /**
   * Drops entries through {@code index}, at most {@link #applied}, from memory. A leader keeps
   * those that a snapshot's receiver will need, and up to {@code keepBytes} for followers that lag.
   */
  void compact(long index, long keepBytes);

  /**
   * Ends {@link RaftHost#snapshotNeeded}, well or badly; it is asked for again if need be. Harmless
   * if none was asked for.
   */
  void snapshotEnded(long node);

  /**
   * Jumps to a snapshot that the host has synced, whoever sent it. Later entries stay if they
   * continue it. False, with nothing done, unless {@code last} is beyond {@link #applied}.
   */
  boolean install(LogId last, Membership membership);

  /**
   * The start of a child made by {@code split}, the entry just applied, with this group's members.
   * All have voted for {@code firstLeader}, which should be the proposer; it leads unless it has
   * restarted since. The host stores the start as for {@link RaftStart#founding}.
   */
  RaftStart childStart(Entry split, long firstLeader);

  /**
   * An operator states that these nodes are lost for good, so recovery stops waiting for them. It
   * still hears from the rest. So this is safe even on an old disk, while the lost and the old
   * disks together are a minority.
   */
  VouchOutcome giveUpOn(Collection<Long> gone);

  /**
   * An operator states that, if this replica is one of two voters and has no leader, the other is
   * lost for good. Within a second it becomes the only voter, unless {@link #aloneOutcome} says why
   * not.
   */
  void goOnAlone();

  /** Of the last {@link #goOnAlone}. */
  VouchOutcome aloneOutcome();

  /** Null unless the replica is recovering. */
  @Nullable RecoveryWait recoveryWait();

  /**
   * A committed membership without this replica, once it has learned of one. The host then drops
   * the replica and keeps this for good.
   */
  @Nullable Membership removedBy();

  /** The term, while this replica leads and has applied everything from earlier terms; else 0. */
  long servingTerm();

  /** Who leads or is about to, as far as this replica knows, or {@link #NOBODY}. */
  long leader();

  long term();

  /** The last vote written, or the one it started with. */
  Vote vote();

  /** The last membership in the log, committed or not. */
  Membership membership();

  /** The membership as of {@link #applied}: the one to store in a checkpoint or snapshot. */
  Membership appliedMembership();

  LogId applied();

  long committed();

  long lastIndex();

  /** The entries still in memory after {@code index}, for a host that rewrites its log. */
  List<Entry> entriesAfter(long index);

  /** About how much memory the log's entries take. */
  long logBytes();
}
