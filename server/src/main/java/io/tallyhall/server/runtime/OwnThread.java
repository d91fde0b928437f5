package io.tallyhall.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A thread of this process as Linux knows it, which may be one of the JVM's. Where a change is
 * refused, the thread stays as it is.
 */
record OwnThread(int id) {
  static final Path FOLDER = Path.of("/proc/self/task");

  /** Whichever thread uses it, except in {@link #isNamed}. */
  static final OwnThread CALLING = new OwnThread(0);

  private static final int PRIO_PROCESS = 0;

  /** Enough for the 8,192 cores that Linux can be built for. */
  private static final int MASK_WORDS = 128;

  static OwnThread first() {
    return new OwnThread((int) ProcessHandle.current().pid());
  }

  static OwnThread at(Path folder) {
    return new OwnThread(Integer.parseInt(folder.getFileName().toString()));
  }

  /** Empty while the process is out of files. */
  static Set<OwnThread> all() {
    try (Stream<Path> folders = Files.list(FOLDER)) {
      return folders.map(OwnThread::at).collect(Collectors.toSet());
    } catch (IOException | UncheckedIOException outOfFiles) {
      return Set.of();
    }
  }

  boolean isNamed(Pattern beginnings) {
    try {
      return beginnings.matcher(Files.readString(FOLDER.resolve(id + "/comm"))).lookingAt();
    } catch (IOException ended) {
      return false;
    }
  }

  int niceness() {
    return (int) requireNonNull(Libc.GETPRIORITY.call(PRIO_PROCESS, id));
  }

  void setNiceness(int niceness) {
    Libc.SETPRIORITY.call(PRIO_PROCESS, id, niceness);
  }

  /** Those that it may run on; none if it has ended. */
  BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
      Libc.Linux.GET_AFFINITY.call(id, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  void keepTo(BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      Libc.Linux.SET_AFFINITY.call(id, mask.byteSize(), mask);
    }
  }
}
