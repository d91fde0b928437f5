package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.directory.DirectoryProtocol.NODES_PER_RELAY;

import io.tallyhall.cluster.net.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who relays for whom. It follows from the order of joining, so a new leader of the directory keeps
 * the same relays.
 */
final class Relays {
  private final List<Member> byBlock = new ArrayList<>();
  private final Map<Long, Integer> blocks = new HashMap<>();

  Relays(List<Member> members, Predicate<Member> fit) {
    for (int at = 0;
        at < members.size() && members.size() > NODES_PER_RELAY;
        at += NODES_PER_RELAY) {
      List<Member> block = members.subList(at, Math.min(at + NODES_PER_RELAY, members.size()));
      block.forEach(member -> blocks.put(member.id(), byBlock.size()));
      byBlock.add(block.stream().filter(fit).findFirst().orElse(block.getFirst()));
    }
  }

  /**
   * Its own relay, then spares; null for a node that has joined since. One spare is far along, so
   * that changes crosses the relays in few steps.
   */
  @Nullable List<Member> of(long node) {
    Integer block = blocks.get(node);
    if (block == null) {
      return byBlock.isEmpty() ? List.of() : null;
    }
    return IntStream.of(0, 1, Math.max(2, (int) Math.sqrt(byBlock.size())))
        .mapToObj(step -> byBlock.get((block + step) % byBlock.size()))
        .distinct()
        .toList();
  }
}
