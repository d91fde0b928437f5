package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Node;
import io.tallyhall.node.Tuning;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.node.rehearsal.SteppedCluster;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.server.security.Webhook;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A cluster in memory, whose time passes while the command waits. Some calls get lost. */
final class MemoryAccess implements ClusterAccess {
  /** The command was killed. */
  static final class Interrupted extends RuntimeException {}

  static final long STEP_MS = 2;

  private static final int LOSS_PERCENT = 1;

  /** Ranges are split for their size, so they also split under a restore. */
  private static Tuning small(long mergeAfterMs) {
    return new Tuning(
        new StorageSettings(16 << 10, 64 << 10, 256, 256, Long.MAX_VALUE, 0),
        new ReplicationSettings(64 << 10, 64 << 10, 64 << 20, 2),
        new PlacementSettings(2, Double.MAX_VALUE, 24 << 10, 600_000, true)
            .mergingAfter(mergeAfterMs),
        UnaryOperator.identity(),
        Tuning.NO_OBSERVER);
  }

  final SteppedCluster cluster;
  final List<String> names;
  final SplittableRandom random;
  final Map<String, String> tokens = new TreeMap<>();
  final List<Webhook> webhooks = new ArrayList<>();
  Runnable everyStep = () -> {};
  BiConsumer<String, BackupRequest> onCall = (_, _) -> {};
  private final Map<String, MemoryDisk> disks = new TreeMap<>();

  MemoryAccess(int nodes, long seed, long startMs) throws IOException {
    this(nodes, seed, startMs, Zones.UTC_ONLY);
  }

  MemoryAccess(int nodes, long seed, long startMs, Zones zones) throws IOException {
    this(nodes, seed, startMs, zones, Map.of(), 0);
  }

  /** Three nodes whose ranges merge as soon as they may. */
  static MemoryAccess merging() {
    return new MemoryAccess(3, 1, 0, Zones.UTC_ONLY, Map.of(), 200);
  }

  private MemoryAccess(
      int nodes,
      long seed,
      long startMs,
      Zones zones,
      Map<String, MemoryDisk> originals,
      long mergeAfterMs) {
    random = new SplittableRandom(seed);
    names = IntStream.range(0, nodes).mapToObj(i -> "n" + i).toList();
    cluster = new SteppedCluster(names, small(mergeAfterMs), zones);
    cluster.clock().advanceMillis(startMs);
    for (String name : names) {
      MemoryDisk original = originals.get(name);
      disks.put(name, original == null ? new MemoryDisk(random.split()) : original.copy());
      start(name);
    }
    await("readiness", cluster::isReady);
  }

  MemoryAccess copyForATrial(long seed) {
    return new MemoryAccess(names.size(), seed, millis(), Zones.UTC_ONLY, disks, 0);
  }

