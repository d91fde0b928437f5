package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import io.tallyhall.storage.StorageSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in which key records use up some nodes' disk or index memory. */
class FullNodeTest {
  private static final String SHOP = "shop";
  private static final long INDEX_BYTES = 8_000;
  private static final long DISK_BYTES = 150_000;
  private static final int MORE_THAN_FIT = 8_000;
  private static final StorageSettings STORAGE =
      new StorageSettings(2 << 10, 8 << 10, 128, 8 << 10, Long.MAX_VALUE, 64 << 10);

  private final World world =
      new World(1, Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), 50_000_000, null);
  private final History history = new History();
  private SimulatedCluster cluster;
  private SimulatedCaller caller;
  private int keys;

  @ParameterizedTest
  @ValueSource(strings = {"disk", "index_memory"})
  void aFullFollowerIsLeftBehindAndReportedUntilItsKeysExpire(String resource) {
    start();
    Machine small = shrink(2, resource);

    assertThat(charge(MORE_THAN_FIT)).isEqualTo(MORE_THAN_FIT);
    assertWithinItsRoom(small);
    for (int i = 0; i < 20; i++) {
      world.runFor(SECOND);
      assertThat(status().state()).isEqualTo("degraded");
      assertThat(status().full()).containsExactly(new AdminReply.FullNode(small.name(), resource));
      assertWithinItsRoom(small);
    }

    cluster.skipTime(30 * 3_600 * SECOND);
    world.runFor(30 * SECOND);
    assertThat(status().state()).isEqualTo("healthy");
    cluster.machines().get(1).kill();
    world.runFor(5 * SECOND);
    assertThat(charge(100)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "index_memory"})
  void withAFullMajorityOnlyNewKeysAreRefused(String resource) {
    start();
    List<Machine> small = List.of(shrink(1, resource), shrink(2, resource));
    assertThat(ask(decide(Op.RESERVE, "held")).status()).isEqualTo(Status.ALLOWED);

    assertThat(charge(MORE_THAN_FIT)).isBetween(1_000, MORE_THAN_FIT - 1_000);

    small.forEach(this::assertWithinItsRoom);
    assertThat(status().state()).isEqualTo("unavailable");
    assertThat(status().unavailable()).allMatch(wait -> wait.waitsFor().startsWith("room for"));
    assertThatANewKeyIsRefused();
    assertThat(ask(decide(Op.CHARGE, "k0")).status()).isEqualTo(Status.ALLOWED);
    assertThat(ask(decide(Op.COMMIT, "held")).status()).isEqualTo(Status.COMMITTED);

    cluster.skipTime(30 * 3_600 * SECOND);
    world.runFor(30 * SECOND);
    assertThat(charge(100)).isEqualTo(100);
  }

  @Test
  void nodesThatAllRestartWithTooLittleMemoryStillAnswerResends() {
    start();
    charge(MORE_THAN_FIT);
    cluster.machines().forEach(machine -> machine.restartWithIndexMemory(INDEX_BYTES));
    world.runFor(10 * SECOND);

    assertThat(ask(decide(Op.CHARGE, "k0")).status()).isEqualTo(Status.ALLOWED);
    assertThatANewKeyIsRefused();
  }

  @Test
  void aNodeThatWasAwayTakesNoSnapshotBeyondItsMemoryAndIsReported() {
    start();
    Machine small = shrink(2, "index_memory");
    small.kill();
    charge(MORE_THAN_FIT);
    small.start();
    world.runFor(5 * SECOND);

    for (int i = 0; i < 20; i++) {
      world.runFor(SECOND);
      assertWithinItsRoom(small);
      assertThat(status().full()).hasSize(1);
    }
  }

  @Test
  void aNodeOverHalfFullIsSentOnlyTheRecordsThatItMissed() {
    leaveBehindTwoThirdsFull().start();
    world.runFor(30 * SECOND);

    assertThat(status().state()).isEqualTo("healthy");
  }

  @Test
  void aNodeOverHalfFullCatchesUpThoughItsPeersHaveRestarted() {
    Machine small = leaveBehindTwoThirdsFull();
    returnToRestartedPeers(small);

    assertThat(status().underReplicated()).isZero();
    assertThat(status().state()).isEqualTo("healthy");
    assertWithinItsRoom(small);
    cluster.machines().get(1).kill();
    world.runFor(5 * SECOND);
    assertThat(charge(100)).isEqualTo(100);
  }

  @Test
  void aNearlyFullNodeWithManyRangesCatchesUpAndKeepsItsRecords() {
    start();
    admin(new AdminRequest.Split(SHOP, 8, true, 0), AdminReply.Ranges.class);
    charge(MORE_THAN_FIT / 2);
    Machine small = cluster.machines().get(2);
    long used = requireNonNull(small.process()).node().stats().records().memoryBytes();
    small.restartWithIndexMemory(used * 13 / 10);
    world.runFor(5 * SECOND);
    small.kill();
    charge(200);
    returnToRestartedPeers(small);

    assertThat(status().state()).isEqualTo("healthy");
    assertThat(recordsOn(small)).isBetween((long) keys, keys * 101L / 100);
    assertWithinItsRoom(small);
  }

  /** The replica that missed the split still takes the new range's positions for its own. */
  @Test
  void aReplicaThatDoesNotFitGivesUpNoRecordsOfARangeThatWasSplitFromIt() {
    start();
    String neighbour = workspaceJustAboveTheShop();
    ask(new Request.PutLimit(neighbour, "t", LimitSpec.of("t", PeriodKind.YEAR), 999, null, 1));
    Machine small = shrink(2, "index_memory");
    small.kill();
    admin(new AdminRequest.Split(neighbour, 1, true, 0), AdminReply.Ranges.class);
    charge(MORE_THAN_FIT);
    returnToRestartedPeers(small);
    cluster.machines().get(1).kill();
    world.runFor(5 * SECOND);
    List<Request> charges =
        IntStream.range(0, 500)
            .<Request>mapToObj(i -> decide(Op.CHARGE, neighbour, "n" + i))
            .toList();
    assertThat(charges).allMatch(charge -> ask(charge).status() == Status.ALLOWED);

    world.runUntil(() -> recordsOn(small) < charges.size() / 2, 60 * SECOND);
    cluster.machines().get(0).retire();
    cluster.machines().get(1).start();
    world.runFor(20 * SECOND);

    assertThat(ask(charges.getFirst()).status()).isEqualTo(Status.ALLOWED);
  }

  private static String workspaceJustAboveTheShop() {
    long shop = Position.home(SHOP).workspace();
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "neighbour-" + i)
        .min(
            Comparator.comparing(it -> Position.home(it).workspace() - shop, Long::compareUnsigned))
        .orElseThrow();
  }

  private static long recordsOn(Machine machine) {
    return requireNonNull(machine.process()).node().stats().records().records();
  }

  private void returnToRestartedPeers(Machine small) {
    for (Machine peer : cluster.machines().subList(0, 2)) {
      peer.stopCleanly(peer::start);
      world.runFor(15 * SECOND);
    }
    small.start();
    world.runFor(30 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1", "records", "checkpoint"})
  void aNodeWithADamagedFileStartsOnAFullDiskAndRecoversOnceItHasRoom(String file) {
    start();
    charge(300);
    Machine full = cluster.machines().get(2);
    full.kill();
    full.disk().rot(file, 20);
    // Whatever it frees, another program takes.
    full.disk().setCapacity(0);

    full.start();
    world.runFor(10 * SECOND);

    assertThat(status().full()).containsExactly(new AdminReply.FullNode(full.name(), "disk"));
    full.kill();
    full.start();
    world.runFor(SECOND);
    full.disk().setCapacity(Long.MAX_VALUE);
    world.runFor(20 * SECOND);
    assertThat(status().state()).isEqualTo("healthy");
    assertThat(full.disk().holdsRot()).isFalse();
    cluster.machines().get(1).kill();
    world.runFor(5 * SECOND);
    assertThat(charge(100)).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"disk, false", "disk, true", "index_memory, false", "index_memory, true"})
  void aFullNodeIsDrainedThoughItHasMissedASplit(String resource, boolean restarts) {
    start(4);
    var shop =
        admin(new AdminRequest.ListRanges(SHOP), AdminReply.Ranges.class).ranges().getFirst();
    int follower =
        IntStream.range(1, 4)
            .filter(i -> shop.replicas().contains(cluster.machines().get(i).name()))
            .findFirst()
            .orElseThrow();
    Machine small = shrink(follower, resource);
    charge(MORE_THAN_FIT);
    assertThat(status().full()).hasSize(1);
    admin(new AdminRequest.Split(SHOP, 4, true, 0), AdminReply.Ranges.class);
    if (restarts) {
      small.kill();
      small.start();
    }
    world.runFor(5 * SECOND);

    admin(new AdminRequest.Drain(small.name(), false), AdminReply.Done.class);
    assertThat(charge(4_500)).isEqualTo(4_500);

    assertThat(admin(new AdminRequest.ListNodes(), AdminReply.Nodes.class).nodes())
        .filteredOn(node -> node.name().equals(small.name()))
        .extracting(AdminReply.NodeInfo::state)
        .containsExactly("drained");
  }

  /** Without a leader, reports go to the directory's voter with the lowest id. */
  @Test
  void aDamagedNodeOnAFullDiskIsReportedThoughItWouldStandInForTheDirectory() {
    start();
    charge(300);
    List<Machine> byId =
        cluster.machines().stream()
            .sorted(Comparator.comparingLong(machine -> requireNonNull(machine.process()).id()))
            .toList();
    Machine full = byId.getFirst();
    full.kill();
    full.disk().rot("checkpoint", 20);
    full.disk().setCapacity(0);

    full.start();
    world.runFor(15 * SECOND);

    for (Machine asked : byId) {
      assertThat(admin(asked, new AdminRequest.ReadStatus(), AdminReply.Health.class).full())
          .containsExactly(new AdminReply.FullNode(full.name(), "disk"));
    }
  }

  private void start() {
    start(3);
  }

  private void start(int nodes) {
    var replication = new ReplicationSettings(16 << 10, 16 << 10, 4 << 20, 2);
    cluster =
        new SimulatedCluster(
            world,
            nodes,
            3,
            MILLI,
            (machine, listener) ->
                new Tuning(
                    STORAGE.withMemoryBytes(machine.indexMemoryBytes()),
                    replication,
                    Tuning.DEFAULTS.placement(),
                    UnaryOperator.identity(),
                    listener));
    cluster.machines().forEach(Machine::start);
    assertThat(world.runUntil(cluster::isReady, 20 * SECOND)).isTrue();
    caller = new SimulatedCaller(world, cluster, history);
    ask(new Request.PutLimit(SHOP, "t", LimitSpec.of("t", PeriodKind.YEAR), 1 << 30, null, 1));
  }

  private Machine shrink(int index, String resource) {
    Machine machine = cluster.machines().get(index);
    if (resource.equals("disk")) {
      machine.disk().setCapacity(DISK_BYTES);
    } else {
      machine.restartWithIndexMemory(INDEX_BYTES);
      world.runFor(5 * SECOND);
    }
    return machine;
  }

  private Machine leaveBehindTwoThirdsFull() {
    start();
    charge(MORE_THAN_FIT);
    Machine machine = cluster.machines().get(2);
    long used = requireNonNull(machine.process()).node().stats().records().memoryBytes();
    machine.restartWithIndexMemory(used * 3 / 2);
    world.runFor(5 * SECOND);
    machine.kill();
    charge(1_000);
    return machine;
  }

  /** By its attempts, since the call ends in doubt if one is under way at its deadline. */
  private void assertThatANewKeyIsRefused() {
    Request request = decide(Op.CHARGE, "new");
    ask(request);
    world.runFor(SECOND);
    assertThat(history.attemptsOf(request))
        .map(attempt -> requireNonNull(attempt.answer()).status())
        .endsWith(Status.BUSY)
        .isSubsetOf(Status.BUSY, Status.MOVING);
  }

  private void assertWithinItsRoom(Machine machine) {
    assertThat(requireNonNull(machine.process()).node().stats().records().memoryBytes())
        .isLessThanOrEqualTo(machine.indexMemoryBytes());
    assertThat(machine.disk().freeBytes()).isPositive();
  }

  /** Sends a hundred new keys a second, and returns how many were allowed. */
  private int charge(int count) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      caller.call(decide(Op.CHARGE, "k" + keys++), true, 5_000, answers::add);
      world.runFor(10 * MILLI);
    }
    assertThat(world.runUntil(() -> answers.size() == count, 20 * SECOND)).isTrue();
    return (int) answers.stream().filter(answer -> answer.status() == Status.ALLOWED).count();
  }

  private AdminReply.Health status() {
    return admin(new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }

  private <T extends AdminReply> T admin(AdminRequest request, Class<T> expected) {
    return admin(cluster.machines().getFirst(), request, expected);
  }

  private <T extends AdminReply> T admin(Machine asked, AdminRequest request, Class<T> expected) {
    List<AdminReply> replies = new ArrayList<>();
    asked.input(node -> node.admin(request, replies::add));
    assertThat(world.runUntil(() -> !replies.isEmpty(), 20 * SECOND)).isTrue();
    return expected.cast(replies.getFirst());
  }

  private Request.Decide decide(Op op, String key) {
    return decide(op, SHOP, key);
  }

  private Request.Decide decide(Op op, String workspace, String key) {
    long ttlMs = op == Op.RESERVE ? 3_600_000 : 0;
    return new Request.Decide(
        op, workspace, key, Amounts.of("t", 1), ttlMs, false, world.epochMillis());
  }

  private Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    caller.call(request, true, 5_000, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 20 * SECOND)).isTrue();
    return answers.getFirst();
  }
}
