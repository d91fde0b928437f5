package io.tallyhall.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * What a replica starts from. The host's state machine has applied exactly {@code base}.
 *
 * @param membership as of {@code base}
 * @param history through {@code base}
 * @param entries those after {@code base}, all synced
 * @param committed an index known to be committed
 */
public record RaftStart(
    Mode mode,
    Vote vote,
    LogId base,
    Membership membership,
    History history,
    List<Entry> entries,
    long committed) {

  /** How far the replica may be trusted. */
  public enum Mode {
    /** New, and the leader for whom all have voted. It serves at once. */
    LEADING,
    /** The same for a child whose parent offers its time to the same voters, so it need not ask. */
    LEADING_OVER_QUICK_LINKS,
    /** New: it cannot have promised anything before. */
    FOLLOWING,
    /** Restarted, with all that it has ever synced. */
    RESUMED,
    /** It may have promised things that its disk does not show. */
    RECOVERING,
    /** The same, and its disk is known to have lost something. */
    DAMAGED
  }

  /**
   * A replica of a group founded just now, for which the host stores {@link #vote}, {@link #base}
   * and {@link #membership}. At most once per node and group; after a restart use {@link
   * #restarted}.
   */
  public static RaftStart founding(long self, List<Long> voters, long firstLeader) {
    Mode mode = self == firstLeader ? Mode.LEADING : Mode.FOLLOWING;
    return first(mode, Membership.first(voters), firstLeader);
  }

  /**
   * A replica without state, which awaits a snapshot.
   *
   * @param removedBy {@link Raft#removedBy} of a replica of this group that the node once dropped,
   *     or else {@link Membership#NONE}
   */
  public static RaftStart empty(Vote vote, Membership removedBy) {
    return new RaftStart(Mode.RECOVERING, vote, LogId.NONE, removedBy, History.NONE, List.of(), 0);
  }

  /**
   * A replica read back from disk.
   *
   * @param written entries in the order written; replaced ones and those through {@code base} are
   *     sorted out here
   * @param committed the highest index noted as committed, or 0
   */
  public static RaftStart restarted(
      Vote vote,
      LogId base,
      Membership membership,
      History history,
      List<Entry> written,
      long committed) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : written) {
      while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
        entries.removeLast();
      }
      // What does not continue the log was left behind by a snapshot.
      LogId last = entries.isEmpty() ? base : entries.getLast().id();
      if (entry.index() == last.index() + 1 && entry.term() >= last.term()) {
        entries.add(entry);
      }
    }
    long known = Math.clamp(committed, base.index(), base.index() + entries.size());
    return new RaftStart(Mode.RECOVERING, vote, base, membership, history, entries, known);
  }

  /** This start for a child that takes the place of an empty replica, whose promises it keeps. */
  public RaftStart filling(Vote ofEmpty) {
    Vote kept = ofEmpty.term() > vote.term() ? ofEmpty : vote;
    return new RaftStart(Mode.RECOVERING, kept, base, membership, history, entries, committed);
  }

  /** This start, for a replica that had recovered and has forgotten nothing since. */
  public RaftStart resumed() {
    return new RaftStart(Mode.RESUMED, vote, base, membership, history, entries, committed);
  }

  /** This start, on a disk that was found damaged. */
  public RaftStart onDamagedDisk() {
    return mode == Mode.RECOVERING
        ? new RaftStart(Mode.DAMAGED, vote, base, membership, history, entries, committed)
        : this;
  }

  /** A child of a split, as read back from the log. */
  public static RaftStart ofChild(Membership parents, long firstLeader) {
    return first(Mode.RECOVERING, parents, firstLeader);
  }

  static RaftStart first(Mode mode, Membership members, long firstLeader) {
    LogId first = LogId.FIRST;
    return new RaftStart(
        mode,
        new Vote(first.term(), firstLeader),
        first,
        members.ofChild(),
        History.NONE,
        List.of(),
        first.index());
  }
}