  void start(String name) {
    try {
      cluster.start(name, disks.get(name), random.split());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  MemoryDisk diskOf(String name) {
    return disks.get(name);
  }

  void cutPower(String name) {
    cluster.kill(name);
    disks.get(name).powerCut();
  }

  void interruptAfter(int calls) {
    AtomicInteger left = new AtomicInteger(calls);
    onCall =
        (_, _) -> {
          if (left.getAndDecrement() <= 0) {
            throw new Interrupted();
          }
        };
  }

  void await(String what, BooleanSupplier done) {
    for (long deadline = millis() + 120_000; !done.getAsBoolean(); pause(STEP_MS)) {
      assertThat(millis()).as("waiting for %s", what).isLessThan(deadline);
    }
  }

  AdminReply admin(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    cluster.nodes().getFirst().admin(request, replies::add);
    await(request.toString(), () -> !replies.isEmpty());
    return replies.getFirst();
  }

  List<AdminReply.RangeInfo> ranges(String workspace) {
    return ((AdminReply.Ranges) admin(new AdminRequest.ListRanges(workspace))).ranges();
  }

  /** Moves one replica of that range of the workspace. True once it is on just those nodes. */
  boolean stepTowards(String workspace, int index, List<String> nodes) {
    AdminReply.RangeInfo range = ranges(workspace).get(index);
    var extra = range.replicas().stream().filter(node -> !nodes.contains(node)).findFirst();
    var missing = nodes.stream().filter(node -> !range.replicas().contains(node)).findFirst();
    if (extra.isPresent() && missing.isPresent()) {
      admin(new AdminRequest.Move(range.id(), extra.get(), missing.get(), 0));
    }
    return extra.isEmpty() && missing.isEmpty();
  }

  /** One attempt, at the node that a first one names as the leader. */
  void attempt(Request request, Consumer<Answer> done) {
    List<Node> nodes = cluster.nodes();
    attempt(
        nodes.get(random.nextInt(nodes.size())),
        request,
        answer -> {
          if (answer instanceof Answer.Retry(Status status, _, _, Route route)
              && status == Status.MOVING
              && route != null
              && route.leader() != null
              && cluster.isRunning(route.leader())) {
            cluster.inNextStep(() -> attemptIfRunning(route.leader(), request, done));
          } else {
            done.accept(answer);
          }
        });
  }

  /** Resends until it is decided. An attempt at a node that dies is never answered. */
  void send(Request request, Consumer<Answer> done) {
    attempt(
        request,
        answer -> {
          if (answer instanceof Answer.Retry) {
            cluster.inNextStep(() -> send(request, done));
          } else if (answer instanceof Answer.Onward onward) {
            send(((Request.Decide) request).sentOn(onward), done);
          } else {
            done.accept(answer);
          }
        });
  }

  List<Answer> ask(List<? extends Request> requests) {
    Map<Integer, Answer> answers = new TreeMap<>();
    for (int i = 0; i < requests.size(); i++) {
      int index = i;
      send(requests.get(i), answer -> answers.put(index, answer));
      await("room", () -> index - answers.size() < 500);
    }
    await("answers", () -> answers.size() == requests.size());
    return List.copyOf(answers.values());
  }

  Answer ask(Request request) {
    return ask(List.of(request)).getFirst();
  }

  @Override
  public List<String> nodes() {
    return names;
  }

  @Override
  public <R extends BackupReply> R call(String node, BackupRequest request, Class<R> type)
      throws IOException {
    onCall.accept(node, request);
    List<BackupReply> replies = new ArrayList<>();
    if (cluster.isRunning(node)) {
      Node called = cluster.node(node);
      called.backup(request, replies::add);
      await(request.toString(), () -> !replies.isEmpty() || !cluster.nodes().contains(called));
    }
    pause(STEP_MS);
    boolean mayBeLost = !(request instanceof BackupRequest.Inventory);
    if (replies.isEmpty() || (mayBeLost && random.nextInt(100) < LOSS_PERCENT)) {
      throw new Unavailable("no answer from " + node);
    } else if (replies.getFirst() instanceof BackupReply.Failed failed) {
      throw ClusterAccess.failure(node, failed.status(), failed.message());
    }
    assertThat(replies).hasSize(1);
    return type.cast(replies.getFirst());
  }

  @Override
  public void restoreToken(String name, String stored) {
    tokens.put(name, stored);
  }

  @Override
  public void restoreWebhook(Webhook webhook) {
    webhooks.add(webhook);
  }

  @Override
  public <T> void forEach(List<T> items, int atOnce, Task<T> task) throws IOException {
    for (T item : items) {
      task.run(item);
    }
  }

  @Override
  public Duration timeout() {
    return Duration.ofSeconds(30);
  }

  @Override
  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(cluster.clock().nanos());
  }

  @Override
  public void pause(long millis) {
    for (long passed = 0; passed < millis; passed += STEP_MS) {
      everyStep.run();
      cluster.step(STEP_MS);
    }
  }

  private void attemptIfRunning(String name, Request request, Consumer<Answer> done) {
    if (cluster.isRunning(name)) {
      attempt(cluster.node(name), request, done);
    }
  }

  private void attempt(Node node, Request request, Consumer<Answer> done) {
    node.attempt(request, request.position(), cluster.clock().nanos() + 2_000_000_000, done);
  }
}
