package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.platform.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Notes the nodes that have long answered no heartbeat, in any of their lanes. */
final class DeadLinks {
  /** The longest round trip over which a range still decides. */
  private static final long PATIENCE_MILLIS = 3_000;

  private final Clock clock;
  private final AddressBook book;
  private final Map<String, Long> unansweredSinceMillis = new TreeMap<>();

  DeadLinks(Clock clock, AddressBook book) {
    this.clock = clock;
    this.book = book;
  }

  void asked(Collection<Long> peers) {
    List<String> names = peers.stream().map(book::nameOf).toList();
    unansweredSinceMillis.keySet().retainAll(names);
    names.forEach(name -> unansweredSinceMillis.putIfAbsent(name, clock.monotonicMillis()));
  }

  void answered(long peer) {
    unansweredSinceMillis.remove(book.nameOf(peer));
  }

  List<String> names() {
    return unansweredSinceMillis.entrySet().stream()
        .filter(since -> clock.monotonicMillis() - since.getValue() > PATIENCE_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }
}
