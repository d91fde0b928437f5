package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.node.backup.BackupReply.Layout;
import io.tallyhall.node.backup.BackupReply.LedRange;
import io.tallyhall.node.backup.BackupRequest.Move;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * The moves that give every node about as many bytes of keys on its disk, and of limits and holds
 * in its heap. Each range, from the largest down, goes to the emptiest nodes that lie apart.
 */
final class Spread {
  /** Moves that relieve the fullest node by less than this are not worth their time. */
  private static final double LEAST_GAIN = 0.05;

  /** A full heap stops a restore, and there is less of it to spare than of a disk. */
  private static final double WEIGHT_OF_STATE = 4;

  /** Less than this fits any heap, so it has less say. */
  private static final long SLIGHT_STATE_BYTES = 256 << 10;

  /** Each as a share of the whole backup's. */
  private record Load(double keys, double state) {
    static final Load NONE = new Load(0, 0);

    Load plus(Load other) {
      return new Load(keys + other.keys, state + other.state);
    }

    /** How much the two get in each other's way on one node. */
    double beside(Load other) {
      return keys * other.keys + WEIGHT_OF_STATE * state * other.state;
    }
  }

  private final SortedMap<String, Layout> nodes;
  private final Map<String, Load> loadOn = new TreeMap<>();

  private Spread(SortedMap<String, Layout> nodes) {
    this.nodes = nodes;
    nodes.keySet().forEach(node -> loadOn.put(node, Load.NONE));
  }

  /**
   * Each list is one range's moves, to be made in turn.
   *
   * @param nodes those that take replicas; a range with a voter elsewhere stays where it is
   */
  static List<List<Move>> of(
      SortedMap<String, Layout> nodes,
      List<LedRange> ranges,
      ToLongFunction<LedRange> keysIn,
      ToLongFunction<LedRange> stateIn) {
    double keys = Math.max(1, ranges.stream().mapToLong(keysIn).sum());
    double state = Math.max(SLIGHT_STATE_BYTES, ranges.stream().mapToLong(stateIn).sum());
    Map<LedRange, Load> loads = new HashMap<>();
    ranges.forEach(
        it ->
            loads.put(
                it, new Load(keysIn.applyAsLong(it) / keys, stateIn.applyAsLong(it) / state)));
    Function<LedRange, Load> loadOf = range -> loads.getOrDefault(range, Load.NONE);
    Spread now = new Spread(nodes);
    ranges.forEach(range -> now.add(range.voters(), loadOf.apply(range)));

    Spread planned = new Spread(nodes);
    List<List<Move>> moves = new ArrayList<>();
    Comparator<LedRange> fixedThenLargest =
        Comparator.comparing(planned::mayMove)
            .thenComparingDouble(loadOf.andThen(it -> -it.beside(it))::apply);
    for (LedRange range : ranges.stream().sorted(fixedThenLargest).toList()) {
      Load load = loadOf.apply(range);
      boolean stays = load.equals(Load.NONE) || !planned.mayMove(range);
      List<String> voters = stays ? range.voters() : planned.emptiestApart(range.voters(), load);
      planned.add(voters, load);
      moves.add(planned.movesTo(voters, range));
    }
    moves.removeIf(List::isEmpty);
    return planned.relieves(now, Load::keys) || planned.relieves(now, Load::state)
        ? moves
        : List.of();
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
  private List<String> emptiestApart(List<String> voters, Load load) {
    List<String> chosen = new ArrayList<>();
    Comparator<String> better =
        Comparator.comparingLong((String node) -> sharing(Layout::host, node, chosen))
            .thenComparingLong(node -> sharing(Layout::zone, node, chosen))
            .thenComparingDouble(node -> load.beside(loadOn.getOrDefault(node, Load.NONE)))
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

  private void add(List<String> voters, Load load) {
    voters.forEach(node -> loadOn.computeIfPresent(node, (_, before) -> before.plus(load)));
  }

  private boolean relieves(Spread other, ToDoubleFunction<Load> part) {
    return most(part) < (1 - LEAST_GAIN) * other.most(part);
  }

  private double most(ToDoubleFunction<Load> part) {
    return loadOn.values().stream().mapToDouble(part).max().orElseThrow();
  }
}
