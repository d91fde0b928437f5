package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.List;

/** One try at a request. It may visit several nodes, but only after each turned it away. */
final class Attempt {
  final Request request;
  final Position position;
  final long deadlineNanos;
  final AttemptListener listener;

  /** The router's own question to one node, which is never sent on to another. */
  final boolean direct;

  /** The nodes that have turned it away. */
  List<Destination> visited = List.of();

  boolean overdue;

  Attempt(
      Request request,
      Position position,
      long deadlineNanos,
      AttemptListener listener,
      boolean direct) {
    this.request = request;
    this.position = position;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    this.direct = direct;
  }

  void markOverdue() {
    if (!overdue) {
      overdue = true;
      listener.overdue();
    }
  }
}
