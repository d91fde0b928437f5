package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * What one replica says to another. The host adds the group and the sender, and may lose, repeat or
 * reorder messages. An {@code incarnation} is a random number that a replica draws at each start,
 * so that nothing said to or by an earlier run is mistaken for news.
 */
public sealed interface Message {
  /**
   * Entries that follow {@code previous}; with none, a heartbeat.
   *
   * @param round echoed by the reply; it rises whenever the leader starts over with this follower
   * @param signer of {@code previous}; see {@link History}
   */
  record Append(
      long term, long round, LogId previous, long signer, List<Entry> entries, long committed)
      implements Message {}

  /**
   * The sender has synced the leader's log through {@code index}.
   *
   * @param counts false while the sender is recovering and may not be part of a quorum
   */
  record Accepted(long term, long round, long incarnation, long index, boolean counts)
      implements Message {}

  /** The logs match at {@code hint} at best; {@link LogId#NONE} asks for a snapshot. */
  record Rejected(long term, long round, long incarnation, LogId hint, boolean counts)
      implements Message {}

  /** Asks for a vote in {@code term}, or with {@code preVote} whether one would be given. */
  record VoteRequest(long term, long incarnation, LogId last, boolean preVote) implements Message {}

  /** A grant names the term asked for; a refusal names the voter's own. */
  record VoteReply(long term, long candidateIncarnation, boolean granted, boolean preVote)
      implements Message {}

  /** The leader has stepped down, all of {@code last} committed: the receiver is to stand. */
  record Handover(long term, long successorIncarnation, LogId last) implements Message {}

  /** The leader of {@code term} means to hand over to the receiver, and may send callers ahead. */
  record Nomination(long term) implements Message {}

  /**
   * As a handover, but the receiver is to lead at once, in a term that nobody can stand for.
   *
   * @param transferTicks how long the sender took over it, and so at least a round trip
   * @param offered the sender had its time witnessed by offers
   */
  record Succession(Handover handover, int transferTicks, boolean offered) implements Message {
    boolean showsQuickLinks() {
      return offered && transferTicks <= Timeouts.QUICK_WITNESS;
    }
  }

  /** Asks what the receiver knows of the group. */
  record Question(long incarnation, long round) implements Message {
    /** Matches no incarnation, for a report that is only to tell a replica of its removal. */
    public static final Question IDLE = new Question(0, 0);
  }

  /**
   * Answers {@code question}.
   *
   * @param recoveringRun the sender's incarnation while it is recovering, and otherwise 0
   * @param resumedRun its incarnation if it was resumed, and otherwise 0. As a leader it may have
   *     committed entries that it had not synced itself, and has now lost.
   * @param damaged the sender is recovering from a damaged disk, so may have forgotten any of this
   * @param committed the last entry known to be committed
   * @param settled the newest membership known to be committed
   */
  record Report(
      long term,
      Question question,
      long recoveringRun,
      long resumedRun,
      boolean damaged,
      LogId last,
      LogId committed,
      Membership settled,
      Membership latest)
      implements Message {

    /** The answer of a node that dropped its replica because of {@code removedBy}. */
    public static Report ofDropped(Question question, Membership removedBy) {
      return new Report(0, question, 0, 0, false, LogId.NONE, LogId.NONE, removedBy, removedBy);
    }

    /** The sender's incarnation if it may lack something that it once knew, and otherwise 0. */
    long restartedRun() {
      return recoveringRun == 0 ? resumedRun : recoveringRun;
    }
  }

  /**
   * An append from a leader that has yet to store its entries after {@code stored}. The receiver
   * takes those only if {@code leaderMillis} is recent; see {@link TimeWitnesses}.
   */
  record Offer(Append append, long stored, long last, long leaderMillis) implements Message {
    /** The append without the entries that need a witness. */
    Append storedPart() {
      List<Entry> entries = append.entries().stream().filter(e -> e.index() <= stored).toList();
      return new Append(
          append.term(),
          append.round(),
          append.previous(),
          append.signer(),
          entries,
          append.committed());
    }
  }

  /** Answers an offer in the same turn, unless its entries are synced and acknowledged by then. */
  record Witnessed(long term, long last, boolean recent) implements Message {}

  /** Asks for the receiver's time of day. {@code tick} lets the asker time the round trip. */
  record TimeQuestion(long term, long number, long tick) implements Message {}

  record TimeAnswer(TimeQuestion question, long millis) implements Message {}

  /** Names the run of the sender's node, whose {@link Pulse}s speak for the sender from now on. */
  sealed interface AboutSleep extends Message {
    long run();
  }

  /** A heartbeat after which a follower that has the whole log is to expect no more. */
  record Sleep(Append heartbeat, long run) implements AboutSleep {}

  /** The answer of a follower that expects no more heartbeats. */
  record Asleep(Accepted accepted, long run) implements AboutSleep {}

  /** The message itself, or the append inside it. */
  default Message unwrapped() {
    return switch (this) {
      case Offer offer -> offer.append();
      case Sleep sleep -> sleep.heartbeat();
      default -> this;
    };
  }

  default void write(ByteWriter out) {
    MessageCodec.write(this, out);
  }

  static Message read(ByteReader in) {
    return MessageCodec.read(in);
  }
}
