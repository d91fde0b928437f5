package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.util.List;

/**
 * Tells a full disk, and a want of file descriptors, from other errors. The JDK keeps only the C
 * library's words for an error, which depend on the language and the library, so that library is
 * asked for its words for these.
 */
final class NoRoom {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = System.getProperty("os.name").equals("Linux") ? 122 : 69;
  private static final List<String> WORDS = List.of(strerror(ENOSPC), strerror(EDQUOT));
  private static final int ENFILE = 23;
  private static final int EMFILE = 24;
  private static final List<String> NO_FILE_WORDS = List.of(strerror(ENFILE), strerror(EMFILE));

  private NoRoom() {}

  /** Asking the C library opens a file, so it must be done while one is free. */
  static void load() {}

  static boolean caused(IOException failure) {
    return says(failure, WORDS);
  }

  static boolean forAnotherFileCaused(IOException failure) {
    return says(failure, NO_FILE_WORDS);
  }

  private static boolean says(IOException failure, List<String> words) {
    String reason =
        failure instanceof FileSystemException named ? named.getReason() : failure.getMessage();
    return reason != null && words.stream().anyMatch(reason::contains);
  }

  private static String strerror(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    MemorySegment text;
    try {
      text = (MemorySegment) function.invokeExact(errno);
    } catch (Throwable e) {
      throw new AssertionError("a C function cannot throw", e);
    }
    // A segment reads only the standard character sets, and a locale may have any.
    byte[] bytes = text.reinterpret(Long.MAX_VALUE).getString(0, ISO_8859_1).getBytes(ISO_8859_1);
    return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
  }
}
