package io.tallyhall.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.bench.cluster.Folders;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Deals faults from a shuffled deck until the load ends. After each the cluster must heal by
 * itself, which also keeps lost disks to a minority of any range's replicas.
 */
public final class RandomFaults {
  private enum Kind {
    KILL_ONE,
    KILL_TWO,
    KILL_ALL,
    FREEZE,
    CUT_OFF,
    SKEW,
    WIPE,
    RESTORE,
    KILL_DURING_SPLIT,
    KILL_DURING_MOVE,
    DELAY,
    LOSS,
    STARVE,
    SLOW_DISK
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long[] SKEWS_MS = {-172_800_000, -5_000, 5_000, 172_800_000};
  private static final int MOST_WAYS = 24;

  private final RunPlan plan;
  private final TargetCluster cluster;
  private final Generator generator;
  private final EventLog eventLog;
  private final Faults faults;
  private final Shards shards;
  private final Random random;
  private final GroupPlan hot;
  private int ways = 1;

  /** Splits and moves fall on the plan's first group. */
  public RandomFaults(
      RunPlan plan, TargetCluster cluster, Generator generator, EventLog eventLog, long seed) {
    this.plan = plan;
    this.cluster = cluster;
    this.generator = generator;
    this.eventLog = eventLog;
    faults = new Faults(cluster);
    shards = new Shards(plan, cluster);
    random = new Random(seed);
    hot = plan.groups.getFirst();
  }

  public void run() throws IOException, InterruptedException {
    List<Kind> deck = new ArrayList<>();
    generator.sleepUntil(1);
    while (generator.now() / 1e9 < plan.workload.durationS()) {
      if (deck.isEmpty()) {
        deck.addAll(List.of(Kind.values()));
        Collections.shuffle(deck, random);
      }
      deal(deck.removeLast());
      awaitHealth();
      Thread.sleep(random.nextInt(1_000));
    }
  }

  private void deal(Kind kind) throws IOException, InterruptedException {
    List<TargetNode> shuffled = new ArrayList<>(cluster.servers);
    Collections.shuffle(shuffled, random);
    TargetNode victim = shuffled.getFirst();
    String name = victim.name;
    double forS = random.nextDouble(0.2, 4);
    double slowS = 3 * forS;
    switch (kind) {
      case KILL_ONE -> crash(List.of(victim), forS);
      case KILL_TWO -> crash(shuffled.subList(0, 2), forS);
      case KILL_ALL -> crash(shuffled, forS / 4);
      case FREEZE -> eventLog.perform("freeze " + name, () -> faults.pause(victim, forS));
      case CUT_OFF -> {
        Event.CutFrom from = Event.CutFrom.values()[random.nextInt(Event.CutFrom.values().length)];
        eventLog.perform(
            "cut " + name + " off from " + from.name().toLowerCase(Locale.ROOT),
            () -> faults.partition(victim, from, forS));
      }
      case DELAY ->
          slow(victim, new Event.Slow(0, name, slowS, random.nextInt(50, 1_000), 0, null, 0));
      case LOSS -> slow(victim, new Event.Slow(0, name, slowS, 0, random.nextInt(5, 30), null, 0));
      case STARVE -> slow(victim, new Event.Slow(0, name, slowS, 0, 0, random.nextInt(1, 20), 0));
      case SLOW_DISK ->
          slow(victim, new Event.Slow(0, name, slowS, 0, 0, null, random.nextInt(50, 1_000)));
      case SKEW -> {
        long ms = SKEWS_MS[random.nextInt(SKEWS_MS.length)];
        eventLog.perform("skew " + name + " by " + ms + " ms", () -> faults.skew(victim, ms, forS));
      }
      case WIPE -> eventLog.perform("wipe " + name, victim.process()::wipe);
      case RESTORE ->
          eventLog.perform("restore " + name + " from an old copy", () -> restore(victim, forS));
      case KILL_DURING_SPLIT -> {
        ways = Math.min(MOST_WAYS, ways + 1 + random.nextInt(2));
        crashDuring("split to " + ways, () -> SetUp.split(cluster, hot, ways, 0), forS);
      }
      case KILL_DURING_MOVE -> {
        ShardMove move = shards.move(hot.group.name(), 0, 0);
        crashDuring("move to " + move.destination(), move::run, forS);
      }
    }
  }

  private void slow(TargetNode victim, Event.Slow slow) {
    eventLog.perform(Faults.describe(victim, slow), () -> faults.slow(victim, slow));
  }

  private void crash(List<TargetNode> victims, double forS) {
    eventLog.perform(
        "kill and restart " + victims.stream().map(it -> it.name).collect(Collectors.joining(", ")),
        () -> {
          for (TargetNode victim : victims) {
            victim.process().kill();
          }
          Thread.sleep(Math.round(forS * 1_000));
          for (TargetNode victim : victims) {
            victim.process().restart();
          }
        });
  }

  private void crashDuring(String what, EventLog.Action change, double forS)
      throws IOException, InterruptedException {
    String role = random.nextBoolean() ? "leader:" : "follower:";
    TargetNode victim = shards.choose(role + hot.group.name(), 0);
    Thread changing = Thread.startVirtualThread(() -> eventLog.perform(what, change));
    Thread.sleep(random.nextInt(100));
    crash(List.of(victim), forS);
    changing.join();
  }

  private void restore(TargetNode victim, double ageS) throws IOException, InterruptedException {
    Path copy = Files.createTempDirectory("tallyhall-old-disk");
    try {
      victim.process().backUp(copy);
      Thread.sleep(Math.round(ageS * 1_000));
      victim.process().restore(copy);
    } finally {
      Folders.delete(copy);
    }
  }

  private void awaitHealth() throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + TIMEOUT.toNanos();
    // Status is gathered from reports, so a single healthy answer may be stale.
    for (int healthyAnswers = 0; healthyAnswers < 3; ) {
      Thread.sleep(300);
      Optional<String> problem = problem();
      healthyAnswers = problem.isEmpty() ? healthyAnswers + 1 : 0;
      if (problem.isPresent() && System.nanoTime() - giveUpAt > 0) {
        throw new IOException(
            "the cluster did not heal in " + TIMEOUT.toSeconds() + " s: " + problem.get());
      }
    }
  }

  private Optional<String> problem() throws IOException, InterruptedException {
    for (TargetNode server : cluster.servers) {
      if (!server.isRunning()) {
        throw new IOException(server.name + " stopped by itself");
      }
      if (!cluster.isReady(server)) {
        return Optional.of(server.name + " is not ready");
      }
    }
    JsonNode status = cluster.get("/v1/admin/status");
    boolean well =
        status.required("under_replicated").asInt() == 0
            && !status.path("directory_under_replicated").asBoolean()
            && status.required("unavailable").isEmpty();
    return well ? Optional.empty() : Optional.of(status.toString());
  }
}
