package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.range.escrow.Escrow;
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
public final class KeysInFlight {
  private static final int MAX_DUPLICATES = 1_000;

  final LeaderTerm term;
  private final LeaderContext node;
  private final RangeRefusals refusals;
  final Escrow escrow;

  /** Commits are flagged. */
  private final KeyMarks inFlight;

  private final Long2ObjectOpenHashMap<List<RangeAttempt>> duplicates =
      new Long2ObjectOpenHashMap<>();

  private Answer.Allowed lastCharged = new Answer.Allowed(0, null, false);

  public KeysInFlight(LeaderTerm term, Escrow escrow) {
    this.term = term;
    node = term.node();
    refusals = term.refusals();
    this.escrow = escrow;
    inFlight = new KeyMarks(node.random().nextLong());
  }

  public void accept(RangeAttempt attempt, Request.Decide request) {
    long key = KeyMarks.markOf(attempt.position().keyLow());
    if (inFlight.add(key, request.op() == Op.COMMIT)) {
      new KeyAttempt(this, attempt, request, key).lookUp();
    } else {
      keepWaiting(key, attempt);
    }
  }

  /** A hint that attempts on these keys come next. */
  public void prefetch(Position[] positions, int count) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += touch(KeyMarks.markOf(positions[i].keyLow()));
    }
    Prefetch.keep(touched);
  }

  long touch(long key) {
    return inFlight.touch(key);
  }

  private void keepWaiting(long key, RangeAttempt duplicate) {
    List<RangeAttempt> waiting = duplicates.computeIfAbsent(key, _ -> new ArrayList<>(2));
    if (waiting.size() < MAX_DUPLICATES) {
      waiting.add(duplicate);
    } else {
      refusals.busy(duplicate, "busy: too many copies of this key are waiting");
    }
  }

  /** Lets the copies that waited for an attempt start over, now that its outcome can be found. */
  void release(long key) {
    inFlight.remove(key);
    List<RangeAttempt> waiting = duplicates.isEmpty() ? null : duplicates.remove(key);
    if (waiting != null) {
      waiting.forEach(node::redispatch);
    }
  }

  /** The charges of an entry share one answer. */
  Answer chargedAt(long decidedAtMs) {
    if (lastCharged.decidedAtMs() != decidedAtMs) {
      lastCharged = new Answer.Allowed(decidedAtMs, null, false);
    }
    return lastCharged;
  }

  public boolean isCommitting(Position position) {
    return inFlight.isFlagged(KeyMarks.markOf(position.keyLow()));
  }
}
