package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MICRO;
import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.node.admission.Admission;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Nodes in three zones with default settings, and an even load on all their ranges. */
final class ChargingFleet {
  private static final long START_MS = Instant.parse("2030-01-10T00:00:00Z").toEpochMilli();
  private static final int WORKSPACES = 90;

  final World world;
  final SimulatedCluster cluster;
  private final SimulatedCaller caller;
  private int sent;
  private int open;
  private long used;
  private boolean stopped;

  ChargingFleet(long seed, int nodes, boolean balance, Consumer<SimulatedNetwork> layOut) {
    world = new World(seed, START_MS, 200_000_000, null);
    Tuning usual = Tuning.DEFAULTS;
    cluster =
        new SimulatedCluster(
            world,
            nodes,
            3,
            400 * MICRO,
            (_, listener) ->
                new Tuning(
                    usual.storage(),
                    usual.replication(),
                    balance
                        ? usual.placement()
                        : new PlacementSettings(4, 200, 2L << 30, 30_000, false),
                    UnaryOperator.identity(),
                    listener));
    layOut.accept(cluster.network());
    cluster.machines().forEach(each -> each.leastRoom = each.mostRoom = Admission.MOST_ROOM);
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 60 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, new History());
    var monthly = LimitSpec.of("tokens", PeriodKind.MONTH);
    for (int i = 0; i < WORKSPACES; i++) {
      send(new Request.PutLimit("w" + i, "tokens", monthly, 1L << 40, null, i + 1), _ -> {});
    }
    awaitAnswers();
  }

  void keepCharging(int perSecond) {
    if (!stopped) {
      var charge =
          Request.Decide.charge("w" + sent % WORKSPACES, "k" + sent, Amounts.of("tokens", 1));
      sent++;
      send(charge, answer -> assertThat(answer.status()).isEqualTo(Status.ALLOWED));
      world.after(SECOND / perSecond, () -> keepCharging(perSecond));
    }
  }

  void assertEachChargeCountedOnce() {
    stopped = true;
    awaitAnswers();
    for (int i = 0; i < WORKSPACES; i++) {
      send(
          new Request.ReadUsage("w" + i, null),
          answer -> used += ((Answer.Usage) answer).limits().getFirst().used());
    }
    awaitAnswers();
    assertThat(used).isEqualTo(sent);
  }

  static List<ReplicaView> led(Machine machine) {
    return machine.replicas().stream()
        .filter(view -> view.serving() && view.group() != Groups.DIRECTORY)
        .toList();
  }

  static boolean callsItselfSlow(Machine machine) {
    return requireNonNull(machine.process()).node().stats().slow() != null;
  }

  /** Runs for that long, and returns how often a range got another leader. */
  int countLeaderChanges(long nanos) {
    Map<Long, Machine> leaders = new HashMap<>();
    Map<Long, Long> terms = new HashMap<>();
    int changes = 0;
    for (long left = nanos; left > 0; left -= 10 * MILLI) {
      for (Machine machine : cluster.machines()) {
        for (ReplicaView view : led(machine)) {
          if (view.term() > terms.getOrDefault(view.group(), 0L)) {
            terms.put(view.group(), view.term());
            changes += leaders.put(view.group(), machine) == null ? 0 : 1;
          }
        }
      }
      world.runFor(10 * MILLI);
    }
    return changes;
  }

  private void awaitAnswers() {
    assertThat(world.runUntil(() -> open == 0, 30 * SECOND)).as("all are answered").isTrue();
  }

  private void send(Request request, Consumer<Answer> decided) {
    open++;
    resend(request, decided);
  }

  private void resend(Request request, Consumer<Answer> decided) {
    caller.call(
        request,
        true,
        1_000,
        answer -> {
          if (answer instanceof Answer.Retry) {
            world.after(100 * MILLI, () -> resend(request, decided));
          } else {
            open--;
            decided.accept(answer);
          }
        });
  }
}
