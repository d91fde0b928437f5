package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets one attempt at a time work on each key. A key is in flight from before its look-up until its
 * answer, so two copies of a request can never both find it unused.
 */
final class KeysInFlight {
  private static final int MAX_DUPLICATES = 1_000;

  private final LeaderContext node;
  private final RangeRefusals refusals;

  /**
   * Commits and reports that are at work are flagged. A resend that only waits must not pass for
   * one.
   */
  private final KeyMarks inFlight;

  /** Commits wait apart, since they go first and have a bound of their own. */
  private record Duplicates(List<RangeAttempt> commits, List<RangeAttempt> others) {}

  private final Long2ObjectOpenHashMap<Duplicates> duplicates = new Long2ObjectOpenHashMap<>();

  KeysInFlight(LeaderTerm term) {
    node = term.node();
    refusals = term.refusals();
    inFlight = new KeyMarks(node.random().nextLong());
  }

  /** False if another attempt has the key. This one then starts over after it. */
  boolean enter(RangeAttempt attempt, boolean commits, boolean onlyWaits) {
    long mark = KeyMarks.markOf(attempt.position().keyLow());
    boolean entered = inFlight.add(mark, commits && !onlyWaits);
    if (!entered) {
      keepWaiting(mark, attempt, commits);
    }
    return entered;
  }

  /** A hint that attempts on these keys come next. */
  void prefetch(Position[] positions, int count) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += touch(positions[i].keyLow());
    }
    Prefetch.keep(touched);
  }

  long touch(long keyLow) {
    return inFlight.touch(KeyMarks.markOf(keyLow));
  }

  void reply(RangeAttempt attempt, Answer answer) {
    release(attempt.position().keyLow());
    attempt.reply(answer);
  }

  void refuse(RangeAttempt attempt, String reason) {
    release(attempt.position().keyLow());
    refusals.busy(attempt, reason);
  }

  /** Lets the copies that waited for an attempt start over, now that its outcome can be found. */
  void release(long keyLow) {
    long mark = KeyMarks.markOf(keyLow);
    inFlight.remove(mark);
    Duplicates waiting = duplicates.isEmpty() ? null : duplicates.remove(mark);
    if (waiting != null) {
      waiting.commits().forEach(node::redispatch);
      waiting.others().forEach(node::redispatch);
    }
  }

  boolean isCommitting(Position position) {
    return inFlight.isFlagged(KeyMarks.markOf(position.keyLow()));
  }

  private void keepWaiting(long mark, RangeAttempt duplicate, boolean commits) {
    Duplicates all =
        duplicates.computeIfAbsent(mark, _ -> new Duplicates(new ArrayList<>(), new ArrayList<>()));
    List<RangeAttempt> waiting = commits ? all.commits() : all.others();
    if (waiting.size() < MAX_DUPLICATES) {
      waiting.add(duplicate);
    } else {
      refusals.busy(duplicate, "busy: too many copies of this key are waiting");
    }
  }
}
