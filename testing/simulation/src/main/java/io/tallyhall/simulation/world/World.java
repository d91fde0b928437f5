package io.tallyhall.simulation.world;

import io.tallyhall.platform.fake.EventQueue;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run's time, events and randomness, with the counts and the digest of what has happened. */
public final class World {
  public static final long MICRO = 1_000;
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private final EventQueue events = new EventQueue();
  private final Map<String, Long> paths = new TreeMap<>();

  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final long maxEvents;
  private long skipped;
  private long everyClockAheadMs;
  private long lastStamp;
  private long digest;
  private final long startEpochNanos;

  /**
   * @param maxEvents a run that needs more than this is taken to be spinning
   * @param trace takes a line for each thing that happens
   */
  public World(long seed, long startEpochMs, long maxEvents, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.startEpochNanos = startEpochMs * MILLI;
    this.maxEvents = maxEvents;
    this.trace = trace;
  }

  /**
   * Runs another world, which begins at a time of its own while this one stands still. Its digest
   * and the paths that are {@code reported} count here.
   */
  public void branch(long startEpochMs, Predicate<String> reported, Consumer<World> run) {
    World other = new World(random.nextLong(), startEpochMs, maxEvents, trace);
    try {
      run.accept(other);
    } finally {
      digest = digest * 31 + other.digest;
      other.paths.forEach((path, times) -> reached(path, reported.test(path) ? times : 0));
    }
  }

  /** An independent generator, so that one part's draws do not shift another's. */
  public SeededRandom newRandom() {
    return new SeededRandom(random.split());
  }

  /** Since the start, skipped time included. */
  public long nanos() {
    return elapsed() + skipped;
  }

  /** Since the start, without skipped time: the time by which events are due. */
  long elapsed() {
    return events.now();
  }

  public long epochMillis() {
    return (startEpochNanos + nanos()) / MILLI;
  }

  /** The true time in nanoseconds since 1970, later at every call. */
  public long stamp() {
    lastStamp = Math.max(lastStamp + 1, startEpochNanos + nanos());
    return lastStamp;
  }

  public void after(long delayNanos, Runnable action) {
    if (events.scheduled() >= maxEvents) {
      throw new Violation("progress", "still running after " + maxEvents + " events");
    }
    events.after(delayNanos, action);
  }

  public void runFor(long nanos) {
    events.runFor(nanos);
  }

  /** Looks at the condition every 20 ms; false if it did not come true in time. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    return events.runUntil(condition, 20 * MILLI, limitNanos);
  }

  public void setEveryClockAhead(long millis) {
    everyClockAheadMs = millis;
  }

  long everyClockAheadMs() {
    return everyClockAheadMs;
  }

  /** Time passes with everything frozen: clocks move on, and events keep their distances. */
  void skipTime(long nanos) {
    skipped += nanos;
  }

  /** Counts one more arrival at a path worth reporting. */
  public void reached(String path) {
    reached(path, 1);
  }

  void reached(String path, long times) {
    if (times > 0) {
      paths.merge(path, times, Long::sum);
    }
  }

  public Map<String, Long> paths() {
    return paths;
  }

  /** Mixes bytes that the product made into the digest by which replays are compared. */
  public void observe(byte[] bytes) {
    digest = (digest * 31 + elapsed()) * 0x9E3779B97F4A7C15L + Arrays.hashCode(bytes);
  }

  public long digest() {
    return digest;
  }

  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.accept(Instant.EPOCH.plusNanos(startEpochNanos + nanos()) + " " + line.get());
    }
  }
}
