package io.tallyhall.bench.caller;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.AttemptListener;

/** One client, with connections of its own. */
public interface Caller {
  /**
   * Tries a request once. The listener hears exactly one answer, however late: {@code busy} if the
   * request never left, and {@code unknown} if its answer was lost.
   *
   * @param timeoutMs how long the caller means to wait
   */
  void attempt(Request request, Position position, long timeoutMs, AttemptListener listener);

  /** Whether a resend waits for an earlier attempt that is still unanswered, instead of leaving. */
  default boolean joinsResendsOf(Request request) {
    return false;
  }

  void close();
}
