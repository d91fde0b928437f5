package io.tallyhall.bench.caller;

import io.tallyhall.api.Answer;
import java.util.List;

/** Which node gets an HTTP caller's calls. */
public interface NodeChoice {
  String current();

  /** A connection to that node has broken, or has been silent for too long. */
  void fellSilent(String node, long askedNanos);

  /** Whether to give up a call that was sent then, and whose timeout has passed. */
  default boolean isSilent(String node, long askedNanos) {
    return false;
  }

  default void answered(String node, Answer answer, boolean isFull) {}

  default void askedToLeave(String node) {}

  /** Goes on to the next node only if its own fails. {@code number} spreads the callers evenly. */
  static NodeChoice inTurn(List<String> nodes, int number) {
    return new NodeChoice() {
      private int place = number % nodes.size();

      @Override
      public String current() {
        return nodes.get(place);
      }

      @Override
      public void fellSilent(String node, long askedNanos) {
        place = node.equals(current()) ? (place + 1) % nodes.size() : place;
      }
    };
  }
}
