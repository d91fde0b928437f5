package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.audit.limits.SentChange;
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
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Fires a workload's events on time. Servers are chosen in order, on one thread; what follows runs
 * beside later events. The first part acts on the cluster, and each part on its own workspaces.
 */
final class EventRunner {
  private final RunPlan plan;
  private final TargetCluster cluster;
  private final Generator generator;
  private final EventLog eventLog;
  private final ExecutorService threads;
  private final Shards shards;
  private final Faults faults;

  EventRunner(
      RunPlan plan,
      TargetCluster cluster,
      Generator generator,
      EventLog eventLog,
      ExecutorService threads) {
    this.plan = plan;
    this.cluster = cluster;
    this.generator = generator;
    this.eventLog = eventLog;
    this.threads = threads;
    shards = new Shards(plan, cluster);
    faults = new Faults(cluster);
  }

  void run() {
    for (Event event : plan.workload.events()) {
      try {
        generator.sleepUntil(event.atS());
        fire(event);
      } catch (IOException | InterruptedException | RuntimeException e) {
        eventLog.skip(event + ": " + e.getMessage());
      }
    }
  }

  private void fire(Event event) throws IOException, InterruptedException {
    switch (event) {
      case Event.Split split -> {
        if (plan.part.first()) {
          shards.splitting(split.group(), split.atS());
        }
        GroupPlan group = plan.group(split.group());
        if (group.tenants.stream().anyMatch(group::keeps)) {
          threads.execute(
              () ->
                  eventLog.performStalling(
                      "split " + split.group() + " " + split.ways() + " ways",
                      split.stallS(),
                      () -> SetUp.split(cluster, group, split.ways(), split.stallS())));
        }
      }
      case Event.SetLimit set ->
          begin(
              "set the limit of " + set.group() + " to " + set.factor() + " times",
              () -> resize(set));
      case Event.Move move when plan.part.first() -> move(move);
      case Event.Rollover rollover when plan.part.first() -> rollOver(rollover);
      case Event.Replay replay when plan.part.first() ->
          threads.execute(
              () ->
                  eventLog.note(
                      "replay history of " + replay.group(), lasting(replay, replay.forS())));
      case Event.RateChange change when plan.part.first() ->
          begin(
              (change instanceof Event.Flood ? "flood " : "surge ")
                  + change.group()
                  + " "
                  + change.factor()
                  + " times",
              lasting(change, change.forS()));
      case Event.Mark mark when plan.part.first() -> begin(mark.what(), lasting(mark, mark.forS()));
      case Event.OnServer fault when plan.part.first() ->
          inflict(fault, shards.choose(fault.server(), fault.atS()));
      default -> {}
    }
  }

  private void inflict(Event.OnServer fault, TargetNode server) throws IOException {
    String name = server.name;
    switch (fault) {
      // These three return at once, and the next event must see what they did.
      case Event.Kill _ -> eventLog.perform("kill " + name, server.process()::kill);
      case Event.Restart _ -> eventLog.perform("restart " + name, server.process()::restart);
      case Event.Wipe _ -> eventLog.perform("wipe " + name, server.process()::wipe);
      case Event.Pause pause -> begin("pause " + name, () -> faults.pause(server, pause.forS()));
      case Event.Partition cut ->
          begin(
              "cut " + name + " off from " + cut.from().name().toLowerCase(Locale.ROOT),
              () -> faults.partition(server, cut.from(), cut.forS()));
      case Event.Skew skew ->
          begin(
              "skew " + name + " by " + skew.ms() + " ms",
              () -> faults.skew(server, skew.ms(), skew.forS()));
    }
  }

  private void move(Event.Move event) throws IOException, InterruptedException {
    ShardMove move = shards.move(event);
    threads.execute(
        () ->
            eventLog.performStalling(
                "move " + event.group() + " to " + move.destination(), event.stallS(), move::run));
  }

  private EventLog.Action lasting(Event event, double forS) {
    return () -> generator.sleepUntil(Math.min(plan.workload.durationS(), event.atS() + forS));
  }

  private void rollOver(Event.Rollover rollover) throws IOException {
    LimitSpec spec = plan.group(rollover.group()).specs.get(rollover.limit());
    long sinceAnchorMs = plan.epochMs(rollover.atS()) - requireNonNull(spec.anchorMs());
    if (sinceAnchorMs != 0 && (spec.period() != PeriodKind.MINUTE || sinceAnchorMs % 60_000 != 0)) {
      throw new IOException("a limit's anchor can prearrange only its first rollover");
    }
    begin("the period of " + rollover.group() + " ends", () -> {});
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

  private void begin(String what, EventLog.Action action) {
    threads.execute(() -> eventLog.perform(what, action));
  }
}
