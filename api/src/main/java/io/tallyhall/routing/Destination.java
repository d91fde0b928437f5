package io.tallyhall.routing;

import org.jspecify.annotations.Nullable;

/** What the router knows of one node: the attempts for it, and whether it seems alive. */
final class Destination {
  final String address;
  final SendWindow window = new SendWindow();
  final LateAnswers lateAnswers = new LateAnswers();

  /** Set by every answer and cleared by every sweep, which saves reading the clock per answer. */
  boolean heard;

  /** How many sweeps in a row found it owing answers and silent. */
  int silentSweeps;

  /** Why attempts avoid this node, until it next answers. */
  @Nullable String trouble;

  /** It said {@code busy} even to a ping, so the cause is the node's and not a range's. */
  boolean refusesAll;

  /** Whether its last answer was {@code busy}. */
  boolean isBusy;

  /** When those answers began, or last caused a ping. */
  long busySinceNanos;

  long troubleSinceNanos;

  long nextPingNanos;
  long nextConnectAheadNanos;

  Destination(String address, long nowNanos) {
    this.address = address;
    this.nextPingNanos = nowNanos;
    this.nextConnectAheadNanos = nowNanos;
  }
}
