package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** The C functions that a node calls. All are linked when the first is used. */
final class Libc {
  static final Libc MMAP =
      new Libc(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  static final Libc MUNMAP =
      new Libc("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));
  static final Libc MADVISE =
      new Libc("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  static final Libc STATFS = new Libc("statfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
  static final Libc GETPRIORITY =
      new Libc("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  static final Libc SETPRIORITY =
      new Libc("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  static final Libc CLOCK_GETTIME =
      new Libc("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  /** Linked apart, since other systems lack them. */
  static final class Linux {
    private static final FunctionDescriptor AFFINITY =
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    static final Libc GET_AFFINITY = new Libc("sched_getaffinity", AFFINITY);
    static final Libc SET_AFFINITY = new Libc("sched_setaffinity", AFFINITY);

    private Linux() {}
  }

  private final MethodHandle function;

  private Libc(String symbol, FunctionDescriptor type) {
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
