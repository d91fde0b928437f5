package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.audit.limits.SentChange;
import io.tallyhall.bench.cluster.Cores;
import io.tallyhall.bench.cluster.DiskFaults;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.Lane;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Carries out a workload's events and steps. The first part acts on the cluster, and each part on
 * its own workspaces.
 */
final class EventRunner {
  /** The rest of an event, once its server has been chosen. It says whether it succeeded. */
  private interface Work {
    Work NONE = () -> true;

    boolean run();
  }

  private final RunPlan plan;
  private final TargetCluster cluster;
  private final Generator generator;
  private final EventLog eventLog;
  private final Shards shards;
  private final Faults faults;
  private final Robberies robberies;

  EventRunner(RunPlan plan, TargetCluster cluster, Generator generator, EventLog eventLog) {
    this.plan = plan;
    this.cluster = cluster;
    this.generator = generator;
    this.eventLog = eventLog;
    shards = new Shards(plan, cluster);
    faults = new Faults(cluster);
    robberies = new Robberies(plan.workload.seed());
  }

  /** Servers are chosen in order, on this thread; what follows runs beside later events. */
  void runEvents(Executor threads) {
    for (Event event : plan.workload.events()) {
      try {
        generator.sleepUntil(event.atS());
        Work work = prepare(event);
        // These three return at once, and the next event must see what they did.
        boolean quick =
            event instanceof Event.Kill
                || event instanceof Event.Restart
                || event instanceof Event.Wipe;
        (quick ? (Executor) Runnable::run : threads).execute(work::run);
      } catch (IOException | InterruptedException | RuntimeException e) {
        eventLog.skip(event + ": " + e.getMessage());
      }
    }
  }

  /** One after the other, until one fails. */
  boolean runSteps(List<Event> steps) throws IOException, InterruptedException {
    for (Event step : steps) {
      Thread.sleep(millis(step.atS()));
      if (!prepare(step).run()) {
        return false;
      }
    }
    return true;
  }

  private Work prepare(Event event) throws IOException, InterruptedException {
    if (!plan.part.first()
        && !(event instanceof Event.Split
            || event instanceof Event.SetLimit
            || event instanceof Event.Refund)) {
      return Work.NONE;
    }
    return switch (event) {
      case Event.Split split -> split(split);
      case Event.SetLimit set ->
          fault(
              "set the limit of " + set.group() + " to " + set.factor() + " times",
              () -> resize(set));
      case Event.Refund refund ->
          harmless(
              "refund " + refund.keys() + " keys of " + refund.group(),
              () -> new RefundEvent(refund).run(generator));
      case Event.Customers customers ->
          harmless(
              "serve " + customers.count() + " customers",
              new CustomersEvent(customers, cluster, plan, generator, eventLog)::run);
      case Event.Move move -> move(move);
      case Event.Rollover rollover -> rollOver(rollover);
      case Event.Replay replay ->
          harmless("replay history of " + replay.group(), lasting(replay.forS()));
      case Event.RateChange change ->
          fault(
              (change instanceof Event.Flood ? "flood " : "surge ")
                  + change.group()
                  + " "
                  + change.factor()
                  + " times",
              lasting(change.forS()));
      case Event.Mark mark -> fault(mark.what(), lasting(mark.forS()));
      case Event.OnServer fault -> onServer(fault, shards.choose(fault.server(), nowS()));
      case Event.OnCluster change -> onCluster(change);
    };
  }

  private Work onServer(Event.OnServer event, TargetNode server) {
    String name = server.name;
    return switch (event) {
      case Event.Kill _ -> fault("kill " + name, () -> server.process().kill());
      case Event.Stop _ -> fault("stop " + name, () -> server.process().stop());
      case Event.Restart _ -> fault("restart " + name, () -> server.process().restart());
      case Event.Wipe _ -> fault("wipe " + name, () -> server.process().wipe());
      case Event.Pause pause -> fault("pause " + name, () -> faults.pause(server, pause.forS()));
      case Event.Slow slow -> fault(Faults.describe(server, slow), () -> faults.slow(server, slow));
      case Event.Rob rob ->
          fault(
              "rob " + name + " of " + rob.percent() + "%",
              () -> robberies.rob(server, rob, rob.forS()));
      case Event.Partition cut ->
          fault(
              "cut " + name + " off from " + lower(cut.from()),
              () -> faults.partition(server, cut.from(), cut.forS()));
      case Event.Skew skew ->
          fault(
              "skew " + name + " by " + skew.ms() + " ms",
              () -> faults.skew(server, skew.ms(), skew.forS()));
      case Event.CopyDisk _ -> fault("copy the disk of " + name, () -> disk(server).copy());
      case Event.RestoreDisk _ ->
          fault("restore " + name + " from an old copy", () -> disk(server).restore());
      case Event.Damage damage ->
          fault(
              "damage the " + lower(damage.file()) + " of " + name,
              () -> disk(server).damage(lower(damage.file())));
      case Event.FillDisk fill ->
          fault("fill the disk of " + name, () -> disk(server).fill(millis(fill.forS())));
      case Event.FailSync _ -> fault("fail the syncs of " + name, () -> disk(server).failSyncs());
      case Event.Drain _ ->
          fault("drain " + name, () -> cluster.post("/v1/admin/drain", Map.of("node", name)));
      case Event.Remove _ ->
          harmless("remove " + name, () -> cluster.post("/v1/admin/remove", Map.of("node", name)));
    };
  }

