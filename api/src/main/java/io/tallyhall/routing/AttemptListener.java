package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;

/** Hears how one attempt ends. */
public interface AttemptListener {
  /**
   * Called exactly once, possibly before {@link Router#attempt} returns. {@code moving} and {@code
   * busy} are true of this attempt even when the router made them up (no node could be reached, too
   * many in flight). A lost answer is {@code unknown}.
   */
  void answered(Answer answer);

  /** At most once: its time ran out or the node fell silent. The answer is still to come. */
  default void overdue() {}

  /** The attempt goes on in that form at another range, which will answer it. */
  default void sentOn(Request request, Position position) {}
}
