package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;

/**
 * A request outside the measured load, such as putting a limit, which the library resends until it
 * is answered. The listener runs on the lane's thread, and may throw to fail the whole batch.
 */
public record Errand(Request request, Listener listener) {
  @FunctionalInterface
  public interface Listener {
    void answered(Answer answer, long sentAt, long now);
  }

  /** An errand that must end in that status. */
  public static Errand expecting(Status status, Request request, Listener listener) {
    return new Errand(
        request,
        (answer, sentAt, now) -> {
          if (answer.status() != status) {
            throw new IllegalStateException(request + " was answered " + answer);
          }
          listener.answered(answer, sentAt, now);
        });
  }
}
