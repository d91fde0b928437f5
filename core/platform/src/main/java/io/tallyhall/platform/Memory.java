package io.tallyhall.platform;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory outside the heap, for large tables that are read at random. Any thread may call it. */
public interface Memory {
  int CACHE_LINE_BYTES = 64;

  Memory PLAIN = (arena, bytes) -> arena.allocate(bytes, CACHE_LINE_BYTES);

  /** Zeroed, aligned to a cache line, and freed with the arena. */
  MemorySegment allocate(Arena arena, long bytes);

  /** For tables of which there are thousands, so that none may be rounded up to gain speed. */
  default Memory unrounded() {
    return this;
  }

  /**
   * Tables up to this size may be left to the collector. That suits a simulation, which makes
   * thousands a second, and whose crashed nodes free nothing.
   */
  default long collectedBytes() {
    return 16 << 10;
  }
}
