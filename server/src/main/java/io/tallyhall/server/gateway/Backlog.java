package io.tallyhall.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Request;
import io.tallyhall.server.security.StoredToken;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the follow-ups of all a node's threads. It keeps on disk those that do not fit in memory,
 * or are left when the node stops, and a copy of the others.
 */
public final class Backlog {
  public static final String FOLDER = "follow-ups";

  private static final Logger log = LoggerFactory.getLogger(Backlog.class);

  /** With the longest names, and a queue of its own. */
  private static final int FOLLOW_UP_BYTES = 2_048;

  private static final int HEAP_BYTES_PER_BYTE = 32;
  private static final int MOST_PER_FILE = 1_024;
  private static final long MOST_WAIT_FOR_DISK_MS = 1_000;

  public final LongAdder open = new LongAdder();
  public final LongAdder refunded = new LongAdder();
  public final LongAdder abandoned = new LongAdder();

  final HonouredTokens honoured = new HonouredTokens();

  /** As many again may wait to be written. */
  private final long mostOpen;

  private final FollowUpFiles files;
  private final SpareCopies copies;
  private final FollowUpClock clock;
  private final Queue<FollowUp> unwritten = new LinkedBlockingQueue<>();
  private final Queue<Path> finished = new ConcurrentLinkedQueue<>();

  /** Each drops the earlier copy of a call that has made way, and is among the unwritten. */
  private final Queue<Runnable> onceWritten = new ConcurrentLinkedQueue<>();

  private volatile boolean needsWay;
  private volatile long storedBytes;
  private volatile CompletableFuture<Void> nextFlush = new CompletableFuture<>();
  private long nextWarningNanos = System.nanoTime();
  private boolean isClosed;

  public Backlog(long heapBytes, Path dataFolder, LongSupplier freeDiskBytes) throws IOException {
    mostOpen = heapBytes / HEAP_BYTES_PER_BYTE / FOLLOW_UP_BYTES;
    files = new FollowUpFiles(dataFolder.resolve(FOLDER), freeDiskBytes);
    clock = new FollowUpClock(dataFolder.resolve(FOLDER));
    copies = new SpareCopies(files, finished::add);
    storedBytes = files.bytes();
  }

  public void noteClusterTime(long nowMs) {
    clock.set(nowMs);
  }

  /** For tokens that the node has honoured at that time of the cluster's, or later. */
  public void noteTokens(Collection<StoredToken> current, long clusterMs) {
    if (inMemory() > 0 || storedBytes > 0) {
      honoured.note(current, clusterMs);
    }
  }

  long nowMs() {
    return clock.nowMs();
  }

  public long inMemory() {
    return open.sum() + unwritten.size();
  }

  public long storedBytes() {
    return storedBytes;
  }

  boolean hasRoomInMemory() {
    return open.sum() < mostOpen;
  }

  /** For the run after a kill. Returns what to run once the call has ended. */
  Runnable keepCopy(FollowUp followUp) {
    return copies.keep(followUp);
  }

  /** Returns false if it had to give the call up. */
  boolean store(FollowUp followUp) {
    if (unwritten.size() >= mostOpen) {
      abandon(followUp, "there is no room in memory or on disk");
      return false;
    }
    return unwritten.add(followUp);
  }

  /** Takes a call back out of memory if others wait on disk, and that has room for it. */
  boolean makeWay(FollowUp followUp, Runnable dropFromFile) {
    return needsWay
        && unwritten.size() < mostOpen
        && unwritten.add(followUp)
        && onceWritten.add(dropFromFile);
  }

  /** For one that takes memory already. */
  void storeAtStop(FollowUp followUp) {
    unwritten.add(followUp);
  }

  void abandon(FollowUp followUp, String why) {
    abandoned.increment();
    Request.Decide call = followUp.request();
    log.warn(
        "Gave up a gateway's call, since {}: op={} workspace={} key={} amounts={}",
        why,
        call.op(),
        URLEncoder.encode(call.workspace(), UTF_8),
        URLEncoder.encode(call.key(), UTF_8),
        call.amounts());
  }

  /** Completes once all calls so far are on disk, unless the disk fails or stalls. */
  public CompletableFuture<Void> nextFlush() {
    return nextFlush;
  }

  /** Waits for the disk. What it fails to write or delete is kept for the next call. */
  public synchronized void flush() {
    CompletableFuture<Void> flushed = nextFlush;
    nextFlush =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, MOST_WAIT_FOR_DISK_MS, TimeUnit.MILLISECONDS);
    // A copy must outlast the writing of the file that takes its place.
    int due = finished.size();
    write();
    flushed.complete(null);
    needsWay = files.hasUnread() && files.hasRoom();
    for (int i = 0; i < due; i++) {
      delete(finished.remove());
    }
    storedBytes = files.bytes();
  }

  private void delete(Path file) {
    try {
      files.delete(file);
    } catch (IOException e) {
      finished.add(file);
      warnOnceAMinute(e);
    }
  }

  private void write() {
    int moved = onceWritten.size();
    try {
      while (!unwritten.isEmpty()) {
        List<FollowUp> batch = unwritten.stream().limit(MOST_PER_FILE).toList();
        files.write(batch);
        batch.forEach(_ -> unwritten.remove());
      }
      for (; moved > 0; moved--) {
        onceWritten.remove().run();
      }
      if (!isClosed) {
        copies.write(MOST_PER_FILE);
        clock.noteIfDue();
      }
    } catch (IOException e) {
      warnOnceAMinute(e);
    }
  }

  /** The last flush of the process. */
  public synchronized void close() {
    isClosed = true;
    files.noteLastChance();
    flush();
    if (unwritten.isEmpty()) {
      // What a stop stores says more exactly which calls may have been billed.
      copies.dropAll();
      flush();
    }
    if (storedBytes > 0) {
      log.warn(
          "Gateways' calls wait in {}/, until this node runs again on release 0.7.0 or later",
          FOLDER);
    }
    while (!unwritten.isEmpty()) {
      abandon(unwritten.remove(), "the node stops and cannot store it");
    }
  }

  /** Hands out stored follow-ups, if they fit, each with what to run once it has ended. */
  public synchronized void resume(BiConsumer<FollowUp, Runnable> taker) {
    // By a slow clock, an old record would pass for young, and could be billed twice.
    while (clock.isSet() && hasRoomInMemory() && files.hasUnread()) {
      Path file = files.nextUnread();
      List<FollowUp> batch;
      try {
        batch = files.begin(file);
      } catch (NoSuchFileException | RuntimeException e) {
        abandoned.increment();
        log.error("The gateways' calls in {} are lost, since it is damaged or gone", file, e);
        finished.add(file);
        continue;
      } catch (IOException e) {
        files.readLater(file);
        warnOnceAMinute(e);
        return;
      }
      var left = new AtomicInteger(batch.size());
      Runnable ended =
          () -> {
            if (left.decrementAndGet() == 0) {
              finished.add(file);
            }
          };
      open.add(batch.size());
      batch.forEach(followUp -> taker.accept(followUp.resumedAt(nowMs()), ended));
    }
  }

  private void warnOnceAMinute(IOException failure) {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      log.warn("Cannot keep the gateways' unfinished calls on disk", failure);
    }
  }
}
