package io.tallyhall.fuzz;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Node;
import io.tallyhall.node.Tuning;
import io.tallyhall.node.rehearsal.SteppedCluster;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.inmemory.HeapDisk;
import io.tallyhall.wire.AnswerCodec;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import io.tallyhall.wire.RequestCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What a small cluster sends and stores while it is founded, decides, splits and grows. */
final class SampleTraffic {
  private static final int MAX_BYTES = 2_000;
  private static final List<String> FOUNDERS = List.of("ash", "birch", "cedar");
  private static final String WORKSPACE = "acme";

  private final SteppedCluster cluster = new SteppedCluster(FOUNDERS, Tuning.DEFAULTS, ZoneId::of);
  private final List<Disk> disks = new ArrayList<>();
  private final List<byte[]> whole = new ArrayList<>();

  /** Frames of one length are mostly alike, so one of each is kept. */
  private final TreeMap<Integer, byte[]> frames = new TreeMap<>();

  private SampleTraffic() {}

  static List<byte[]> record() throws IOException {
    SampleTraffic traffic = new SampleTraffic();
    traffic.run();
    return Stream.concat(traffic.whole.stream(), traffic.frames.values().stream()).toList();
  }

  private void run() throws IOException {
    cluster.onFrame(this::keepFrame);
    for (String name : FOUNDERS) {
      startNode(name);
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
    cluster.nodes().getFirst().admin(new AdminRequest.Split(WORKSPACE, 2, true, 0), _ -> {});
    runMillis(1_000);
    decide();
    startNode("elm");
    runMillis(15_000);
    for (AdminRequest request :
        List.of(
            new AdminRequest.ListNodes(),
            new AdminRequest.ListRanges(null),
            new AdminRequest.ReadStatus(),
            new AdminRequest.Vouch(null),
            new AdminRequest.Split(WORKSPACE, 4, true, 0))) {
      cluster.nodes().getLast().admin(request, _ -> {});
      runMillis(500);
    }
    whole.add(
        Arrays.copyOfRange(
            Hello.of("token").toFrame(), Frames.LENGTH_BYTES, Hello.of("token").toFrame().length));
    whole.add(
        "{\"workspace\":\"acme\",\"key\":\"k\",\"amounts\":{\"tokens\":5}}"
            .getBytes(StandardCharsets.UTF_8));
    keepFiles(disks.getFirst());
    keepFiles(disks.getLast());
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

  private void startNode(String name) throws IOException {
    disks.add(new HeapDisk());
    cluster.start(name, disks.getLast(), new SplittableRandom(disks.size()));
  }

  private void keepFrame(byte[] frame) {
    if (frame.length <= MAX_BYTES) {
      frames.putIfAbsent(frame.length, frame);
    }
  }

  /** Asks every node, so that one of them leads the position. */
  private void ask(Request request) {
    whole.add(Decoders.written(out -> RequestCodec.write(request, out)));
    FrameWriter frame = new FrameWriter();
    frame.request(1, 100, request);
    frame.drainTo(
        (bytes, offset, length) ->
            whole.add(Arrays.copyOfRange(bytes, offset + Frames.LENGTH_BYTES, offset + length)));
    for (Node node : cluster.nodes()) {
      long deadline = cluster.clock().nanos() + TimeUnit.SECONDS.toNanos(1);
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
      cluster.step(5);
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
