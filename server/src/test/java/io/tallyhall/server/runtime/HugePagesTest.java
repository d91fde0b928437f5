package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Memory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HugePagesTest {
  private static final byte MARK = 0x5a;

  @ParameterizedTest
  @ValueSource(longs = {64, 100_032, 2 << 20, 5_000_064})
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

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(longs = {100_032, 786_496, 5_000_064})
  void closingGivesThePagesBackToTheSystem(long bytes) throws IOException {
    long address;
    try (Arena arena = Arena.ofShared()) {
      MemorySegment memory = new HugePages().allocate(arena, bytes);
      memory.fill(MARK);
      address = memory.address() + bytes / 2;
      assertThat(isMarked(address)).isTrue();
    }
    assertThat(isMarked(address)).isFalse();
  }

  @Test
  void aNodeLeavesNothingToTheCollector() {
    assertThat(new HugePages().collectedBytes()).isZero();
  }

  private static boolean isMarked(long address) throws IOException {
    ByteBuffer found = ByteBuffer.allocate(Memory.CACHE_LINE_BYTES);
    try (FileChannel own = FileChannel.open(Path.of("/proc/self/mem"))) {
      try {
        own.read(found, address);
      } catch (IOException unmapped) {
        return false;
      }
    }
    return IntStream.range(0, found.capacity()).allMatch(i -> found.get(i) == MARK);
  }
}
