package io.tallyhall.node;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.rehearsal.SteppedCluster;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Whole nodes on one thread, with disks in memory and one workspace that is charged 1 a key. */
final class MemoryCluster {
  static final String WORKSPACE = "quillbyte";
  private static final long STEP_MS = 10;
  private static final long TIMEOUT_MS = 60_000;
  private static final Tuning SMALL =
      new Tuning(
          StorageSettings.TINY,
          new ReplicationSettings(16 << 10, 1 << 10, 64 << 20, 2),
          new PlacementSettings(1, Double.MAX_VALUE, Long.MAX_VALUE, 10 * TIMEOUT_MS, false),
          UnaryOperator.identity(),
          Tuning.NO_OBSERVER);

  final List<String> names;
  private final SplittableRandom random;
  private final SteppedCluster cluster;
  private final Map<String, MemoryDisk> disks = new TreeMap<>();

  /** Nothing runs yet. */
  MemoryCluster(List<String> names, long seed, long startMs) {
    this.names = names;
    random = new SplittableRandom(seed);
    cluster = new SteppedCluster(names, SMALL, Zones.UTC_ONLY);
    cluster.clock().advanceMillis(startMs);
  }

  static MemoryCluster found(List<String> names, long seed) throws IOException {
    MemoryCluster cluster = new MemoryCluster(names, seed, seed);
    for (String name : names) {
      cluster.start(name, new MemoryDisk(cluster.random.split()));
    }
    cluster.awaitReady();
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.LIFETIME);
    cluster.ask(List.of(new Request.PutLimit(WORKSPACE, "tokens", spec, 1_000_000, null, 1)));
    return cluster;
  }

  void start(String name, MemoryDisk disk) throws IOException {
    cluster.start(name, disk, random.split());
    disks.put(name, disk);
  }

  Node node(String name) {
    return cluster.node(name);
  }

  MemoryDisk disk(String name) {
    return requireNonNull(disks.get(name));
  }

  MemoryDisk kill(String name) {
    MemoryDisk disk = disk(name);
    cluster.kill(name);
    disk.kill();
    return disk;
  }

  /** Returns the trial, which runs on copies of all the disks. */
  MemoryCluster restartBesideATrial() throws IOException {
    MemoryCluster trial = new MemoryCluster(names, 2, 10_000);
    for (String name : names) {
      MemoryDisk disk = kill(name);
      trial.start(name, disk.copy());
      start(name, disk);
    }
    return trial;
  }

  void jumpEveryClock(long millis) {
    cluster.clock().jumpWallMillis(millis);
  }

  boolean anyKnowsTheTime() {
    return cluster.nodes().stream().anyMatch(node -> node.stats().clockKnown());
  }

  void awaitReady() {
    await("readiness", cluster::isReady);
  }

  /** Charges those keys all at once, and returns the decisions. */
  List<Answer.Allowed> charge(int first, int end) {
    return ask(
            IntStream.range(first, end)
                .mapToObj(
                    key -> Request.Decide.charge(WORKSPACE, "k" + key, Amounts.of("tokens", 1)))
                .toList())
        .stream()
        .map(Answer.Allowed.class::cast)
        .toList();
  }

  long used() {
    var usage = (Answer.Usage) ask(List.of(new Request.ReadUsage(WORKSPACE, null))).getFirst();
    return usage.limits().getFirst().used();
  }

  /** Makes that node the one that decides. */
  void lead(String name) {
    long until = cluster.clock().nanos() + TIMEOUT_MS * 1_000_000;
    while (cluster.clock().nanos() < until) {
      if (admin(name, new AdminRequest.ListRanges(WORKSPACE)) instanceof AdminReply.Ranges listed) {
        AdminReply.RangeInfo range = listed.ranges().getFirst();
        if (name.equals(range.leader())) {
          return;
        } else if (range.leader() != null) {
          admin(name, new AdminRequest.Move(range.id(), range.leader(), name, 0, true));
        }
      }
      run(STEP_MS);
    }
    throw new AssertionError(name + " never came to lead");
  }

  void run(long millis) {
    for (long passed = 0; passed < millis; passed += STEP_MS) {
      cluster.step(STEP_MS);
    }
  }

  void await(String what, BooleanSupplier done) {
    for (long waited = 0; !done.getAsBoolean(); waited += STEP_MS) {
      if (waited > TIMEOUT_MS) {
        throw new AssertionError("waited in vain for " + what);
      }
      run(STEP_MS);
    }
  }

  /** Sends each request to one node after the other, until it is decided. */
  private List<Answer> ask(List<? extends Request> requests) {
    return ask(requests, _ -> false);
  }

  /** The same, but a refusal that is {@code lasting} is taken for the answer. */
  List<Answer> ask(List<? extends Request> requests, Predicate<Answer.Retry> lasting) {
    TreeMap<Integer, Answer> answers = new TreeMap<>();
    Queue<Integer> unsent = new ArrayDeque<>(IntStream.range(0, requests.size()).boxed().toList());
    await(
        "answers",
        () -> {
          List<Node> nodes = cluster.nodes();
          for (int left = unsent.size(); left > 0; left--) {
            int index = unsent.remove();
            Request request = requests.get(index);
            Consumer<Answer> note =
                answer -> {
                  if (answer instanceof Answer.Retry retry && !lasting.test(retry)) {
                    unsent.add(index);
                  } else {
                    answers.put(index, answer);
                  }
                };
            Node node = nodes.get(random.nextInt(nodes.size()));
            node.attempt(
                request, request.position(), cluster.clock().nanos() + 2_000_000_000, note);
          }
          return answers.size() == requests.size();
        });
    return List.copyOf(answers.values());
  }

  AdminReply admin(String name, AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    cluster.node(name).admin(request, replies::add);
    await("a reply to " + request, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
