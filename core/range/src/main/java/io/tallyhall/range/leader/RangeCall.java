package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.function.Consumer;

/** One attempt at a request. It is answered exactly once. */
public record RangeCall(
    Request request, Position position, long deadlineNanos, Consumer<Answer> caller) {
  public void reply(Answer answer) {
    caller.accept(answer);
  }
}
