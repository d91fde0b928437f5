package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.cli.backup.Restore;
import io.tallyhall.cli.backup.Share;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.simulation.backup.BackupJob;
import io.tallyhall.simulation.backup.CallersLog;
import io.tallyhall.simulation.backup.Origin;
import io.tallyhall.simulation.backup.RestoredWorkspace;
import io.tallyhall.simulation.backup.SavedBackup;
import io.tallyhall.simulation.backup.SimulatedAccess;
import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.history.WorkspaceHistory;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.refunds.RefundingShop;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.simulation.world.Alarm;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import io.tallyhall.simulation.world.ZoneTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup into a new cluster under faults, and judges that by the old one's history. It
 * has a world of its own, which begins soon after the loss, however long the old cluster went on.
 */
final class Restoration {
  private static final Pattern RETENTION_ADVICE = Pattern.compile("retention-hours (\\d+)");
  private static final double BACKED_UP_CHANCE = 0.3;
  private static final double WORK_CHANCE = 0.5;
  private static final double LATER_CHANGE_CHANCE = 0.7;
  private static final double ONLY_CHANGES_CHANCE = 0.3;
  private static final double ABSENTEE_CHANCE = 0.3;
  private static final double SHARES_CHANCE = 0.2;
  private static final double CLOSED_CHANCE = 0.5;
  private static final int EARLY_RESENDS = 20;

  /**
   * @param first the result of the restore that {@code folders} stem from, if it does
   */
  private record Input(
      List<MemoryDisk> folders,
      CallersLog log,
      Restore.@Nullable Result first,
      @Nullable ShopLog refunds) {}

  /** A shop that is in the backup, with its log, which may be empty. */
  private record ShopLog(RefundingShop shop, List<WorkLine> lines, long keptBefore) {}

  private final World world;
  private final SeededRandom random;
  private final Scenario scenario;
  private final Origin origin;
  private final Input input;
  private final SimulatedCluster cluster;
  private final Nemesis nemesis;
  private final Inquiry inquiry;
  private final ProgressWatch progress;

  /** Those that were not turned away as busy. */
  private final AtomicInteger earlyCalls = new AtomicInteger();

  private final List<RestoredWorkspace> workspaces;

  /**
   * Backs up the new cluster from before the restore on. That backup is restored and judged too.
   */
  private final @Nullable BackupJob job;

  private Restore.Options options;
  private Restore.@Nullable Result result;
  private String failure = "";

  private Restoration(World world, Scenario old, IntSupplier lanes, Origin origin, Input input) {
    this.world = world;
    this.origin = origin;
    this.input = input;
    random = world.newRandom();
    boolean hadWrongClocks = old.faults().stream().anyMatch(Fault::spoilsOneClock);
    List<WorkLine> lines = new ArrayList<>(input.log().lines());
    if (input.refunds() != null) {
      lines.addAll(input.refunds().lines());
    }
    options =
        new Restore.Options(lines, List.of(), false, ZoneTable.draw(random, true))
            .withChanges(
                input.log().changes(),
                hadWrongClocks ? CallersLog.CLOCK_ERROR_MS : Restore.Options.CLOCK_ERROR_MS);
    scenario = old.ofAnotherSize(random);
    world.trace(() -> "RESTORING into " + scenario);
    var watch = new ReplicaWatch(world, new LoggedPeriods());
    cluster =
        new SimulatedCluster(
            world,
            scenario.nodes(),
            scenario.replicas(),
            scenario.latencyNanos(),
            new SmallSizes(world.newRandom(), scenario, watch));
    cluster.useLanes(lanes);
    List<String> names = origin.workspaces().stream().map(WorkspaceHistory::name).toList();
    nemesis = new Nemesis(world, cluster, scenario.faults(), names);
    nemesis.spareClocksUntil(watch::hasSeenUse);
    inquiry = new Inquiry(world, cluster);
    progress = new ProgressWatch(world, cluster, nemesis, inquiry::describe);
    workspaces =
        origin.workspaces().stream()
            .map(each -> new RestoredWorkspace(world, inquiry, each, origin))
            .toList();
    boolean backedUp = input.first() == null && random.chance(BACKED_UP_CHANCE);
    job = backedUp ? new BackupJob(world, cluster) : null;
  }

