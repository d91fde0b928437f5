package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HugePagesTest {
  @ParameterizedTest
  @ValueSource(longs = {64, 2 << 20, 5_000_064})
  void memoryIsAlignedAndZeroEvenWhenReused(long bytes) {
    for (int round = 0; round < 3; round++) {
      try (Arena arena = Arena.ofShared()) {
        MemorySegment memory = new HugePages().allocate(arena, bytes);
        assertThat(memory.address() % Memory.CACHE_LINE_BYTES).isZero();
        assertThat(memory.mismatch(arena.allocate(bytes))).isEqualTo(-1);
        memory.fill((byte) 1);
      }
    }
  }
}
