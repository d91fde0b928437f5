package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DiskCoreTest {
  private static final int NONE = -1;

  private final DiskCore disk = new DiskCore();

  @Test
  void aCoreIsBusyWhileItServesManyAndMostOfTheDisksInterrupts() {
    assertThat(after(5, 9, 4_294_960_000L)).as("since the boot").isEqualTo(NONE);
    assertThat(after(5, 9, 4_294_962_000L)).as("too few to begin").isEqualTo(NONE);
    assertThat(after(5, 9, 4_294_967_000L)).isEqualTo(2);
    assertThat(after(5, 9, 1_700)).as("enough to go on, as the count wraps").isEqualTo(2);
    assertThat(after(5, 9, 2_000)).isEqualTo(NONE);
    assertThat(after(9_000, 9_000, 12_000)).as("a queue for each core").isEqualTo(NONE);
  }

  @Test
  void onlyThreadsThatCallersWaitForLeaveTheCoreAndTheyComeBack() throws Exception {
    BitSet all = OwnThread.first().cores();
    assumeTrue(all.cardinality() > 1);
    int busy = all.nextSetBit(0);
    BitSet others = (BitSet) all.clone();
    others.clear(busy);
    try (ExecutorService decision = named("decision");
        ExecutorService merge = named("merge-0");
        ExecutorService log = named("log-0")) {
      OwnThread deciding = started(decision);
      OwnThread merging = started(merge);
      disk.avoid(busy);
      assertThat(deciding.cores()).isEqualTo(others);
      assertThat(merging.cores()).isEqualTo(all);

      OwnThread latecomer = started(log);
      disk.avoid(busy);
      assertThat(latecomer.cores()).isEqualTo(others);

      disk.avoid(NONE);
      assertThat(deciding.cores()).isEqualTo(all);
      assertThat(latecomer.cores()).isEqualTo(all);
    } finally {
      disk.avoid(NONE);
    }
  }

  @Test
  void anOperatorsChoiceOfCoresStands() throws Exception {
    BitSet chosen = new BitSet();
    chosen.set(OwnThread.first().cores().nextSetBit(0));
    try (ExecutorService decision = named("decision")) {
      OwnThread deciding = started(decision);
      deciding.keepTo(chosen);
      disk.avoid(chosen.nextSetBit(0));
      disk.avoid(NONE);
      assertThat(deciding.cores()).isEqualTo(chosen);
    }
  }

  private int after(long first, long second, long third) {
    return disk.busyCoreBy(
        """
                     CPU0       CPU1       CPU2
        NET_RX:  99999999          0          0
         BLOCK: %10d %10d %10d
        """
            .formatted(first, second, third));
  }

  private static ExecutorService named(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static OwnThread started(ExecutorService thread) throws Exception {
    return OwnThread.at(
        thread.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self"))).get());
  }
}
