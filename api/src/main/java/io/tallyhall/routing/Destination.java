package io.tallyhall.routing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the router knows of one node: its unanswered attempts, and whether it seems alive. */
final class Destination {
  final String address;
  final Map<Long, Attempt> unanswered = new LinkedHashMap<>();

  /** Set by every answer and cleared by every sweep, which saves reading the clock per answer. */
  boolean heard;

  /** How many sweeps in a row found it owing answers and silent. */
  int silentSweeps;

  /** Why attempts avoid this node, until it next answers. */
  @Nullable String trouble;

  long nextPingNanos;

  Destination(String address, long nowNanos) {
    this.address = address;
    this.nextPingNanos = nowNanos;
  }

  List<Attempt> takeAll() {
    List<Attempt> all = new ArrayList<>(unanswered.values());
    unanswered.clear();
    return all;
  }
}
