package io.tallyhall.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineShareTest {
  private static final long GB = 1L << 30;

  @Test
  void lanesFollowTheNodesShareOfTheCoresAndItsHeap() {
    assertThat(new MachineShare(4, 1, 8 * GB).lanes()).isOne();
    assertThat(new MachineShare(12, 1, 8 * GB).lanes()).isEqualTo(4);
    assertThat(new MachineShare(32, 3, 8 * GB).lanes()).isEqualTo(3);
    assertThat(new MachineShare(32, 8, 8 * GB).lanes()).isOne();
    assertThat(new MachineShare(32, 1, GB / 4).lanes()).isOne();
    assertThat(new MachineShare(256, 1, 64 * GB).lanes()).isEqualTo(16);
  }

  @Test
  void aSecondIoThreadGivesFourCoresNoMoreRoom() {
    assertThat(new MachineShare(1, 1, GB).carried(1)).isOne();
    assertThat(new MachineShare(4, 1, 8 * GB).carried(2)).isOne();
    assertThat(new MachineShare(32, 8, 8 * GB).carried(4)).isEqualTo(4);
  }
}
