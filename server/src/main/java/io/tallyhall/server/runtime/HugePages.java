package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Asks Linux to back large tables with huge pages. With small ones, each probe of gigabytes of
 * filters also misses the TLB, and a processor walks only a few page tables at once.
 */
public final class HugePages implements Memory {
  private static final long PAGE_BYTES = 2 << 20;

  /** Below the filter of one full table of recent records, of which a busy node has a dozen. */
  private static final long LEAST_BYTES = PAGE_BYTES / 4;

  private static final int MADV_HUGEPAGE = 14;

  @Override
  public MemorySegment allocate(Arena arena, long bytes) {
    if (bytes < LEAST_BYTES) {
      return PLAIN.allocate(arena, bytes);
    }
    long rounded = Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    var start = (MemorySegment) requireNonNull(Libc.ALIGNED_ALLOC.call(PAGE_BYTES, rounded));
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes outside the heap");
    }
    // Only advice: where it is refused, the pages are small.
    Libc.MADVISE.call(start, rounded, MADV_HUGEPAGE);
    MemorySegment memory = start.reinterpret(bytes, arena, freed -> Libc.FREE.call(freed));
    // A page at a time, because one long fill would hold up the collector's pauses.
    for (long at = 0; at < bytes; at += PAGE_BYTES) {
      memory.asSlice(at, Math.min(PAGE_BYTES, bytes - at)).fill((byte) 0);
    }
    return memory;
  }
}
