package io.tallyhall.cluster.net;

import java.util.LinkedHashMap;

/** How long each node takes to reply, and so how long to wait for it. */
final class RoundTrips {
  /** Ranges decide at a round trip of up to 3 s. A reply later than this says nothing of a link. */
  static final long LONGEST_MILLIS = 4_000;

  /** One slow reply may only have had slow work to wait for. */
  private record LastTwo(long earlier, long later) {}

  private final LinkedHashMap<Long, LastTwo> byNode = new LinkedHashMap<>();

  void measured(long node, long millis) {
    if (millis > LONGEST_MILLIS) {
      return;
    }
    LastTwo before = byNode.get(node);
    byNode.putLast(node, new LastTwo(before == null ? millis : before.later(), millis));
    if (byNode.size() > AddressBook.CAPACITY) {
      byNode.pollFirstEntry();
    }
  }

  /** A wait that suits a near node stays as it is until its round trips are a third of it. */
  long stretch(long node, int roundTrips, long nearMillis) {
    LastTwo last = byNode.get(node);
    long roundTrip = last == null ? 0 : Math.min(last.earlier(), last.later());
    return Math.max(nearMillis, (nearMillis + 3L * roundTrips * roundTrip) / 2);
  }
}
