package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Cuts the keyspace where ranges are known to begin. Each stretch can be copied by itself, and
 * {@link TornWorkspaces} mends what merges do meanwhile.
 */
final class Stretches {
  private Stretches() {}

  /**
   * A wave's stretches may be copied at once, in any order. Each comes in a later wave than its
   * workspace's home, since the merge of images was designed for a home that is no newer than its
   * holders.
   *
   * @param within has whole workspaces
   */
  static List<List<Bounds>> inWaves(Collection<Position> rangeFirsts, Bounds within) {
    TreeSet<Position> firsts = new TreeSet<>(rangeFirsts);
    firsts.removeIf(first -> !within.contains(first));
    firsts.add(within.first());
    TreeMap<Position, Integer> waveByFirst = new TreeMap<>();
    List<List<Bounds>> waves = new ArrayList<>();
    for (Position first : firsts) {
      Position home = first.firstOfWorkspace();
      int wave = home.equals(first) ? 0 : waveByFirst.floorEntry(home).getValue() + 1;
      waveByFirst.put(first, wave);
      if (wave == waves.size()) {
        waves.add(new ArrayList<>());
      }
      Position next = firsts.higher(first);
      waves.get(wave).add(new Bounds(first, next == null ? within.last() : next.previous()));
    }
    return waves;
  }
}
