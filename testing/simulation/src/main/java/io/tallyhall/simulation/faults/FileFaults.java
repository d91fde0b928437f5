package io.tallyhall.simulation.faults;

import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Deletes some files of a folder, or swaps them for those of another age or another node. */
final class FileFaults {
  /** Groups of files that one mistaken rm or cp would affect together. */
  private static final List<String> GROUPS =
      List.of(
          "node-1",
          "node-2",
          "charter",
          "control",
          "log-.*",
          "checkpoint",
          "snapshot-.*",
          "records",
          "records-.*",
          "records.*");

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final MemoryDisk empty;

  FileFaults(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    this.empty = new MemoryDisk(random.random().split());
  }

  /** The node may be running. */
  void delete(Machine victim) {
    take(victim, empty);
  }

  /** Stops the node. Its files come from its backups, from now, from any node, or from nowhere. */
  void mix(Machine victim, List<MemoryDisk> backups) {
    victim.kill();
    List<MemoryDisk> ages = new ArrayList<>(backups);
    if (!backups.isEmpty() && random.chance(0.3)) {
      // On top of an old copy, today's files are the newer ones.
      ages.add(victim.disk());
      victim.replaceDisk(random.pick(backups).copy());
    }
    do {
      MemoryDisk stray = random.chance(0.6) ? empty : random.pick(cluster.machines()).disk();
      take(victim, ages.isEmpty() || random.chance(0.5) ? stray : random.pick(ages));
    } while (random.chance(0.4));
  }

  /** In the first lane, in all, in the second, or else a whole lane. */
  private String inSomeLanes(String group) {
    return random.pick(List.of(group, "(.*/)?" + group, "lane-1/" + group, "lane-1/.*", "[^/]*"));
  }

  private void take(Machine victim, MemoryDisk source) {
    Set<String> names = new TreeSet<>(victim.disk().list());
    names.addAll(source.list());
    boolean hasLanes = names.stream().anyMatch(name -> name.contains("/"));
    String group = hasLanes ? inSomeLanes(random.pick(GROUPS)) : random.pick(GROUPS);
    List<String> chosen =
        random.chance(0.3)
            ? random.some(names, 0.2)
            : names.stream().filter(name -> name.matches(group)).toList();
    world.trace(() -> victim.name() + (source.equals(empty) ? " loses " : " swaps ") + chosen);
    victim.takeFiles(source, chosen);
  }
}
