package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.directory.DirectoryProtocol.NODES_PER_RELAY;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who relays for whom. It follows from the order of joining, so a new leader of the directory keeps
 * the same relays.
 */
final class Relays {
  private static final int SPARES = 2;

  private final List<Member> byBlock = new ArrayList<>();
  private final Map<Long, Integer> places = new HashMap<>();

  /** The blocks whose first choice has not reported to this leader, and may be long dead. */
  private final Set<Integer> unsettled = new HashSet<>();

  Relays(List<Member> members, Predicate<Member> fit, Predicate<Member> hasReported) {
    List<String> zones = members.stream().map(Member::zone).distinct().toList();
    for (int at = 0;
        at < members.size() && members.size() > NODES_PER_RELAY;
        at += NODES_PER_RELAY) {
      List<Member> block = members.subList(at, Math.min(at + NODES_PER_RELAY, members.size()));
      block.forEach(member -> places.put(member.id(), places.size()));
      // Zones take turns, so that the loss of one sends few callers to each spare.
      String zone = zones.get(byBlock.size() % zones.size());
      Optional<Member> relay =
          block.stream().filter(fit).min(Comparator.comparing(it -> !it.zone().equals(zone)));
      if (relay.isPresent() && !hasReported.test(relay.get())) {
        unsettled.add(byBlock.size());
      }
      byBlock.add(relay.orElse(block.getFirst()));
    }
  }

  /** Nobody, if it has none. */
  long relayOf(long node) {
    Integer place = places.get(node);
    return place == null ? Peers.NOBODY : byBlock.get(place / NODES_PER_RELAY).id();
  }

  /** Its own relay, then spares; null if it should keep those that it has. */
  @Nullable List<Member> of(long node) {
    Integer place = places.get(node);
    if (place == null || unsettled.contains(place / NODES_PER_RELAY)) {
      return byBlock.isEmpty() ? List.of() : null;
    }
    int block = place / NODES_PER_RELAY;
    return byBlock.get(block).id() == node ? ofRelay(block) : ofCaller(block, place);
  }

  /** A relay reads changes from its spares. One is far along, so that they cross in few steps. */
  private List<Member> ofRelay(int block) {
    return IntStream.of(0, 1, Math.max(2, (int) Math.sqrt(byBlock.size())))
        .mapToObj(step -> byBlock.get((block + step) % byBlock.size()))
        .distinct()
        .toList();
  }

  /** A dead relay's callers spread over all the others, and each has spares in other zones. */
  private List<Member> ofCaller(int block, int place) {
    List<Member> others = new ArrayList<>(byBlock);
    List<Member> chosen = new ArrayList<>(List.of(others.remove(block)));
    Collections.rotate(others, place);
    while (chosen.size() <= SPARES && !others.isEmpty()) {
      int elsewhere =
          IntStream.range(0, others.size())
              .filter(
                  at -> chosen.stream().noneMatch(it -> it.zone().equals(others.get(at).zone())))
              .findFirst()
              .orElse(0);
      chosen.add(others.remove(elsewhere));
    }
    return chosen;
  }
}
