package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import io.tallyhall.cli.backup.Restore;
import io.tallyhall.simulation.backup.BackupJob;
import io.tallyhall.simulation.backup.RestoredWorkspace;
import io.tallyhall.simulation.backup.SavedBackup;
import io.tallyhall.simulation.backup.SimulatedAccess;
import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.history.WorkspaceHistory;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.simulation.world.Alarm;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup into a new cluster under faults, and judges that by the old one's history. It
 * has a world of its own, which begins soon after the backup, however long the old cluster went on.
 */
final class Restoration {
  private static final Pattern RETENTION_ADVICE = Pattern.compile("retention-hours (\\d+)");
  private static final double BACKED_UP_CHANCE = 0.3;
  private static final int EARLY_RESENDS = 20;

  /** What the old cluster was told, and the backup of it. */
  private record Source(
      Scenario scenario,
      List<WorkspaceHistory> workspaces,
      LoggedPeriods periods,
      SavedBackup backup) {}

  private final World world;
  private final SeededRandom random;
  private final Source source;
  private final SimulatedCluster cluster;
  private final Nemesis nemesis;
  private final Inquiry inquiry;
  private final Progress progress;
  private final List<RestoredWorkspace> workspaces;

  /** Backs up the new cluster, from before the restore on. */
  private final @Nullable BackupJob job;

  private Restore.@Nullable Result result;
  private String failure = "";

  private Restoration(World world, Source source, boolean mayBeBackedUp) {
    this.world = world;
    this.source = source;
    random = world.newRandom();
    Scenario scenario = source.scenario().ofAnotherSize(random);
    world.trace(() -> "RESTORING into " + scenario);
    cluster =
        new SimulatedCluster(
            world,
            scenario.nodes(),
            scenario.replicas(),
            scenario.latencyNanos(),
            new SmallSizes(
                world.newRandom(), scenario, new ReplicaWatch(world, new LoggedPeriods())));
    List<String> names = source.workspaces().stream().map(WorkspaceHistory::name).toList();
    // A cluster believes any time until it has been used.
    List<Fault> faults =
        scenario.faults().stream().filter(f -> f != Fault.EVERY_CLOCK_AHEAD).toList();
    nemesis = new Nemesis(world, cluster, faults, names);
    inquiry = new Inquiry(world, cluster);
    progress = new Progress(world, cluster, nemesis, inquiry::describe);
    workspaces =
        source.workspaces().stream()
            .map(
                old ->
                    new RestoredWorkspace(world, inquiry, old, source.periods(), source.backup()))
            .toList();
    job = mayBeBackedUp && random.chance(BACKED_UP_CHANCE) ? new BackupJob(world, cluster) : null;
  }

  static void run(World old, Scenario scenario, History history, SavedBackup backup) {
    run(
        old,
        backup.copiedAt() / MILLI,
        new Source(scenario, history.workspaces(), history.periods(), backup),
        true);
  }

  private static void run(World old, long afterMs, Source source, boolean mayBeBackedUp) {
    long startMs = afterMs + old.newRandom().scaleBetween(2_000, 600_000);
    old.branch(
        startMs,
        path -> path.startsWith("restore") || path.startsWith("backup"),
        world -> new Restoration(world, source, mayBeBackedUp).run());
  }

  private void run() {
    cluster.machines().forEach(m -> world.after(random.between(0, 300 * MILLI), m::start));
    progress.demand("founding the new cluster", cluster::isReady);
    if (job != null) {
      progress.demandCommand(job::run, job::failure, true);
    }
    if (random.chance(0.7)) {
      restoreAmidFaults(random.between(SECOND, 4 * SECOND));
    }
    if (result == null || random.chance(0.2)) {
      progress.demandCommand(this::restoreAsTold, () -> failure, true);
    }
    progress.demand("getting ready after the restore", cluster::isReady);
    if (random.chance(0.3)) {
      nemesis.restartEverything();
    }
    complete("asking for restored keys", each -> each.checkKeysAndLimits(requireNonNull(result)));
    complete("reading restored usage", RestoredWorkspace::checkUsage);
    if (job == null) {
      complete("spending the rest after the restore", RestoredWorkspace::spendTheRest);
    } else {
      progress.demandCommand(job::run, job::failure, true);
      restoreAgain(job.save().orElseThrow());
    }
  }

  private void restoreAmidFaults(long nanos) {
    nemesis.start((int) random.scaleBetween(2, 15), nanos);
    for (int i = 0; i < EARLY_RESENDS; i++) {
      world.after(random.between(0, nanos), () -> random.pick(workspaces).resendAKey(random));
    }
    Alarm end = new Alarm(world, nanos);
    while (result == null && !end.hasRung()) {
      new Alarm(world, random.between(0, nanos / 2)).await(end::hasRung);
      SimulatedAccess access =
          new SimulatedAccess(world, cluster)
              .killedAt(end)
              .waitingFor(random.scaleBetween(30 * MILLI, 3 * SECOND));
      if (random.chance(0.4)) {
        access.killedAtCall(random.scaleBetween(3, 100));
      }
      restoreBesideABackup(access, new SimulatedAccess(world, cluster).killedAt(end));
    }
    end.await(() -> false);
    nemesis.heal();
    progress.demand("ending the calls under way", inquiry::isIdle);
  }

  /** Either command may run in the middle of the other. */
  private void restoreBesideABackup(SimulatedAccess restoring, SimulatedAccess backingUp) {
    BackupJob backups = job;
    long call = random.scaleBetween(2, 60);
    if (backups == null) {
      restore(restoring);
    } else if (random.chance(0.5)) {
      restore(restoring.interruptedBy(() -> backups.runUnreliably(backingUp), call));
    } else {
      backups.runUnreliably(backingUp.interruptedBy(() -> restore(restoring), call));
    }
  }

  /** A cluster that would forget keys too soon is refused, and its operator then does as told. */
  private boolean restoreAsTold() {
    if (restore(new SimulatedAccess(world, cluster))) {
      return true;
    }
    Matcher advice = RETENTION_ADVICE.matcher(failure);
    if (advice.find()) {
      world.reached("restore refused a shorter retention");
      for (Machine machine : cluster.machinesInService()) {
        machine.kill();
        machine.setRetention(Duration.ofHours(Long.parseLong(advice.group(1))));
        machine.start();
      }
    }
    return false;
  }

  private boolean restore(SimulatedAccess access) {
    Optional<Restore.Result> finished =
        access.run(
            "restore",
            nodes -> Restore.run(nodes, source.backup().folder(), line -> world.trace(() -> line)));
    failure = access.failure();
    result = finished.orElse(result);
    return finished.isPresent();
  }

  /** The new cluster's backup must have all that was restored into it. */
  private void restoreAgain(SavedBackup newer) {
    world.reached("backup of the restored cluster");
    SavedBackup backup = source.backup().movedTo(newer.folder());
    run(
        world,
        world.epochMillis(),
        new Source(source.scenario(), source.workspaces(), source.periods(), backup),
        false);
  }

  private void complete(String step, Consumer<RestoredWorkspace> calls) {
    workspaces.forEach(calls);
    progress.demand(step, inquiry::isIdle);
  }
}