  /**
   * The old cluster is taken to have been lost some seconds after the backup, or a later change.
   */
  static void run(
      World old,
      Scenario scenario,
      IntSupplier lanes,
      History history,
      SavedBackup backup,
      @Nullable RefundingShop shop) {
    SeededRandom random = old.newRandom();
    List<Long> changedAt =
        history.workspaces().stream()
            .flatMap(workspace -> workspace.changes().stream())
            .filter(change -> change.acknowledged() != null && change.doneAt() > backup.copiedAt())
            .map(WorkspaceHistory.Change::doneAt)
            .toList();
    boolean changed = !changedAt.isEmpty() && random.chance(LATER_CHANGE_CHANCE);
    long lastSeen = changed ? random.pick(changedAt) : backup.copiedAt();
    var log = new CallersLog(lastSeen + random.between(0, 10 * SECOND));
    var origin = new Origin(history.workspaces(), history.periods(), backup, log);
    boolean withWork = changed || random.chance(WORK_CHANCE);
    if (withWork) {
      origin.workspaces().forEach(log::addWork);
    }
    if (withWork || random.chance(ONLY_CHANGES_CHANCE)) {
      origin.workspaces().forEach(each -> log.addChanges(each, history.periods()));
    }
    long loggedBefore = withWork ? log.lostAt() : 0;
    ShopLog refunds =
        shop == null
            ? null
            : new ShopLog(
                shop, shop.linesBy(loggedBefore), Math.max(backup.beganAt(), loggedBefore));
    run(
        old,
        log.lostAt() / MILLI,
        scenario,
        lanes,
        origin,
        new Input(backup.folders(), log, null, refunds));
  }

  private static void run(
      World old, long afterMs, Scenario scenario, IntSupplier lanes, Origin origin, Input input) {
    old.branch(
        afterMs + old.newRandom().scaleBetween(2_000, 300_000),
        path -> path.startsWith("restore") || path.startsWith("backup"),
        world -> new Restoration(world, scenario, lanes, origin, input).run());
  }

  private void run() {
    cluster.machines().forEach(m -> world.after(random.between(0, 300 * MILLI), m::start));
    boolean closed = job == null && random.chance(CLOSED_CHANCE);
    if (closed) {
      foundClosed();
    } else {
      progress.demand("founding the new cluster", cluster::isReady);
    }
    if (job != null) {
      progress.demandCommand(job::run, job::failure, true);
    }
    Machine absentee = random.chance(ABSENTEE_CHANCE) ? random.pick(cluster.machines()) : null;
    if (absentee != null) {
      restoreWithout(absentee);
    }
    if (result == null && random.chance(0.7)) {
      restoreAmidFaults(random.between(SECOND, 4 * SECOND));
    }
    if (result == null || random.chance(0.2)) {
      boolean mayHaveAnswered = earlyCalls.get() > 0 && !closed && result == null;
      progress.demandCommand(
          () -> restoreAsTold() || (mayHaveAnswered && failure.contains("limits or keys already")),
          () -> failure,
          true);
    }
    if (result == null) {
      world.reached("restore refused a cluster that had answered a caller");
      run(world, world.epochMillis(), scenario, cluster::lanesForAStart, origin, input);
      return;
    }
    progress.demand("getting ready after the restore", cluster::isReady);
    if (random.chance(0.3)) {
      nemesis.restartEverything();
    }
    if (absentee != null) {
      nemesis.makeLeader(absentee);
      world.runFor(random.between(0, 500 * MILLI));
    }
    if (options.guesses() == requireNonNull(result).undetermined().isEmpty()) {
      throw new Violation("restore", "it must refuse exactly when a period is undetermined");
    }
    // Only a wrong clock can date a grant beside its limit.
    if (requireNonNull(result).leftOut().stream()
        .anyMatch(it -> !it.reason().startsWith("the grant met no limit"))) {
      throw new Violation("restore", "it left out " + result.leftOut());
    }
    Restore.Result told = requireNonNullElse(input.first(), requireNonNull(result));
    complete("asking for restored keys", each -> each.checkKeysAndLimits(told));
    checkLostHolds(told);
    if (told.changes() > 0) {
      world.reached("restore made changes again");
    }
    complete("reading restored usage", each -> each.checkUsage(told));
    complete("reading the restored feed", RestoredWorkspace::readLineItems);
    complete("checking restored line items", each -> each.checkLineItems(told));
    if (input.refunds() != null) {
      boolean isExact =
          told.undetermined().stream()
              .noneMatch(
                  it -> it.workspace().equals(RefundingShop.NAME) && it.name().equals("tight"));
      input.refunds().shop().checkRestored(inquiry, input.refunds().keptBefore(), isExact);
      progress.demand("refunding again after the restore", inquiry::isIdle);
    }
    if (job == null) {
      complete("spending the rest after the restore", RestoredWorkspace::spendTheRest);
    } else {
      progress.demandCommand(job::run, job::failure, true);
      world.reached("backup of the restored cluster");
      List<MemoryDisk> folders = job.save().orElseThrow().folders();
      run(
          world,
          world.epochMillis(),
          scenario,
          cluster::lanesForAStart,
          origin,
          new Input(folders, new CallersLog(0), told, null));
    }
  }

