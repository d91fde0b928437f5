package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static io.tallyhall.cli.backup.CheckedLoad.SCARCE;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Node;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups amid splits, moves, restarts and a limit that runs out. {@code -Dseeds=N} runs more. */
class BackupUnderLoadTest {
  static final Backup.Options SLOWLY = new Backup.Options(8_000_000, false, 0);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aClusterOfAnotherSizeGetsEveryKeyAndKeepsEveryLimit(long seed) throws IOException {
    MemoryAccess source = new MemoryAccess(5, seed, 0);
    SplittableRandom random = source.random;
    CheckedLoad load = new CheckedLoad(source, random.nextLong(15_000, 30_000));
    source.admin(new AdminRequest.Split(SCARCE, 4, null, 0));
    source.everyStep = () -> disturb(source, load);
    source.pause(1_000);
    MemoryDisk folder = new MemoryDisk(random.split());
    long beganMs = 0;
    Set<Integer> rangeCounts = new HashSet<>();
    // Until ranges have been split between two backups, and the limit has run out.
    while (rangeCounts.size() < 2 || !load.hasDenied()) {
      beganMs = source.millis();
      rangeCounts.add(Backup.take(source, folder, SLOWLY, random, _ -> {}).backup().ranges());
    }
    source.everyStep = () -> {};
    source.pause(1_000);

    MemoryAccess copy =
        new MemoryAccess(List.of(1, 3, 4, 6).get((int) (seed % 4)), -seed, source.millis());
    if (random.nextBoolean()) {
      copy.admin(new AdminRequest.Split(HOT, 3, null, 0));
    }
    Restore.Result result = Restore.run(copy, folder, _ -> {});
    if (random.nextBoolean()) {
      for (String name : copy.names) {
        copy.cutPower(name);
        copy.start(name);
      }
      copy.await("readiness", copy.cluster::isReady);
    }
    load.assertRestored(copy, beganMs, result.endedHolds());
  }

  private static void disturb(MemoryAccess source, CheckedLoad load) {
    load.step();
    SplittableRandom random = source.random;
    Node node = source.cluster.nodes().getFirst();
    String workspace = random.nextBoolean() ? HOT : SCARCE;
    switch (random.nextInt(600)) {
      case 0, 1 ->
          node.admin(
              new AdminRequest.Split(workspace, 2 + (int) (source.millis() / 700 % 16), null, 0),
              _ -> {});
      case 2, 3, 4 ->
          node.admin(new AdminRequest.ListRanges(workspace), reply -> moveOne(source, reply));
      case 5 -> restartOne(source);
      default -> {}
    }
  }

  private static void moveOne(MemoryAccess source, AdminReply listing) {
    if (listing instanceof AdminReply.Ranges(List<AdminReply.RangeInfo> ranges, _, _)
        && !ranges.isEmpty()) {
      AdminReply.RangeInfo range = ranges.get(source.random.nextInt(ranges.size()));
      source.names.stream()
          .filter(name -> !range.replicas().contains(name))
          .findFirst()
          .ifPresent(
              to ->
                  source
                      .cluster
                      .nodes()
                      .getFirst()
                      .admin(
                          new AdminRequest.Move(range.id(), range.replicas().getFirst(), to, 0),
                          _ -> {}));
    }
  }

  private static void restartOne(MemoryAccess source) {
    String name = source.names.get(source.random.nextInt(source.names.size()));
    if (source.cluster.isReady()) {
      source.cutPower(name);
      source.start(name);
    }
  }
}
