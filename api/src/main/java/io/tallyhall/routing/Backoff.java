package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Answer;
import java.util.random.RandomGenerator;

/** How long to wait after a refusal. */
record Backoff(RandomGenerator random) {
  private static final int MAX_DOUBLINGS = 5;

  /** The node's hint, or else about 1, 2, 4 and up to 32 ms. */
  long pauseNanos(Answer.Retry retry, int earlierPauses) {
    long backoff = MILLISECONDS.toNanos(1L << Math.min(earlierPauses, MAX_DOUBLINGS));
    long jittered = backoff / 2 + random.nextLong(backoff / 2);
    return Math.max(MILLISECONDS.toNanos(retry.retryAfterMs()), jittered);
  }
}
