package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.fairness.LongMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decisions that came after their callers' timeouts. Each waits here for its resend, which then
 * costs the leader nothing.
 */
final class KeptAnswers {
  /** Twice the longest pause of a usual backoff. */
  private static final long KEPT_NANOS = 2_000_000_000;

  private record Kept(long keyHash, Request request, Answer replay, long untilNanos) {}

  private final LongMap<Kept> byKey = new LongMap<>();
  private final ArrayDeque<Kept> byAge = new ArrayDeque<>();
  private final int most;

  KeptAnswers(int most) {
    this.most = most;
  }

  boolean isEmpty() {
    return byAge.isEmpty();
  }

  void keep(Attempt attempt, Answer answer, long nowNanos) {
    Answer replay = Joins.replay(answer);
    if (replay != null && byAge.size() < most) {
      Kept kept = new Kept(attempt.keyHash, attempt.request, replay, nowNanos + KEPT_NANOS);
      byKey.put(kept.keyHash(), kept);
      byAge.add(kept);
    }
  }

  @Nullable Answer answerTo(Attempt resend) {
    Kept kept = keptFor(resend);
    return kept == null ? null : kept.replay();
  }

  void forget(Attempt resend) {
    Kept kept = keptFor(resend);
    if (kept != null) {
      byKey.remove(kept.keyHash(), kept);
    }
  }

  private @Nullable Kept keptFor(Attempt resend) {
    Kept kept = byAge.isEmpty() ? null : byKey.get(resend.keyHash);
    return kept != null && Joins.areIdentical(kept.request(), resend.request) ? kept : null;
  }

  void expire(long nowNanos) {
    while (!byAge.isEmpty() && nowNanos - byAge.element().untilNanos() >= 0) {
      Kept oldest = byAge.remove();
      byKey.remove(oldest.keyHash(), oldest);
    }
  }
}