  /** As the command does it. Such a cluster serves no caller, and no backup, until the end. */
  private void foundClosed() {
    cluster.machines().forEach(Machine::awaitOrderToFound);
    AtomicBoolean founded = new AtomicBoolean();
    orderFoundingUntil(founded);
    progress.demand("founding the cluster for a restore", founded::get);
    world.reached("restore founded its cluster");
  }

  private void orderFoundingUntil(AtomicBoolean founded) {
    if (!founded.get()) {
      var init = new AdminRequest.Init(ClusterKind.foundedBy(scenario.nodes()), false, true);
      Consumer<AdminReply> note =
          reply -> founded.compareAndSet(false, reply instanceof AdminReply.Done);
      cluster.machines().getFirst().input(node -> node.admin(init, note));
      world.after(500 * MILLI, () -> orderFoundingUntil(founded));
    }
  }

  private void checkLostHolds(Restore.Result told) {
    long lost = workspaces.stream().mapToLong(RestoredWorkspace::holdsLostToASplit).sum();
    if (lost > told.lostHolds()) {
      throw new Violation(
          "restore", "%d open holds are lost, and it counted %d".formatted(lost, told.lostHolds()));
    }
  }

  /** Keys are in no log, so a machine that misses some must notice that by itself. */
  private void restoreWithout(Machine absentee) {
    restore(
        new SimulatedAccess(world, cluster)
            .interruptedBy(absentee::cutPower, random.scaleBetween(5, 200)));
    absentee.start();
  }

  private void restoreAmidFaults(long nanos) {
    nemesis.start((int) random.scaleBetween(2, 15), nanos);
    for (int i = 0; i < EARLY_RESENDS; i++) {
      world.after(
          random.between(0, nanos), () -> random.pick(workspaces).resendAKey(random, earlyCalls));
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

  /** The operator accepts guesses only once a restore has refused for want of that. */
  private boolean restore(SimulatedAccess access) {
    try {
      return runCommand(access);
    } catch (IllegalArgumentException refusal) {
      if (options.guesses() || !String.valueOf(refusal.getMessage()).endsWith("--accept-guesses")) {
        throw refusal;
      }
      world.reached("restore refused to guess");
      options = options.guessing();
      return runCommand(access);
    }
  }

  private boolean runCommand(SimulatedAccess access) {
    String name = options.work().isEmpty() ? "restore" : "restore --work";
    Optional<Restore.Result> finished =
        access.run(options.guesses() ? name + " --accept-guesses" : name, this::runEachShare);
    failure = access.failure();
    result = finished.orElse(result);
    return finished.isPresent();
  }

  /** What the shares say between them is what a check of the whole says. */
  private Restore.Result runEachShare(ClusterAccess nodes) throws IOException {
    if (!random.chance(SHARES_CHANCE)) {
      return Restore.run(nodes, input.folders(), Share.WHOLE, options, this::trace);
    }
    world.reached("restore in parts");
    for (Share share : new Share(1, random.pickInt(2, 3, 5)).all()) {
      Restore.run(nodes, input.folders(), share, options, this::trace);
    }
    return Restore.check(nodes, input.folders(), Share.WHOLE, options, this::trace);
  }

  private void trace(String line) {
    world.trace(() -> line);
  }

  private void complete(String step, Consumer<RestoredWorkspace> calls) {
    workspaces.forEach(calls);
    progress.demand(step, inquiry::isIdle);
  }
}
