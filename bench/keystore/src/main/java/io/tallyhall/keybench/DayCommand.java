package io.tallyhall.keybench;

import static java.util.Objects.requireNonNull;

import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "day",
    description = "Fill one store with a day of keys; compare it with an empty one; restart it.")
final class DayCommand implements Callable<Integer> {

  private static final int REPLAY_KEYS_PER_SECOND = 30_000;
  private static final int REPEATS = 3;

  @Mixin StoreOptions options = new StoreOptions();

  @Option(
      names = "--keys",
      description = "Keys in the day, at 28 bytes of disk each (default: 100000000).")
  long keysPerDay = 100_000_000;

  @Spec @Nullable CommandSpec spec;

  /** Nanoseconds of CPU a key. */
  private record Cost(double decisionThread, double process) {}

  @Override
  public Integer call() throws IOException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    try (DrivenStore store = options.open(keysPerDay)) {
      Cost fill = measure(store, store::putNext, keysPerDay + keysPerDay / 100);
      out.printf(
          "filling, put only: %.0f ns a key on the decision thread, %.0f in all%n",
          fill.decisionThread(), fill.process());
      RecordStore.Stats full = store.stats();
      out.printf(
          "%,d records in %d files: %.2f bytes of disk and %.2f of memory each%n",
          full.records(),
          full.files(),
          (double) full.diskBytes() / full.records(),
          (double) full.memoryBytes() / full.records());
      out.printf("restart: %.2f s%n", store.restart());
      long wrongAnswers = compareWithEmpty(store, out);
      PacedLoad load = new PacedLoad(store, REPLAY_KEYS_PER_SECOND);
      load.runUntil(store.next + keysPerDay / 2_000);
      store.settle();
      out.printf(
          "%,d replays of old keys: %s%n",
          load.replayMicros.getTotalCount(), PacedLoad.describe(load.replayMicros));
      wrongAnswers += store.wrongAnswers;
      out.printf("wrong answers: %d%n", wrongAnswers);
      return wrongAnswers == 0 ? 0 : 1;
    }
  }

  /** Times the two in turn, after a round that warms the compiler. Returns wrong answers. */
  private long compareWithEmpty(DrivenStore full, PrintWriter out) throws IOException {
    long count = keysPerDay / 100;
    long wrongAnswers = 0;
    for (int round = 0; round <= REPEATS; round++) {
      Cost inEmpty;
      try (DrivenStore empty = options.open(keysPerDay)) {
        inEmpty = measure(empty, empty::decideNext, count);
        wrongAnswers += empty.wrongAnswers;
      }
      long reads = full.stats().reads();
      Cost inFull = measure(full, full::decideNext, count);
      if (round > 0) {
        out.printf(
            "new key, find and put, ns on the decision thread / in all: empty %.0f / %.0f, full %.0f / %.0f (%.2f times; %.2f%% read the disk)%n",
            inEmpty.decisionThread(),
            inEmpty.process(),
            inFull.decisionThread(),
            inFull.process(),
            inFull.process() / inEmpty.process(),
            100.0 * (double) (full.stats().reads() - reads) / count);
      }
    }
    return wrongAnswers;
  }

  /** Includes sealing and every merge that the keys cause. */
  private static Cost measure(DrivenStore store, Runnable oneKey, long count) throws IOException {
    long thread = threadNanos();
    long process = processNanos();
    store.repeat(oneKey, count);
    return new Cost(
        (double) (threadNanos() - thread) / count, (double) (processNanos() - process) / count);
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
