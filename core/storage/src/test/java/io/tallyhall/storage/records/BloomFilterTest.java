package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BloomFilterTest implements Memory {
  private final List<Arena> arenas = new ArrayList<>();

  @Override
  public MemorySegment allocate(Arena arena, long bytes) {
    arenas.add(arena);
    return PLAIN.allocate(arena, bytes);
  }

  @Override
  public long collectedBytes() {
    return 0;
  }

  @Test
  void theSmallestFilterIsFreedWithoutTheCollector() {
    BloomFilter.forRecords(this, 1).free();
    assertThat(arenas).map(arena -> arena.scope().isAlive()).containsExactly(false);
  }
}
