package io.tallyhall.replication.persistence;

import io.tallyhall.raft.Entry;
import io.tallyhall.raft.History;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.RaftStart;
import io.tallyhall.raft.Vote;
import io.tallyhall.replication.state.AppliedState;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica during {@link StartupReplay}. It applies only as far as its last split, so that the
 * later entries are in Raft's memory afterwards, for any follower that lacks them.
 */
public final class RecoveredReplica {
  private final long group;
  private final @Nullable AppliedState state;
  private final ArrayDeque<Entry> unapplied;
  private Vote vote;
  private LogId applied;
  private Membership appliedMembership;
  private History appliedHistory;
  private long committed;

  /** The lineage in which it last recovered, or 0. */
  long recoveredIn;

  RecoveredReplica(long group, RaftStart start, @Nullable AppliedState state) {
    this.group = group;
    this.state = state;
    this.unapplied = new ArrayDeque<>(start.entries());
    this.vote = start.vote();
    this.applied = start.base();
    this.appliedMembership = start.membership();
    this.appliedHistory = start.history();
    this.committed = start.committed();
  }

  public long group() {
    return group;
  }

  public @Nullable AppliedState state() {
    return state;
  }

  public Vote vote() {
    return vote;
  }

  public Membership appliedMembership() {
    return appliedMembership;
  }

  /** The voters as of the last entry, applied or not. */
  List<Long> latestVoters() {
    return unapplied.reversed().stream()
        .filter(entry -> entry.kind() == Entry.MEMBERSHIP)
        .map(Entry::membership)
        .findFirst()
        .orElse(appliedMembership)
        .voters();
  }

  public RaftStart start() {
    return RaftStart.restarted(
        vote, applied, appliedMembership, appliedHistory, List.copyOf(unapplied), committed);
  }

  public boolean hasRecoveredIn(long lineage) {
    return recoveredIn == lineage;
  }

  void vote(Vote newer) {
    vote = newer;
  }

  /** Entries of a replica whose state was lost are of no use. */
  void append(Entry entry, long committedThen) {
    if (state == null) {
      return;
    }
    while (!unapplied.isEmpty() && unapplied.getLast().index() >= entry.index()) {
      unapplied.removeLast();
    }
    unapplied.add(entry);
    commit(committedThen);
  }

  void commit(long index) {
    committed = Math.max(committed, index);
  }

  /** The ranges that later entries made have logs of their own, which a stop here would lose. */
  private IllegalStateException cannotRepeat(Entry entry, Throwable cause) {
    return new IllegalStateException(
        "this release throws at entry %d of range %d, which this node has applied before; start the release that ran here last"
            .formatted(entry.index(), group),
        cause);
  }

  /** Whether its state can be brought to just that entry. */
  boolean reaches(long index) {
    return applied.index() <= index && index <= applied.index() + unapplied.size();
  }

  /** Returns the children that the entry at {@code index} makes. */
  List<AppliedState.Child> applyThrough(long index) {
    List<AppliedState.Child> children = List.of();
    while (state != null && applied.index() < index) {
      Entry entry = unapplied.remove();
      if (entry.index() != applied.index() + 1) {
        throw new IllegalStateException("group " + group + " has a gap after " + applied);
      }
      try {
        children = state.apply(entry, null);
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        throw e instanceof UncheckedIOException ofTheDisk ? ofTheDisk : cannotRepeat(entry, e);
      }
      applied = entry.id();
      appliedHistory = appliedHistory.after(entry);
      if (entry.kind() == Entry.MEMBERSHIP) {
        appliedMembership = entry.membership();
      }
    }
    return children;
  }
}
