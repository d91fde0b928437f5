package io.tallyhall.keybench;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.AlertReceiver;
import io.tallyhall.platform.BootNote;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.Zones;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.runtime.HugePages;
import io.tallyhall.server.runtime.WorkerThreads;
import io.tallyhall.storage.HangWatch;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.records.RecordExport;
import io.tallyhall.storage.records.RecordImport;
import io.tallyhall.storage.records.RecordStore;
import io.tallyhall.storage.records.SortedChunks;
import io.tallyhall.storage.records.StoreVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record store whose decision thread is the caller. Its clock is the time of the next key, so a
 * day passes as fast as a day's keys are put.
 */
final class DrivenStore implements AutoCloseable, Clock, AgreedClock {
  private static final long NAP_NANOS = 200_000;
  private static final int KEYS_PER_TURN = 1_024;
  private static final int MAX_FILES = 48;
  private static final int MAX_IMPORTING_CHUNKS = 16;

  static {
    // On this clock every read of the disk takes seconds.
    System.setProperty("org.slf4j.simpleLogger.log." + HangWatch.class.getName(), "off");
  }

  final Keys keys;

  /** The number of the next new key. */
  long next;

  /** Look-ups that found a new key, missed an old one, or gave no answer. */
  long wrongAnswers;

  private final Path folder;
  private final FolderDisk disk;
  private final CacheEvictor evictor;
  private final boolean cold;
  private final Thread owner = Thread.currentThread();
  private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
  private final WorkerThreads threads =
      new WorkerThreads(this::callBack, worker -> worker, () -> false, _ -> {});
  private final byte[] payload = new byte[Keys.PAYLOAD_BYTES];
  private final KeyRecords.Lookup expectAbsent = new Check(-1, () -> {});
  private final Position[] group = new Position[32];
  private final long[] ruledOut = new long[group.length];
  private Timers timers = new Timers(this);
  private RecordStore store;
  private int jobs;
  private long probedEnd;

  DrivenStore(Path folder, Keys keys, boolean cold) throws IOException {
    this.folder = folder;
    this.keys = keys;
    this.cold = cold;
    disk = new FolderDisk(folder);
    evictor = new CacheEvictor(folder);
    if (cold) {
      evictor.start();
    }
    store = open();
  }

  /** What a follower does for a new key. */
  void putNext() {
    put(keys.position(next));
  }

  /** What a leader does for a new key. Like it, this probes for a group at a time. */
  void decideNext() {
    if (next >= probedEnd) {
      probedEnd = next + group.length;
      Arrays.setAll(group, i -> keys.position(next + i));
      store.probeFiles(group, group.length, ruledOut);
      store.prefetch(group, group.length);
    }
    Position position = keys.position(next);
    store.find(position, ruledOut[(int) (next - probedEnd) + group.length], expectAbsent);
    put(position);
  }

  void replay(long number, Runnable answered) {
    store.find(keys.position(number), new Check(number, answered));
  }

