package io.tallyhall.replication.local;

import io.tallyhall.raft.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds messages for children whose split this node has not applied yet. */
public final class EarlyMessages {
  record Held(long from, Message message, int bytes) {}

  private record Waiting(long sinceNanos, List<Held> messages) {}

  /** Beyond this they are lost, which Raft repairs. */
  private static final int MAX_BYTES = 8 << 20;

  /** The replica that seems about to split may be stale, and never will. */
  private static final long MAX_WAIT_MILLIS = 3_000;

  private final HostContext host;
  private final Map<Long, Waiting> byGroup = new LinkedHashMap<>();
  private int bytes;

  EarlyMessages(HostContext host) {
    this.host = host;
  }

  /** False, holding nothing, once the group's messages have waited too long. */
  boolean hold(long group, Held message) {
    Waiting waiting =
        byGroup.computeIfAbsent(group, _ -> new Waiting(host.nanos(), new ArrayList<>()));
    if (host.hasPassed(MAX_WAIT_MILLIS, waiting.sinceNanos())) {
      return false;
    }
    if (bytes + message.bytes() <= MAX_BYTES) {
      bytes += message.bytes();
      waiting.messages().add(message);
    }
    return true;
  }

  List<Held> take(long group) {
    Waiting waiting = byGroup.remove(group);
    if (waiting == null) {
      return List.of();
    }
    waiting.messages().forEach(message -> bytes -= message.bytes());
    return waiting.messages();
  }

  void clear() {
    byGroup.clear();
    bytes = 0;
  }

  /** Forgets groups that have fallen silent. */
  public void expire() {
    for (var waiting : List.copyOf(byGroup.entrySet())) {
      if (host.hasPassed(2 * MAX_WAIT_MILLIS, waiting.getValue().sinceNanos())) {
        take(waiting.getKey());
      }
    }
  }
}
