package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.backup.BackupJob;
import io.tallyhall.simulation.backup.SavedBackup;
import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.history.AcknowledgedWork;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.refunds.RefundingShop;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The backups of one seed, if it takes any. One of them is restored at the end. */
final class Backups {
  private static final double SALVAGE_CHANCE = 0.3;

  private final World world;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final ProgressWatch progress;
  private final SeededRandom random;
  private final BackupJob job;
  private final boolean taken;
  private final boolean endsInSalvage;
  private @Nullable SavedBackup chosen;

  /**
   * @param share of the seeds that take backups
   */
  Backups(
      World world,
      Scenario scenario,
      SimulatedCluster cluster,
      ProgressWatch progress,
      double share) {
    this.world = world;
    this.scenario = scenario;
    this.cluster = cluster;
    this.progress = progress;
    random = world.newRandom();
    job = new BackupJob(world, cluster);
    taken = random.chance(share);
    endsInSalvage = taken && cluster.machines().size() > 1 && random.chance(SALVAGE_CHANCE);
    if (taken && !endsInSalvage) {
      job.divideInto(random.pickInt(1, 1, 1, 1, 2, 3));
    }
  }

  boolean endsInSalvage() {
    return endsInSalvage;
  }

  /** Runs the world for that long. */
  void runAmidFaults(long nanos) {
    if (taken) {
      job.runAmidFaults(nanos, this::offer);
    } else {
      world.runFor(nanos);
    }
  }

  /** On a healed cluster a backup must finish, whatever earlier runs left in the folder. */
  void runOnceHealed() {
    runOnceHealed(Machine::isReady);
  }

  /** Each machine must end as ready as it can be, by that test. */
  void runOnceHealed(Predicate<Machine> isSettled) {
    if (taken && (!job.holdsOneOfThisCluster() || random.chance(0.4))) {
      progress.demandCommand(job::run, job::failure, true);
      job.save().ifPresent(this::offer);
    }
    if (taken && scenario.faults().contains(Fault.CLOCK_JUMP) && random.chance(0.7)) {
      job.runAsAClockGoesWrong();
      chosen = job.save().orElseThrow();
      progress.demand(
          "getting ready after a wrong clock",
          () -> cluster.machinesInService().stream().allMatch(isSettled));
    }
  }

  /** Destroys so many machines that most ranges lose their majority. */
  void loseMachinesAndSalvage() {
    progress.demand("starting before the loss", () -> !machinesWithData().isEmpty());
    List<Machine> candidates = new ArrayList<>(cluster.machinesInService());
    candidates.remove(random.pick(machinesWithData()));
    long least = Math.min(candidates.size(), cluster.replicas() / 2 + 1);
    for (long left = random.between(least, candidates.size()); left > 0; left--) {
      candidates.remove((int) random.between(0, candidates.size() - 1)).retire();
    }
    world.runFor(random.between(0, 3 * SECOND));
    progress.demandCommand(job::salvage, job::failure, false);
    chosen = job.save().orElseThrow();
  }

  /** Once the cluster has stopped. */
  void restoreOne(History history, @Nullable RefundingShop shop) {
    if (endsInSalvage) {
      // The audit ended before the last load.
      AcknowledgedWork.check(history);
    }
    if (chosen != null) {
      Restoration.run(
          world,
          scenario,
          cluster::lanesForAStart,
          history,
          chosen,
          shop != null && chosen.salvaged().isEmpty() && shop.wasPreparedBy(chosen.beganAt())
              ? shop
              : null);
    }
  }

  /** A disk from before an adoption has another cluster's data. */
  private List<Machine> machinesWithData() {
    return cluster.machinesInService().stream()
        .filter(machine -> !machine.replicas().isEmpty() && !cluster.hasLeftBehind(machine))
        .toList();
  }

  /** Later ones are likelier to be chosen, since they rest on more runs. */
  private void offer(SavedBackup backup) {
    if (chosen == null || random.chance(0.6)) {
      chosen = backup;
    }
  }
}
