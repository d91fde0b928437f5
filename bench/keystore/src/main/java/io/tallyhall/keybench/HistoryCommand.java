package io.tallyhall.keybench;

import io.tallyhall.api.Position;
import io.tallyhall.storage.records.SortedChunks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Writes each window once and in order, which takes seconds for a hundred million keys. */
@Command(
    name = "history",
    description = "Add made-up charges to a stopped test node, of which `traffic` can resend some.")
final class HistoryCommand implements Callable<Integer> {
  private static final long WINDOW_MS = TimeUnit.HOURS.toMillis(3);

  @Parameters(index = "0", paramLabel = "DATA", description = "The node's data folder.")
  Path data = Path.of("");

  @Parameters(index = "1", paramLabel = "HISTORY", description = History.SYNTAX)
  String described = "";

  @Override
  public Integer call() throws IOException {
    History history = History.parse(described);
    if (!Files.isRegularFile(data.resolve("records"))) {
      throw new IOException(data + " has no record store");
    }
    DrivenStore store = new DrivenStore(data, new Keys(history.endMs(), 1, 1), false);
    store.importRuns(chunks -> write(history, chunks));
    store.closeAndKeepFiles();
    return 0;
  }

  private static void write(History history, SortedChunks chunks) {
    for (long next = 0; next < history.count(); ) {
      long first = next;
      long window = history.timeMs(first) / WINDOW_MS;
      TreeMap<Position, Long> real = new TreeMap<>();
      for (;
          next < history.count() && history.timeMs(next) / WINDOW_MS == window;
          next += History.REAL_EVERY) {
        real.put(Position.of(history.workspace(next), History.key(next)), history.timeMs(next));
      }
      writeWindow(real, next - first - real.size(), history.workspaceHashes(), chunks);
    }
  }

  /** Each filler has a random position within its own even step, so none needs sorting. */
  private static void writeWindow(
      NavigableMap<Position, Long> real, long fillers, long[] workspaces, SortedChunks chunks) {
    long firstMs = Collections.min(real.values());
    long spanMs = Collections.max(real.values()) - firstMs + 1;
    long each = Math.max(2, fillers / workspaces.length);
    long step = Long.divideUnsigned(-1, each);
    byte[] payload = History.payload();
    SplittableRandom random = new SplittableRandom(firstMs);
    chunks.beginRun(firstMs, each * workspaces.length + real.size());
    Map.Entry<Position, Long> due = real.pollFirstEntry();
    for (long workspace : workspaces) {
      for (long i = 0; i < each; i++) {
        long high = i * step + Math.unsignedMultiplyHigh(random.nextLong(), step);
        Position filler = new Position(workspace, high, random.nextLong());
        for (; due != null && due.getKey().compareTo(filler) < 0; due = real.pollFirstEntry()) {
          chunks.add(due.getKey(), due.getValue(), payload);
        }
        chunks.add(filler, firstMs + Math.unsignedMultiplyHigh(filler.keyLow(), spanMs), payload);
      }
    }
    for (; due != null; due = real.pollFirstEntry()) {
      chunks.add(due.getKey(), due.getValue(), payload);
    }
  }
}
