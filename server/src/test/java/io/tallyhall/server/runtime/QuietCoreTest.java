package io.tallyhall.server.runtime;

import static io.tallyhall.server.runtime.QuietCore.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class QuietCoreTest {
  /** Core 1 is offline, and core 4 is not this process's. */
  private final QuietCore quiet = new QuietCore(BitSet.valueOf(new long[] {0b1101}));

  private final long[] interrupts = {7, 4_294_960_000L, 9};
  private long ticks;
  private long ownTicks;

  @Test
  void itIsTakenWhileTheOthersServeManyInterrupts() {
    assertThat(after(90, 0, 0, 0)).as("since the boot").isEqualTo(NONE);
    assertThat(after(90, 500, 1_000, 0)).as("too few to begin").isEqualTo(NONE);
    assertThat(after(90, 3_000, 3_000, 3_000)).as("a queue for each core").isEqualTo(NONE);
    assertThat(after(90, 3_000, 6_000, 10)).as("as a count wraps").isEqualTo(3);
    assertThat(after(90, 0, 1_500, 10)).as("enough to go on, and no reason to move").isEqualTo(3);
    assertThat(after(90, 0, 500, 0)).isEqualTo(NONE);
  }

  @Test
  void itIsGivenUpBeforeAnotherIsTaken() {
    after(90, 0, 0, 0);
    assertThat(after(90, 0, 5_000, 5_000)).isZero();
    assertThat(after(90, 5_000, 0, 5_000)).isEqualTo(NONE);
    assertThat(after(90, 5_000, 0, 5_000)).isEqualTo(2);
  }

  @Test
  void aProcessThatSharesTheCoresTakesNone() {
    after(90, 0, 0, 0);
    assertThat(after(60, 5_000, 5_000, 0)).isEqualTo(NONE);
    assertThat(after(70, 5_000, 5_000, 0)).isEqualTo(3);
    assertThat(after(60, 5_000, 5_000, 0)).isEqualTo(3);
    assertThat(after(50, 5_000, 5_000, 0)).as("another could have as much").isEqualTo(NONE);
  }

  private int after(int ownPercent, long... added) {
    for (int at = 0; at < added.length; at++) {
      interrupts[at] = (interrupts[at] + added[at]) % (1L << Integer.SIZE);
    }
    ticks += 50;
    ownTicks += ownPercent;
    return quiet.by(
        """
                   CPU0       CPU2       CPU3       CPU4
         36: %10d          0          0          0  PCI-MSIX 1-edge  virtio1-req.0
         38:          0 %10d %10d          0  PCI-MSIX 1-edge  virtio2-input.0
        LOC: %4$10d %4$10d %4$10d %4$10d  Local timer interrupts
        ERR:          0
        """
            .formatted(interrupts[0], interrupts[1], interrupts[2], 1_000 * ticks),
        """
        cpu  %2$d 0 0 0
        cpu0 %1$d 0 %2$d 0
        cpu2 0 %1$d 0 0
        cpu3 0 0 0 %2$d
        cpu4 %2$d 0 0 0
        intr 5
        """
            .formatted(ticks, 9 * ticks),
        "77 (a b) c) S 1 77 77 0 -1 4194560 500 0 0 0 %d 31 0 0 20 0".formatted(ownTicks));
  }
}