  /** Runs callbacks and timers. */
  void turn() {
    for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
      jobs--;
      callback.run();
    }
    timers.runDue();
  }

  /** Adds keys as fast as the background work allows, and then lets it finish. */
  void repeat(Runnable oneKey, long count) throws IOException {
    for (long i = 1; i <= count; i++) {
      oneKey.run();
      if (i % KEYS_PER_TURN == 0) {
        turnAndKeepPace();
      }
    }
    settle();
  }

  private void turnAndKeepPace() throws IOException {
    turn();
    while (!store.hasRoom() || (jobs > 0 && store.stats().files() > MAX_FILES)) {
      if (jobs == 0) {
        throw new IOException("the disk of " + folder + " is full");
      }
      nap(NAP_NANOS);
    }
  }

  /** Sleeps until a callback comes, or for at most this long, and then takes a turn. */
  void nap(long nanos) {
    LockSupport.parkNanos(nanos);
    turn();
  }

  /** Waits until everything is in files and no merge is left. */
  void settle() {
    store.flush(() -> {});
    while (jobs > 0) {
      nap(TimeUnit.SECONDS.toNanos(1));
    }
  }

  /** Adds the other's records, as a snapshot would. */
  void importAllOf(DrivenStore source) throws IOException {
    RecordExport export = source.store.export(Bounds.ALL, 0);
    RecordImport incoming = store.beginImport(Bounds.ALL);
    List<IOException> failures = new ArrayList<>();
    List<Optional<byte[]>> read = new ArrayList<>();
    for (boolean more = true; more && failures.isEmpty(); read.clear()) {
      export.next(read::add, failures::add);
      source.runUntil(() -> !read.isEmpty() || !failures.isEmpty());
      more = !read.isEmpty() && read.getFirst().isPresent();
      if (more) {
        incoming.add(read.getFirst().orElseThrow(), () -> {}, failures::add);
        runUntil(() -> jobs < MAX_IMPORTING_CHUNKS);
      }
    }
    export.close();
    if (failures.isEmpty()) {
      incoming.finish(() -> {}, failures::add);
    } else {
      incoming.abandon();
    }
    runUntil(() -> jobs == 0);
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /** Adds the runs that {@code writer} makes. */
  void importRuns(Consumer<SortedChunks> writer) {
    RecordImport incoming = store.beginImport(Bounds.ALL);
    Consumer<IOException> failed =
        cause -> {
          throw new UncheckedIOException(cause);
        };
    int[] unwritten = {0};
    SortedChunks chunks =
        new SortedChunks(
            chunk -> {
              unwritten[0]++;
              incoming.add(chunk, () -> unwritten[0]--, failed);
              runUntil(() -> unwritten[0] < MAX_IMPORTING_CHUNKS);
            });
    writer.accept(chunks);
    chunks.flush();
    incoming.finish(() -> {}, failed);
    settle();
  }

  private void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      nap(NAP_NANOS);
    }
  }

  /** Returns the seconds that opening took. */
  double restart() throws IOException {
    settle();
    store.close();
    if (cold) {
      evictor.evict();
    }
    timers = new Timers(this);
    probedEnd = 0;
    long start = System.nanoTime();
    store = open();
    return (System.nanoTime() - start) / 1e9;
  }

  RecordStore.Stats stats() {
    return store.stats();
  }

  @Override
  public long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(millis());
  }

  @Override
  public long wallMillis() {
    return millis();
  }

  @Override
  public boolean isKnown() {
    return true;
  }

  @Override
  public long millis() {
    return keys.timeMs(next);
  }

  void closeAndKeepFiles() throws IOException {
    evictor.close();
    store.close();
    disk.close();
  }

  @Override
  public void close() throws IOException {
    closeAndKeepFiles();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }

  private RecordStore open() throws IOException {
    Environment environment =
        new Environment(
            this,
            timers,
            new SplittableRandom(1),
            (_, _, _) -> {},
            disk,
            this::submit,
            new HugePages(),
            Zones.UTC_ONLY,
            BootNote.Shelf.NONE,
            AlertReceiver.NONE,
            Faults.FATAL);
    RecordStore opened =
        RecordStore.open(environment, StorageSettings.DEFAULT, this, () -> Keys.DAY_MS);
    // A node's folder stays tied to its log.
    LogPosition logSynced = opened.check().logSynced();
    opened.check().keep(StoreVersion.UNNUMBERED, () -> logSynced);
    return opened;
  }

  private <T extends @Nullable Object> void submit(
      Workers.Lane lane, Workers.Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    jobs++;
    threads.submit(lane, job, done, failed);
  }

  private void callBack(Runnable callback) {
    callbacks.add(callback);
    LockSupport.unpark(owner);
  }

  private void put(Position position) {
    store.put(position, millis(), Keys.payload(next, payload), payload.length);
    next++;
  }

  /** Judges the answer for an old key, or with a negative number for a new one. */
  private final class Check implements KeyRecords.Lookup {
    private final long number;
    private final Runnable answered;

    Check(long number, Runnable answered) {
      this.number = number;
      this.answered = answered;
    }

    @Override
    public void found(KeyRecords.Stored record) {
      judge(number >= 0 && keys.matches(number, record));
    }

    @Override
    public void absent() {
      judge(number < 0);
    }

    @Override
    public void unavailable() {
      judge(false);
    }

    private void judge(boolean right) {
      wrongAnswers += right ? 0 : 1;
      answered.run();
    }
  }
}
