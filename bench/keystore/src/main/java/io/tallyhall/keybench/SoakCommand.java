package io.tallyhall.keybench;

import static java.util.Objects.requireNonNull;

import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "soak", description = "Run steady load through several days on a fast clock.")
final class SoakCommand implements Callable<Integer> {
  private static final int ROWS_PER_DAY = 4;

  @Mixin StoreOptions options = new StoreOptions();

  @Option(names = "--days", description = "Days to run (default: 4).")
  int days = 4;

  @Option(names = "--day-seconds", description = "Real seconds in a day (default: 60).")
  int daySeconds = 60;

  @Option(names = "--rate", description = "New keys a real second (default: 300000).")
  int rate = 300_000;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    long keysPerDay = (long) rate * daySeconds;
    try (DrivenStore store = options.open(keysPerDay)) {
      PacedLoad load = new PacedLoad(store, rate);
      for (int row = 1; row <= days * ROWS_PER_DAY; row++) {
        load.runUntil(row * keysPerDay / ROWS_PER_DAY);
        RecordStore.Stats stats = store.stats();
        out.printf(
            "hour %3d: %2d files, disk %,5d MB, memory %,4d MB; new keys %s; replays %s%n",
            row * 24 / ROWS_PER_DAY,
            stats.files(),
            stats.diskBytes() / 1_000_000,
            stats.memoryBytes() / 1_000_000,
            PacedLoad.describe(load.batchMicros),
            PacedLoad.describe(load.replayMicros));
        load.batchMicros.reset();
        load.replayMicros.reset();
      }
      store.settle();
      out.printf("wrong answers: %d%n", store.wrongAnswers);
      return store.wrongAnswers == 0 ? 0 : 1;
    }
  }
}
