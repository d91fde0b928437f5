package io.tallyhall.fuzz;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.wire.AnswerCodec;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import io.tallyhall.wire.RequestCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What a small cluster sends and stores while it is founded, decides, splits and grows. */
final class Traffic {
  private static final int MAX_BYTES = 2_000;
  private static final int FOUNDERS = 3;
  private static final String WORKSPACE = "acme";

  private final List<FakeMachine> machines = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final List<byte[]> whole = new ArrayList<>();

  /** Frames of one length are mostly alike, so one of each is kept. */
  private final TreeMap<Integer, byte[]> frames = new TreeMap<>();

  private Traffic() {}

  static List<byte[]> record() throws IOException {
    Traffic traffic = new Traffic();
    traffic.run();
    return Stream.concat(traffic.whole.stream(), traffic.frames.values().stream()).toList();
  }

  private void run() throws IOException {
    for (int i = 0; i < FOUNDERS; i++) {
      startNode();
    }
    runMillis(5_000);
    ask(
        new Request.PutLimit(
            WORKSPACE,
            "daily",
            new LimitSpec("tokens", PeriodKind.DAY, "Europe/Paris", 0L),
            100,
            null,
            1));
    nodes.getFirst().admin(new AdminRequest.Split(WORKSPACE, 2, true, 0), _ -> {});
    runMillis(1_000);
    decide();
    startNode();
    runMillis(15_000);
    for (AdminRequest request :
        List.of(
            new AdminRequest.ListNodes(),
            new AdminRequest.ListRanges(null),
            new AdminRequest.ReadStatus(),
            new AdminRequest.Vouch(null),
            new AdminRequest.Split(WORKSPACE, 4, true, 0))) {
      nodes.getLast().admin(request, _ -> {});
      runMillis(500);
    }
    whole.add(
        Arrays.copyOfRange(
            Hello.of("token").toFrame(), Frames.LENGTH_BYTES, Hello.of("token").toFrame().length));
    whole.add(
        "{\"workspace\":\"acme\",\"key\":\"k\",\"amounts\":{\"tokens\":5}}"
            .getBytes(StandardCharsets.UTF_8));
    for (FakeMachine machine : List.of(machines.getFirst(), machines.getLast())) {
      keepFiles(machine.disk());
    }
  }

  private void decide() {
    Amounts five = Amounts.of("tokens", 5);
    for (String key : List.of("a", "b", "c")) {
      ask(Request.Decide.reserve(WORKSPACE, key, five, 600_000));
      ask(Request.Decide.charge(WORKSPACE, key + key, five));
    }
    ask(Request.Decide.extend(WORKSPACE, "a", 700_000));
    ask(Request.Decide.commit(WORKSPACE, "b", Amounts.of("tokens", 7)));
    ask(Request.Decide.release(WORKSPACE, "c"));
    ask(Request.Decide.charge(WORKSPACE, "too much", Amounts.of("tokens", 90)));
    ask(new Request.Grant(WORKSPACE, "daily", "gift", 10));
    ask(Request.Decide.reserve(WORKSPACE, "owned", five, 600_000).ownedBy("worker"));
    ask(Request.Decide.record(WORKSPACE, "done", Amounts.of("tokens", 200)));
    ask(Request.Decide.lookup(WORKSPACE, "done"));
    ask(new Request.FindGrants(WORKSPACE, "gift"));
    ask(new Request.ReadUsage(WORKSPACE, null));
    ask(new Request.ListLimits(WORKSPACE));
    ask(new Request.ListHolds(WORKSPACE, Position.home(WORKSPACE), 10));
    ask(new Request.ReadAllotments(WORKSPACE, Position.home(WORKSPACE)));
    LimitSpec weekly = LimitSpec.of("tokens", PeriodKind.WEEK);
    ask(new Request.PutLimit(WORKSPACE, "daily", weekly, 100, null, 0).replacing().withKey("move"));
    ask(new Request.DeleteLimit(WORKSPACE, "none", null, 0).withKey("drop"));
  }

  private void startNode() throws IOException {
    String name = "node" + nodes.size();
    FakeMachine machine = new FakeMachine(nodes.size());
    machine
        .clock()
        .advanceMillis(
            machines.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(machines.getFirst().clock().nanos()));
    machines.add(machine);
    NodeSettings settings =
        new NodeSettings(
            name,
            name + ":1",
            name + ":2",
            name + ":" + (nodes.size() + 10),
            "zone",
            name,
            List.of("node0:10", "node1:11", "node2:12"),
            FOUNDERS,
            FOUNDERS,
            NodeSettings.MIN_RETENTION_MS,
            false);
    nodes.add(Node.open(settings, machine.environment(this::send).withZones(ZoneId::of)));
  }

  private void send(String address, Network.Lane lane, byte[] frame) {
    if (frame.length <= MAX_BYTES) {
      frames.putIfAbsent(frame.length, frame);
    }
    int node = Integer.parseInt(address.substring(address.indexOf(':') + 1)) - 10;
    deliveries.add(() -> nodes.get(node).receive(frame));
  }

  /** Asks every node, so that one of them leads the position. */
  private void ask(Request request) {
    whole.add(Decoders.written(out -> RequestCodec.write(request, out)));
    FrameWriter frame = new FrameWriter();
    frame.request(1, 100, request);
    frame.drainTo(
        (bytes, offset, length) ->
            whole.add(Arrays.copyOfRange(bytes, offset + Frames.LENGTH_BYTES, offset + length)));
    for (Node node : nodes) {
      long deadline = machines.getFirst().clock().nanos() + TimeUnit.SECONDS.toNanos(1);
      node.attempt(
          request,
          request.position(),
          deadline,
          answer -> whole.add(Decoders.written(out -> AnswerCodec.write(answer, out.varint(1)))));
    }
    runMillis(200);
  }

  private void runMillis(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 5) {
      for (int waiting = deliveries.size(); waiting > 0; waiting--) {
        deliveries.remove().run();
      }
      machines.forEach(machine -> machine.advanceMillis(5));
      nodes.forEach(Node::turn);
    }
  }

  private void keepFiles(Disk disk) throws IOException {
    for (String name : disk.list()) {
      try (Disk.File file = disk.open(name)) {
        byte[] start = new byte[(int) Math.min(file.size(), MAX_BYTES)];
        file.read(0, ByteBuffer.wrap(start));
        whole.add(start);
      }
    }
  }
}
