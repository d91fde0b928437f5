package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.RandomWorkload;
import io.tallyhall.simulation.watch.ReplicaWatch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Whole nodes with default settings all start at once. Under an audited load, workspaces are split
 * and a twentieth of the nodes lose power. With {@code -Dnodes=3000} it gives the figures in
 * journal/figures-of-0.6.md.
 */
class LargeClusterTest {
  private static final int NODES = Integer.getInteger("nodes", 80);
  private static final long START_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final int KEYS = 6_000;

  private final World world = new World(Long.getLong("seed", 1), START_MS, Long.MAX_VALUE, null);
  private final History history = new History();
  private final ReplicaWatch watch = new ReplicaWatch(world, history.periods());
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          NODES,
          3,
          MILLI,
          (machine, listener) ->
              new Tuning(
                  Tuning.DEFAULTS.storage(),
                  Tuning.DEFAULTS.replication(),
                  Tuning.DEFAULTS.placement(),
                  ranges -> watch.watch(machine, ranges),
                  listener));
  private final Machine asked = cluster.machines().getLast();

  @Test
  void itFormsAndKeepsItsPromisesThroughASplitAndAPowerCut() {
    cluster.machines().forEach(Machine::start);
    await("every node is ready", 120, cluster::isReady);
    RandomWorkload workload = new RandomWorkload(world, cluster, history);
    workload.putMissingLimits();
    await("the limits are put", 10, workload::isIdle);

    workload.start(KEYS, 30 * SECOND);
    Set<String> holders = new HashSet<>();
    for (String workspace : workload.workspaces()) {
      ask(new AdminRequest.Split(workspace, 32, null, 0), AdminReply.Ranges.class)
          .ranges()
          .forEach(range -> holders.addAll(range.replicas()));
    }
    awaitStatus("status is healthy", 20, health -> health.state().equals("healthy"));

    List<Machine> cut = aTwentiethFromOneZone(holders);
    cut.forEach(Machine::cutPower);
    awaitStatus(
        "status counts the power cut",
        10,
        health -> health.nodesUp() == NODES - cut.size() && health.unavailableRanges() == 0);
    world.runFor(10 * SECOND);
    cut.forEach(Machine::start);
    awaitStatus("status is healthy again", 60, health -> health.state().equals("healthy"));

    workload.stop();
    await("the calls have ended", 10, workload::isIdle);
    List<Runnable> audit =
        List.of(
            workload::putMissingLimits,
            workload::settleKeys,
            () -> workload.auditSince(START_MS),
            workload::askForEveryKey,
            workload::spendTheRest,
            workload::readAllLineItems);
    for (Runnable calls : audit) {
      calls.run();
      await("a step of the audit is answered", 60, workload::isIdle);
    }
    await("every attempt is answered", 60, workload::nothingIsUnanswered);
    history.check();
  }

  private List<Machine> aTwentiethFromOneZone(Set<String> preferred) {
    return cluster.machines().stream()
        .filter(machine -> machine.settings().zone().equals("zone0") && machine != asked)
        .sorted(Comparator.comparing(machine -> !preferred.contains(machine.name())))
        .limit(NODES / 20)
        .toList();
  }

  private void awaitStatus(String what, int seconds, Predicate<AdminReply.Health> expected) {
    long start = world.nanos();
    AdminReply.Health health;
    do {
      world.runFor(500 * MILLI);
      health = ask(new AdminRequest.ReadStatus(), AdminReply.Health.class);
      assertThat(world.nanos() - start).as("%s: %s", what, health).isLessThan(seconds * SECOND);
    } while (health.partial() || health.nodes() != NODES || !expected.test(health));
    note(what, start);
  }

  private <T extends AdminReply> T ask(AdminRequest request, Class<T> expected) {
    List<AdminReply> replies = new ArrayList<>();
    asked.input(node -> node.admin(request, replies::add));
    world.runUntil(() -> !replies.isEmpty(), 30 * SECOND);
    assertThat(replies).as("%s", request).singleElement().isInstanceOf(expected);
    return expected.cast(replies.getFirst());
  }

  private void await(String what, int seconds, BooleanSupplier condition) {
    long start = world.nanos();
    assertThat(world.runUntil(condition, seconds * SECOND)).as(what).isTrue();
    note(what, start);
  }

  private void note(String what, long start) {
    System.out.printf("%d nodes: %s after %.1f s%n", NODES, what, (world.nanos() - start) / 1e9);
  }
}
