package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** A disk has no byte free, and nobody helps. Status must say so, and expiry must free it. */
public final class FullUntilExpiry {
  private static final long PAST_THE_RETENTION = 26 * 3_600 * SECOND;

  /**
   * A corrected clock that the store first sees after the leap would begin its ten minutes then.
   */
  private static final long UNTIL_THE_TIME_IS_NOTED = 20 * SECOND;

  private static final long PROBATION = 600 * SECOND;

  private final World world;
  private final SimulatedCluster cluster;
  private final Machine victim;
  private boolean reported;

  private FullUntilExpiry(World world, SimulatedCluster cluster, Machine victim) {
    this.world = world;
    this.cluster = cluster;
    this.victim = victim;
  }

  /** Sometimes runs it to its end, on a healed cluster whose nodes have the usual retention. */
  public static void sometimes(
      World world,
      SimulatedCluster cluster,
      List<Fault> faults,
      BiConsumer<String, BooleanSupplier> demand) {
    if (faults.contains(Fault.FULL_DISK) && !faults.contains(Fault.NEW_RETENTION)) {
      SeededRandom random = world.newRandom();
      Machine victim = random.pick(cluster.machinesInService());
      if (victim.isReady() && random.chance(0.5)) {
        new FullUntilExpiry(world, cluster, victim).run(demand);
      }
    }
  }

  private void run(BiConsumer<String, BooleanSupplier> demand) {
    world.reached("disk full until expiry");
    world.trace(() -> "FAULT the disk of " + victim.name() + " is full until its keys expire");
    MemoryDisk disk = victim.disk();
    // A node that restarts waits ten minutes before it forgets anything.
    disk.cancelSyncFailure();
    disk.setCapacity(disk.usedBytes());
    askForStatus();
    // A retirement that began before the healing may still switch it off.
    demand.accept("reporting a full disk", () -> reported || victim.isRetired());
    world.runFor(UNTIL_THE_TIME_IS_NOTED);
    List<String> records = disk.list().stream().filter(n -> n.contains("records-")).toList();
    cluster.skipTime(PAST_THE_RETENTION);
    if (cluster.machinesInService().size() < 3) {
      // With no witnesses, a skip is a leap of its clocks, which must last before it drops keys.
      world.runFor(PROBATION);
    }
    demand.accept(
        "freeing a full disk",
        () -> Collections.disjoint(records, disk.list()) || victim.isRetired());
    disk.setCapacity(Long.MAX_VALUE);
  }

  private void askForStatus() {
    if (!reported && !victim.isRetired()) {
      victim.input(
          node ->
              node.admin(new AdminRequest.ReadStatus(), reply -> reported |= namesVictim(reply)));
      world.after(500 * MILLI, this::askForStatus);
    }
  }

  private boolean namesVictim(AdminReply reply) {
    return reply instanceof AdminReply.Health health
        && !health.state().equals("healthy")
        && health.full().contains(new AdminReply.FullNode(victim.name(), "disk"));
  }
}
