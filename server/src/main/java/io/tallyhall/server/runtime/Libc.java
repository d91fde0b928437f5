package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** The C functions that a node calls. All are linked when the first is used. */
enum Libc {
  MMAP(
      "mmap",
      FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG)),
  MUNMAP("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG)),
  MADVISE("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT)),
  STATFS("statfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS)),
  GETPRIORITY("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
  SETPRIORITY("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  @SuppressWarnings("ImmutableEnumChecker") // It is immutable, but not marked so.
  private final MethodHandle function;

  Libc(String symbol, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    MethodHandle typed = linker.downcallHandle(linker.defaultLookup().findOrThrow(symbol), type);
    // Adapted once, because invokeWithArguments would make a class for every call.
    function =
        typed
            .asType(typed.type().generic())
            .asSpreader(Object[].class, typed.type().parameterCount());
  }

  @Nullable Object call(Object... arguments) {
    try {
      return (Object) function.invokeExact(arguments);
    } catch (Throwable e) {
      throw new AssertionError("a C function cannot throw", e);
    }
  }
}
