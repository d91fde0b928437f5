package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux to back large tables with huge pages. With small ones, each probe of gigabytes of
 * filters also misses the TLB, and a processor walks only a few page tables at once.
 */
public final class HugePages implements Memory {
  private static final long PAGE_BYTES = 2 << 20;

  /** Below the filter of one full table of recent records, of which a busy node has a dozen. */
  private static final long LEAST_BYTES = PAGE_BYTES / 4;

  private static final int MADV_HUGEPAGE = 14;

  /** Linked on first use, which an idle node never reaches. */
  private static final class Libc {
    static final MethodHandle ALIGNED_ALLOC =
        link("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    static final MethodHandle MADVISE =
        link("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));

    private static MethodHandle link(String name, FunctionDescriptor type) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }

    static @Nullable Object call(MethodHandle function, Object... arguments) {
      try {
        return function.invokeWithArguments(arguments);
      } catch (Throwable e) {
        throw new AssertionError("a C function cannot throw", e);
      }
    }
  }

  @Override
  public MemorySegment allocate(Arena arena, long bytes) {
    if (bytes < LEAST_BYTES) {
      return PLAIN.allocate(arena, bytes);
    }
    long rounded = Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    var start = (MemorySegment) requireNonNull(Libc.call(Libc.ALIGNED_ALLOC, PAGE_BYTES, rounded));
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes outside the heap");
    }
    // Only advice: where it is refused, the pages are small.
    Libc.call(Libc.MADVISE, start, rounded, MADV_HUGEPAGE);
    MemorySegment memory = start.reinterpret(bytes, arena, freed -> Libc.call(Libc.FREE, freed));
    // A page at a time, because one long fill would hold up the collector's pauses.
    for (long at = 0; at < bytes; at += PAGE_BYTES) {
      memory.asSlice(at, Math.min(PAGE_BYTES, bytes - at)).fill((byte) 0);
    }
    return memory;
  }
}
