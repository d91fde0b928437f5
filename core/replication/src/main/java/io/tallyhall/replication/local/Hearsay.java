package io.tallyhall.replication.local;

import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How a peer's memory of third nodes differs from this disk's. It stands in for the answers of
 * nodes that are down or have been replaced.
 *
 * @param ranUnseen nodes that the peer knows, but not in the last run that this disk remembers
 * @param wentAnotherWay those of them that the peer saw in another run meanwhile
 * @param tooLongAgo those of them that the peer last saw before all the runs that this disk keeps
 */
record Hearsay(Set<Long> ranUnseen, Set<Long> wentAnotherWay, Set<Long> tooLongAgo) {

  /**
   * Takes each side's stamps of the third nodes.
   *
   * @param sinceMillis a run that this disk last heard before then needs one of the other signs
   */
  static Hearsay compare(
      Map<Long, List<Stamp>> ours, Map<Long, List<Stamp>> theirs, long sinceMillis) {
    var hearsay = new Hearsay(new HashSet<>(), new HashSet<>(), new HashSet<>());
    ours.forEach(
        (node, stamps) -> {
          List<Stamp> known = theirs.get(node);
          Stamp last = stamps.getLast();
          if (known == null || !lacks(known, last)) {
            return;
          }
          if (stamps.stream().anyMatch(one -> !hasRunOf(known, one) && overlaps(known, one))) {
            hearsay.wentAnotherWay.add(node);
          }
          if (stamps.size() == DiskMark.MAX_STAMPS
              && known.getLast().time() <= stamps.getFirst().since()) {
            hearsay.tooLongAgo.add(node);
          }
          if (last.time() > sinceMillis
              || hearsay.wentAnotherWay.contains(node)
              || hearsay.tooLongAgo.contains(node)) {
            hearsay.ranUnseen.add(node);
          }
        });
    return hearsay;
  }

  /** The nodes that the peer has seen in the last run that this disk remembers. */
  static List<Long> withSameLastRun(Map<Long, List<Stamp>> ours, Map<Long, List<Stamp>> theirs) {
    return ours.entrySet().stream()
        .filter(
            one -> hasRunOf(theirs.getOrDefault(one.getKey(), List.of()), one.getValue().getLast()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void forget(Predicate<Long> hasAnsweredForItself) {
    ranUnseen.removeIf(hasAnsweredForItself);
    wentAnotherWay.removeIf(hasAnsweredForItself);
    tooLongAgo.removeIf(hasAnsweredForItself);
  }

  /** A peer that met the node only after that run says nothing about it. */
  private static boolean lacks(List<Stamp> known, Stamp run) {
    return !hasRunOf(known, run) && known.getFirst().since() < run.time();
  }

  static boolean hasRunOf(List<Stamp> stamps, Stamp wanted) {
    return stamps.stream().anyMatch(one -> one.run() == wanted.run());
  }

  /** Each run of one history begins where the last has ended. */
  private static boolean overlaps(List<Stamp> stamps, Stamp other) {
    return stamps.stream()
        .anyMatch(one -> one.since() < other.time() && other.since() < one.time());
  }
}
