package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Which running peers this node cannot forward calls to, and whether they can forward to it. */
final class ClosedPorts {
  private static final long RUNNING_MILLIS = 2_000;

  private record Link(String peer, boolean closedThere, boolean closedHere, long heardMillis) {}

  private final Clock clock;
  private final AddressBook book;
  private final BiPredicate<String, String> isClosed;
  private final Map<String, Link> links = new TreeMap<>();

  ClosedPorts(Clock clock, AddressBook book, BiPredicate<String, String> isClosed) {
    this.clock = clock;
    this.book = book;
    this.isClosed = isClosed;
  }

  /** Notes a heartbeat, which says whether that peer finds this node's binary port closed. */
  void hear(long from, boolean closedHere) {
    Member peer = book.member(from);
    if (peer != null && !peer.name().equals(book.self().name())) {
      boolean closedThere = isClosed.test(peer.name(), peer.binary());
      links.put(
          peer.name(), new Link(peer.name(), closedThere, closedHere, clock.monotonicMillis()));
    }
  }

  boolean isClosedAt(long peer) {
    Link link = links.get(book.nameOf(peer));
    return link != null && link.closedThere();
  }

  List<String> names() {
    return running().stream().filter(Link::closedThere).map(Link::peer).toList();
  }

  /**
   * By most peers' word, since one alone may be to blame itself. Not if most of their ports are
   * closed too, since some nodes must lead and take replicas.
   */
  boolean isClosedHere() {
    long against = running().stream().filter(Link::closedHere).count();
    return 2 * against > Math.max(2, links.size()) && 2 * names().size() < links.size();
  }

  private Collection<Link> running() {
    links.values().removeIf(link -> clock.monotonicMillis() - link.heardMillis() > RUNNING_MILLIS);
    return links.values();
  }
}
