package io.tallyhall.server.metrics;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * How long each kind of thread has run, and has waited for a core, as Linux counts it. A thread is
 * full when the two add up to all its time. Other systems report no threads.
 */
final class ThreadTimes {
  static final Path OWN_THREADS = Path.of("/proc/self/task");
  private static final int MOST_LINE_BYTES = 128;
  private static final Pattern NUMBERING = Pattern.compile("[-# \\d]+$");

  record Nanos(long running, long waiting) {
    static final Nanos NONE = new Nanos(0, 0);

    Nanos plus(Nanos other) {
      return new Nanos(running + other.running, waiting + other.waiting);
    }

    /** A new thread may have the id of one that ended. */
    Nanos since(Nanos earlier) {
      return running < earlier.running || waiting < earlier.waiting
          ? this
          : new Nanos(running - earlier.running, waiting - earlier.waiting);
    }
  }

  private final Path threads;
  private final SortedMap<String, Nanos> byKind = new TreeMap<>();
  private Map<Path, Nanos> lastRead = Map.of();

  ThreadTimes(Path threads) {
    this.threads = threads;
  }

  /** The totals never fall. They lack what a thread did between the last reading and its end. */
  SortedMap<String, Nanos> read() {
    Map<Path, Nanos> now = new HashMap<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
      all.forEach(thread -> add(thread, now));
    } catch (IOException notLinux) {
      return byKind;
    }
    lastRead = now;
    return byKind;
  }

  private void add(Path thread, Map<Path, Nanos> now) {
    try {
      String name = readLine(thread.resolve("comm")).strip();
      String[] fields = readLine(thread.resolve("schedstat")).split(" ", -1);
      Nanos total = new Nanos(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
      now.put(thread, total);
      byKind.merge(
          NUMBERING.matcher(name).replaceFirst(""),
          total.since(lastRead.getOrDefault(thread, Nanos.NONE)),
          Nanos::plus);
    } catch (IOException ended) {
      // Its earlier time stays in the totals.
    }
  }

  /** These files report no size, for which {@link Files#readString} would take 8 KiB each. */
  private static String readLine(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(MOST_LINE_BYTES), StandardCharsets.UTF_8);
    }
  }
}
