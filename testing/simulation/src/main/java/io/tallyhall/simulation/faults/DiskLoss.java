package io.tallyhall.simulation.faults;

import io.tallyhall.platform.LaneFolders;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Faults that lose what a node had acknowledged. No system survives those on a majority, so they
 * fall only on a minority of a range's replicas, chosen once.
 */
final class DiskLoss {
  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final FileFaults files;
  private final List<Machine> unlucky = new ArrayList<>();
  private final List<List<MemoryDisk>> backups = new ArrayList<>();
  private boolean struck;

  DiskLoss(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    this.files = new FileFaults(world, cluster);
    List<Machine> others = new ArrayList<>(cluster.machines());
    while (unlucky.size() < cluster.replicas() / 2 && !others.isEmpty()) {
      unlucky.add(random.pick(others));
      others.remove(unlucky.getLast());
      backups.add(new ArrayList<>());
    }
  }

  /** The machine aimed at if it is one of the minority, and otherwise one that is. */
  Machine victim(Machine aimedAt) {
    return unlucky.contains(aimedAt) ? aimedAt : random.pick(unlucky);
  }

  /** Whether any disk may have lost something so far. */
  boolean hasStruck() {
    return struck;
  }

  void takeBackup(Machine victim) {
    MemoryDisk backup = victim.disk().copy();
    backup.setCapacity(Long.MAX_VALUE);
    backupsOf(victim).add(backup);
  }

  void restore(Machine victim) {
    if (!backupsOf(victim).isEmpty()) {
      replaceDisk(victim, anOldDisk(victim));
    }
  }

  /** Puts an old or empty folder in the place of the node's, or sometimes of one lane's alone. */
  void replaceAFolder(Machine victim, boolean withAnOldOne) {
    List<String> files = victim.disk().list();
    String folder = LaneFolders.nameOf(1) + "/";
    if (withAnOldOne && backupsOf(victim).isEmpty()) {
      return;
    }
    MemoryDisk source = withAnOldOne ? anOldDisk(victim) : new MemoryDisk(random.random().split());
    if (files.stream().noneMatch(name -> name.startsWith(folder)) || random.chance(0.5)) {
      replaceDisk(victim, source);
      return;
    }
    world.reached(withAnOldOne ? "a lane's folder was old" : "a lane's folder was missing");
    replaceDisk(victim, victim.disk());
    victim.takeFiles(
        source,
        Stream.concat(victim.disk().list().stream(), source.list().stream())
            .filter(name -> name.startsWith(folder))
            .distinct()
            .toList());
  }

  void mixFiles(Machine victim) {
    struck = true;
    files.mix(victim, backupsOf(victim));
  }

  void deleteFiles(Machine victim) {
    struck = true;
    files.delete(victim);
  }

  /** Rot in the log's last write looks like a torn tail, which makes the disk an old copy. */
  void rot(Machine victim) {
    struck = true;
    victim.rotDisk();
  }

  /** Only while enough machines remain for every range to be made whole again. */
  void lose(Machine victim) {
    if (cluster.machinesInService().size() > cluster.replicas()) {
      victim.retire();
    }
  }

  private void replaceDisk(Machine victim, MemoryDisk replacement) {
    world.trace(() -> victim.name() + " gets another disk");
    struck = true;
    // Only without a reboot does the boot note expose an old disk.
    if (random.chance(0.6)) {
      victim.cutPower();
    } else {
      victim.kill();
    }
    victim.replaceDisk(replacement);
  }

  private MemoryDisk anOldDisk(Machine victim) {
    return random.pick(backupsOf(victim)).copy();
  }

  private List<MemoryDisk> backupsOf(Machine victim) {
    return backups.get(unlucky.indexOf(victim));
  }
}
