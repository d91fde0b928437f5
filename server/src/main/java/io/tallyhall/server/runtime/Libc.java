package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The C functions that a node calls. Each is linked on first use. */
enum Libc {
  ALIGNED_ALLOC("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG)),
  FREE("free", FunctionDescriptor.ofVoid(ADDRESS)),
  MADVISE("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT)),
  GETPRIORITY("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
  SETPRIORITY("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private static final Map<Libc, MethodHandle> LINKED = new ConcurrentHashMap<>();

  private final String symbol;

  @SuppressWarnings("ImmutableEnumChecker") // It is immutable, but not marked so.
  private final FunctionDescriptor type;

  Libc(String symbol, FunctionDescriptor type) {
    this.symbol = symbol;
    this.type = type;
  }

  @Nullable Object call(Object... arguments) {
    MethodHandle function = LINKED.computeIfAbsent(this, Libc::link);
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new AssertionError("a C function cannot throw", e);
    }
  }

  private MethodHandle link() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(symbol), type);
  }
}
