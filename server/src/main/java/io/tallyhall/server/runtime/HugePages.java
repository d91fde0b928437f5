package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Asks Linux to back large tables with huge pages. With small ones, each probe of gigabytes of
 * filters also misses the TLB, and a processor walks only a few page tables at once.
 *
 * <p>Each table is a mapping of its own, since the C library keeps much of what is freed.
 */
public final class HugePages implements Memory {
  private static final long PAGE_BYTES = 2 << 20;

  /** Below the filter of one full table of recent records, of which a busy node has a dozen. */
  private static final long LEAST_HUGE_BYTES = PAGE_BYTES / 4;

  private static final long LEAST_MAPPED_BYTES = 64 << 10;
  private static final int READ_AND_WRITE = 3;
  private static final int PRIVATE_AND_ANONYMOUS =
      System.getProperty("os.name").equals("Linux") ? 0x22 : 0x1002;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;

  private final boolean roundsUp;

  public HugePages() {
    this(true);
  }

  private HugePages(boolean roundsUp) {
    this.roundsUp = roundsUp;
  }

  /** The end of such a table is in small pages. */
  @Override
  public Memory unrounded() {
    return new HugePages(false);
  }

  @Override
  public MemorySegment allocate(Arena arena, long bytes) {
    if (bytes < LEAST_MAPPED_BYTES) {
      return PLAIN.allocate(arena, bytes);
    } else if (bytes < LEAST_HUGE_BYTES) {
      return map(arena, bytes);
    }
    long rounded = Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    // The page that allows for alignment is never touched, so it takes no memory.
    MemorySegment mapping = map(arena, rounded + PAGE_BYTES);
    MemorySegment aligned = mapping.asSlice(Math.floorMod(-mapping.address(), PAGE_BYTES), bytes);
    // Only advice: where it is refused, the pages are small.
    Libc.MADVISE.call(aligned, roundsUp ? rounded : bytes, MADV_HUGEPAGE);
    return aligned;
  }

  /** None: the collector does not see their size, and may not come for days. */
  @Override
  public long collectedBytes() {
    return 0;
  }

  private static MemorySegment map(Arena arena, long bytes) {
    Object mapped =
        Libc.MMAP.call(MemorySegment.NULL, bytes, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
    var start = (MemorySegment) requireNonNull(mapped);
    if (start.address() == MAP_FAILED) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes outside the heap");
    }
    return start.reinterpret(bytes, arena, freed -> Libc.MUNMAP.call(freed, bytes));
  }
}
