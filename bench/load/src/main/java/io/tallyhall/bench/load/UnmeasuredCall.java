package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A request outside the measured load, such as putting a limit, which the library resends until it
 * is answered. The listener runs on the lane's thread, and may throw to fail the whole batch.
 */
public record UnmeasuredCall(Request request, Listener listener) {
  @FunctionalInterface
  public interface Listener {
    void answered(Answer answer, long sentAt, long now);
  }

  public static UncheckedIOException failure(Request request, Answer answer) {
    String message = request + " was answered " + answer;
    return new UncheckedIOException(message, new IOException(message));
  }

  /** A call that must end in that status. */
  public static UnmeasuredCall expecting(Status status, Request request, Listener listener) {
    return new UnmeasuredCall(
        request,
        (answer, sentAt, now) -> {
          if (answer.status() != status) {
            throw failure(request, answer);
          }
          listener.answered(answer, sentAt, now);
        });
  }
}
