package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.node.backup.BackupReply.Layout;
import io.tallyhall.node.backup.BackupReply.LedRange;
import io.tallyhall.node.backup.BackupRequest.Move;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The moves that give every node about as many bytes of keys. Each range, from the largest down,
 * goes to the emptiest nodes that lie apart.
 */
final class Spread {
  /** Moves that relieve the fullest node by less than this are not worth their time. */
  private static final double LEAST_GAIN = 0.05;

  private final SortedMap<String, Layout> nodes;
  private final Map<String, Long> bytesOn = new TreeMap<>();

  private Spread(SortedMap<String, Layout> nodes) {
    this.nodes = nodes;
    nodes.keySet().forEach(node -> bytesOn.put(node, 0L));
  }

  /**
   * Each list is one range's moves, to be made in turn.
   *
   * @param nodes those that take replicas; a range with a voter elsewhere stays where it is
   */
  static List<List<Move>> of(
      SortedMap<String, Layout> nodes, List<LedRange> ranges, ToLongFunction<LedRange> bytesIn) {
    Spread now = new Spread(nodes);
    ranges.forEach(range -> now.add(range.voters(), bytesIn.applyAsLong(range)));

    Spread planned = new Spread(nodes);
    List<List<Move>> moves = new ArrayList<>();
    Comparator<LedRange> fixedThenLargest =
        Comparator.comparing(planned::mayMove)
            .thenComparingLong(range -> -bytesIn.applyAsLong(range));
    for (LedRange range : ranges.stream().sorted(fixedThenLargest).toList()) {
      long bytes = bytesIn.applyAsLong(range);
      boolean stays = bytes == 0 || !planned.mayMove(range);
      List<String> voters = stays ? range.voters() : planned.emptiestApart(range.voters());
      planned.add(voters, bytes);
      moves.add(planned.movesTo(voters, range));
    }
    moves.removeIf(List::isEmpty);
    return planned.most() < (1 - LEAST_GAIN) * now.most() ? moves : List.of();
  }

  /** A replica stays in its zone if it can, or the cluster would undo the step between. */
  private List<Move> movesTo(List<String> voters, LedRange range) {
    List<String> leaving = new ArrayList<>(range.voters());
    leaving.removeAll(voters);
    List<Move> moves = new ArrayList<>();
    for (String to : voters.stream().filter(node -> !range.voters().contains(node)).toList()) {
      String from =
          Collections.max(
              leaving, Comparator.comparingLong(node -> sharing(Layout::zone, node, List.of(to))));
      leaving.remove(from);
      moves.add(new Move(range.range(), from, to));
    }
    return moves;
  }

  /**
   * Nodes that were given the same ranges stay equally full, so they go on being chosen together.
   */
  private List<String> emptiestApart(List<String> voters) {
    List<String> chosen = new ArrayList<>();
    Comparator<String> better =
        Comparator.comparingLong((String node) -> sharing(Layout::host, node, chosen))
            .thenComparingLong(node -> sharing(Layout::zone, node, chosen))
            .thenComparingLong(this::bytesOn)
            .thenComparing(node -> !voters.contains(node));
    while (chosen.size() < voters.size()) {
      chosen.add(
          nodes.keySet().stream().filter(node -> !chosen.contains(node)).min(better).orElseThrow());
    }
    return chosen;
  }

  private long sharing(Function<Layout, String> place, String node, List<String> others) {
    String own = place.apply(requireNonNull(nodes.get(node)));
    return others.stream().map(name -> nodes.get(name)).map(place).filter(own::equals).count();
  }

  /** An even number of voters is a move or a repair under way. */
  private boolean mayMove(LedRange range) {
    return range.voters().size() % 2 == 1
        && nodes.keySet().containsAll(range.voters())
        && range.voters().stream().distinct().count() == range.voters().size();
  }

  private void add(List<String> voters, long bytes) {
    voters.forEach(node -> bytesOn.computeIfPresent(node, (_, before) -> before + bytes));
  }

  private long bytesOn(String node) {
    return bytesOn.getOrDefault(node, 0L);
  }

  private long most() {
    return Collections.max(bytesOn.values());
  }
}
