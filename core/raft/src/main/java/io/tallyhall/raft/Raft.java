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

  /** For {@link #goOnAlone}, if all members are near. */
  int ALONE_LISTEN_MILLIS = Timeouts.CHECK_QUORUM * TICK_MILLIS;

  /**
   * A host that was kept from running makes up at most this many ticks in a turn. That is less than
   * any timeout, so after a pause the replica first hears from its peers again.
   */
  int MAX_TICKS_PER_TURN = 6;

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

  /**
   * After a {@link #flush}: whether it needs no more of them, until the host calls it for another
   * reason, the {@link Pulses} wake it, or {@link RaftClock#leaps} changes.
   */
  boolean isAsleep();

  /** The nodes whose {@link Pulses} it takes for heartbeats or answers. */
  List<Long> reliesOn();

  /**
   * Has a sleeping follower ask whether its leader still leads it. The host calls this now and
   * then, since the news of a removal may have been lost while the pulses came through.
   */
  void doubtLeader();

  /** Every write through {@code ticket} is synced. */
  void persisted(long ticket);

  /** The connection to {@code node} was reset or refused: if it led, elect another at once. */
  void peerLost(long node);

  /** A follower stands at once, and goes back to its leader if that speaks before the vote. */
  void leaderIsOverdue();

  /** Sends the entries and acknowledgements that have gathered. */
  void flush();

  /**
   * The next entry to apply, of any kind, which counts as applied from here on. It has been given
   * to {@link RaftHost#write}, but may be synced only on other replicas.
   */
  @Nullable Entry nextCommitted();

  /** The entry that {@link #nextCommitted} has just given could not be applied. */
  void takeBackApplied();

  /** It has been nominated, has just asked for votes, or leads and does not serve yet. */
  boolean isAboutToLead();

  /**
   * On a leader that is handing over: the node that new calls should go to. Else {@link #NOBODY}.
   */
  long successor();

  /** True while serving, unless leadership is being handed over. */
  boolean canPropose();

  /** Only while {@link #canPropose}. Returns the index; the entry's term is {@link #term}. */
  long propose(int kind, byte[] command);

  /**
   * For an entry that rests on the log alone, so its leader need not have applied the earlier ones.
   * Does nothing unless this replica leads, and is not handing that over.
   */
  void proposeWithoutServing(int kind, byte[] command);

  /**
   * As {@link #propose}, for an entry that rests on this node's time. If that is wrong, the entry
   * is never committed, provided that the host heeds {@link #mustConfirmTime} and {@link
   * #latestStampMillis}.
   */
  long proposeStamped(int kind, byte[] command);

  /** While true, the host starts a request only once {@link #askTime} has confirmed the time. */
  boolean mustConfirmTime();

  /**
   * The latest time that the host may go by, whatever its clock says. While it {@link
   * #mustConfirmTime}, that is what the voters have shown, and 0 until they have.
   */
  long latestStampMillis();

  /** Asks the voters for their time, and returns the question's number. */
  long askTime();

  /** On a leader: its time is now no earlier than the true time at which it asked that question. */
  boolean isTimeConfirmed(long question);

  /** The last entry given to {@link RaftHost#write}. Later ones must not reach this node's disk. */
  long stored();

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
   * As {@link Membership.Change#PROMOTE}, for a learner that is to replace {@code voter}. Until one
   * of the two is removed, the other voters can go on without both. Any other change of voters
   * meanwhile takes two calls, of which the first only ends that state.
   */
  boolean swap(long learner, long voter);

  /**
   * Checks that {@code node} and a quorum still answer, then stops proposals and, once all are
   * committed and applied, hands it leadership. Gives up after half a second and three round trips.
   * False, with nothing done, unless it is a voter that {@link #isCaughtUp}.
   */
  boolean transferTo(long node);

  /** As {@link #transferTo}, but takes a slow successor, and waits up to 8 s while it answers. */
  boolean transferPatientlyTo(long node);

  /**
   * A leader steps down, and lets the others stand first. Unlike a transfer, it needs no commit.
   */
  void resign();

  /**
   * On a leader: {@code node} answers, counts towards quorums, and is at most a heartbeat behind.
   */
  boolean isCaughtUp(long node);

  /**
   * On a leader: {@code node} is this one, or counts towards quorums and has synced every entry.
   */
  boolean hasWholeLog(long node);

  /** On a leader: the voters that have lacked a committed entry for two seconds. */
  List<Long> votersBehind();

  /** On a leader: it has entries to commit, and has committed none for seconds. */
  boolean isStalled();

  /** On a leader: a quorum answers, leaving out those that are about to stop. */
  boolean hasAvailableQuorum();

  /** On a leader: it has had time to hear its voters, and too few can do without a snapshot. */
  boolean needsSnapshotsToCommit();

  /** On a leader: {@code node} has answered within the time that a quorum is given. */
  boolean hears(long node);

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
   * continue it. False, with nothing done, unless {@code last} is beyond {@link #applied}, and no
   * older than the removal of a replica that was dropped here.
   */
  boolean install(LogId last, Membership membership, History history);

  /**
   * The start of a child made by {@code split}, the entry just applied, with this group's members.
   * All have voted for {@code firstLeader}, which should be the proposer; it leads unless it has
   * restarted since. The host stores the start as for {@link RaftStart#founding}.
   */
  RaftStart childStart(Entry split, long firstLeader);

  /** Whether it votes and counts as freely as if it had never restarted. */
  boolean hasRecovered();

  /** It has yet to hear what it may have forgotten, and until then neither votes nor counts. */
  boolean isAsking();

  /**
   * That node has begun a later life, so what it has answered may lack its promises. For this node
   * itself, all answers are void: another process may have made promises since they were given.
   */
  void voidAnswerOf(long node);

  /** Whether it has also got what its group committed while it was down. */
  boolean hasCaughtUp();

  /** False only if that entry was committed after this node's process started. */
  boolean mayHaveAppliedBefore(long index);

  /** Only if no other replica of the group, in any run, can have promised anything on this node. */
  void skipRecovery();

  /**
   * A peer has shown that the disk lacks what it once had. It counts as damaged from now on.
   *
   * @param onlyRecalled the evidence may come from a set of snapshots, so it bars only going on
   *     without some member's answer
   */
  void diskIsOld(boolean onlyRecalled);

  /** Recovered voters, if a quorum of them lacks a commit of this disk. Its recovery then waits. */
  List<Long> disownedBy();

  /**
   * That node has turned out to have another history, so recovery counts no answer that it gave.
   */
  void forget(long node);

  /** The last commit, and then each signature after it. None for an empty replica. */
  List<History.Mark> marks();

  /** Whether this replica has committed another entry in that one's place. */
  boolean refutes(History.Mark mark);

  /** Whether a log that is committed through {@code last} has another history than this one. */
  boolean isRefutedBy(LogId last, History history);

  /** Drops an uncommitted entry and all after it, since a peer {@link #refutes} it. */
  void dropFrom(History.Mark mark);

  /** The group has turned out to be younger than the damage that this replica started beside. */
  void wasNeverDamaged();

  /** Whether this replica recovers, and a member knows of a commit that no voter heard has. */
  boolean lacksCommits();

  /**
   * An operator states that these nodes are lost for good, so recovery stops waiting for them. It
   * still hears from the rest. So this is safe even on an old disk, while the lost and the old
   * disks together are a minority.
   */
  VouchOutcome giveUpOn(Collection<Long> gone);

  /** For an only voter that an operator has vouched for. See {@link Entry#millisSinceALoss}. */
  void notePossibleLoss();

  /**
   * An operator states that, if this replica is one of two voters and has no leader, the other is
   * lost for good. After listening to the members for that long it becomes the only voter, unless
   * {@link #aloneOutcome} says why not. The arbiter is asked last, so that a refusal for another
   * reason claims nothing.
   */
  void goOnAlone(long listenMillis, Arbiter arbiter);

  /** Of the last {@link #goOnAlone}. */
  VouchOutcome aloneOutcome();

  /** Meaningful while there is no {@link #leader}. */
  ElectionStatus electionStatus();

  /** Null unless the replica is recovering. */
  @Nullable RecoveryWait recoveryWait();

  /**
   * A committed membership without this replica, once it has learned of one. The host then applies
   * what that shows to be {@link #learnCommitted committed}, drops the replica and keeps this for
   * good.
   */
  @Nullable Membership removedBy();

  /** The term, while this replica leads and has applied everything from earlier terms; else 0. */
  long servingTerm();

  /** Who leads or is about to, as far as this replica knows, or {@link #NOBODY}. */
  long leader();

  /** It has lately heard its leader or, as leader, a quorum. Slow ones are waited for longer. */
  boolean isInTouch();

  long term();

  /** The last vote written, or the one it started with. */
  Vote vote();

  /** The last membership in the log, committed or not. */
  Membership membership();

  /** The membership as of {@link #applied}: the one to store in a checkpoint or snapshot. */
  Membership appliedMembership();

  /** Likewise. */
  History appliedHistory();

  LogId applied();

  /** That of {@link #applied}, without a look at the log. */
  long appliedIndex();

  long committed();

  long lastIndex();

  /** The entries still in memory after {@code index}, for a host that rewrites its log. */
  List<Entry> entriesAfter(long index);

  /** The index of the last entry that is no longer in memory. */
  long logBase();

  /** About how much memory the log's entries take. */
  long logBytes();
}