  private Work onCluster(Event.OnCluster event) {
    return switch (event) {
      case Event.AddNodes add ->
          fault(
              "add " + add.count() + " nodes",
              () -> {
                for (int i = 0; i < add.count(); i++) {
                  cluster.addNode();
                }
              });
      case Event.RollingRestart roll ->
          fault("restart every node in turn", () -> faults.rollingRestart(roll.gapS()));
      case Event.RobMany rob ->
          fault(
              "rob " + rob.nodesPercent() + "% of the nodes of " + rob.percent() + "%",
              () -> robberies.robInTurn(cluster.running(), rob));
      case Event.KillDirectory _ -> fault("kill the directory's majority", faults::killDirectory);
      case Event.Confine confine ->
          harmless(
              "confine the nodes, " + confine.nodesPerCore() + " to a core",
              () ->
                  Cores.confine(
                      cluster.running(), confine.nodesPerCore(), confine.compilersApart()));
      case Event.Expect expect ->
          harmless(
              "expect " + lower(expect.that()),
              () -> new Expectations(plan, cluster).await(expect));
    };
  }

  private Work split(Event.Split split) throws IOException, InterruptedException {
    if (plan.part.first()) {
      shards.splitting(split.group(), nowS());
    }
    GroupPlan group = plan.group(split.group());
    if (group.tenants.stream().noneMatch(group::keeps)) {
      return Work.NONE;
    }
    return () ->
        eventLog.performStalling(
            "split " + split.group() + " " + split.ways() + " ways",
            split.stallS(),
            () -> SetUp.split(cluster, group, split.ways(), split.stallS()));
  }

  private Work move(Event.Move event) throws IOException, InterruptedException {
    ShardMove move = shards.move(event.group(), nowS(), event.stallS());
    return () ->
        eventLog.performStalling(
            "move " + event.group() + " to " + move.destination(), event.stallS(), move::run);
  }

  private Work rollOver(Event.Rollover rollover) throws IOException {
    LimitSpec spec = plan.group(rollover.group()).specs.get(rollover.limit());
    long sinceAnchorMs = plan.epochMs(rollover.atS()) - requireNonNull(spec.anchorMs());
    if (sinceAnchorMs != 0 && (spec.period() != PeriodKind.MINUTE || sinceAnchorMs % 60_000 != 0)) {
      throw new IOException("a limit's anchor can prearrange only its first rollover");
    }
    return fault("the period of " + rollover.group() + " ends", () -> {});
  }

  /** One at a time, since each multiplies the size that the last one left. */
  private synchronized void resize(Event.SetLimit set) {
    generator.runForTenants(
        (lane, group, tenant) ->
            group.group.name().equals(set.group()) && group.keeps(tenant)
                ? Stream.of(resize(lane, group.specs.get(set.limit()), tenant, set))
                : Stream.of());
  }

  private static UnmeasuredCall resize(
      Lane lane, LimitSpec spec, Tenant tenant, Event.SetLimit set) {
    long size = Math.min(Rules.MAX_AMOUNT, Math.round(tenant.sizes[set.limit()] * set.factor()));
    tenant.sizes[set.limit()] = size;
    SentChange change = tenant.audited.put(spec.meter(), spec, size, lane.now());
    long changeId = ThreadLocalRandom.current().nextLong();
    return UnmeasuredCall.expecting(
        Status.OK,
        new Request.PutLimit(tenant.workspace(), spec.meter(), spec, size, null, changeId),
        (_, _, now) -> change.acknowledge(now));
  }

  private Work fault(String what, EventLog.Action action) {
    return () -> eventLog.perform(what, action);
  }

  private Work harmless(String what, EventLog.Action action) {
    return () -> eventLog.note(what, action);
  }

  private EventLog.Action lasting(double forS) {
    return () -> generator.sleepUntil(Math.min(plan.workload.durationS(), nowS() + forS));
  }

  private double nowS() {
    return generator.now() / 1e9;
  }

  private static DiskFaults disk(TargetNode server) throws IOException {
    return new DiskFaults(server.process());
  }

  private static Duration millis(double seconds) {
    return Duration.ofMillis(Math.round(seconds * 1_000));
  }

  private static String lower(Enum<?> name) {
    return name.name().toLowerCase(Locale.ROOT);
  }
}
