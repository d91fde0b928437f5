package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexMemoryTest {
  /** A day's 2.6 billion keys stay for up to 28 hours, and a merge copies three hours of them. */
  @Test
  void sixteenGigabytesHoldADayAtThirtyThousandKeysASecond() {
    long machine = 16_000_000_000L;
    double needed = 2.6e9 * (28 + 3) / 24 * 2.23;
    assertThat((double) IndexMemory.defaultBytes(machine, machine / 4)).isGreaterThan(needed);
  }

  @ParameterizedTest
  @CsvSource({"16384, 4096, 8192", "16384, 8192, 5632", "16384, 14000, 4096", "1024, 256, 256"})
  void aLargeHeapOrASmallMachineLeavesLess(long machineMb, long heapMb, long indexMb) {
    assertThat(IndexMemory.defaultBytes(machineMb << 20, heapMb << 20)).isEqualTo(indexMb << 20);
  }
}
