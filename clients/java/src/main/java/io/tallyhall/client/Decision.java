package io.tallyhall.client;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a decision call ended.
 *
 * @param key the request's key; keep it to resend or look up a call that ended {@code unknown}
 * @param usage the workspace's usage after the decision, if it was asked for and could be read
 */
public record Decision(String key, Answer answer, Answer.@Nullable Usage usage) {
  /** The only outcome on which to go ahead. */
  public boolean allowed() {
    return status() == Status.ALLOWED;
  }

  public Status status() {
    return answer.status();
  }

  /** After a denial: how long until the amounts would fit. Empty if no wait helps. */
  public Optional<Duration> retryAfter() {
    return answer instanceof Answer.Denied denied
        ? Optional.ofNullable(denied.retryAfterMs()).map(Duration::ofMillis)
        : Optional.empty();
  }

  /** A replayed reserve is {@code allowed}, and a report {@code reported}, after the hold's end. */
  public boolean holdIsOpen() {
    Answer.HoldView hold = hold();
    return hold != null && hold.state() == HoldState.OPEN;
  }

  /** Whether a commit or report was refused so that its work must be recorded instead. */
  public boolean holdIsGone() {
    return holdIsMissing() || holdWasReleased();
  }

  /** A hold that is released after its expiry keeps that state. */
  boolean holdWasReleased() {
    return answer instanceof Answer.Conflict conflict
        && (conflict.hold() == HoldState.RELEASED || conflict.hold() == HoldState.EXPIRED);
  }

  /** A restored cluster may lack the hold, and may since have voided or denied its key. */
  boolean holdIsMissing() {
    return status() == Status.NOT_FOUND
        || (answer instanceof Answer.Conflict conflict && conflict.hold() == null);
  }

  boolean isSettled() {
    return status() == Status.COMMITTED || status() == Status.RELEASED;
  }

  boolean isUndecided() {
    return answer instanceof Answer.Retry;
  }

  Answer.@Nullable HoldView hold() {
    if (answer instanceof Answer.Extended extended) {
      return new Answer.HoldView(HoldState.OPEN, extended.expiresAtMs());
    } else if (answer instanceof Answer.Reported reported) {
      return reported.hold();
    }
    return answer instanceof Answer.Allowed allowed ? allowed.hold() : null;
  }

  static Decision unknown(String key, String message) {
    return new Decision(key, new Answer.Retry(Status.UNKNOWN, message, 0, null), null);
  }
}
