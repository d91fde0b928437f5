package io.tallyhall.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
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

  public final LongAdder open = new LongAdder();
  public final LongAdder refunded = new LongAdder();
  public final LongAdder abandoned = new LongAdder();

  /** As many again may wait to be written. */
  private final long mostOpen;

  private final FollowUpFiles files;
  private final SpareCopies copies;
  private final Queue<FollowUp> unwritten = new LinkedBlockingQueue<>();
  private final Queue<Path> finished = new ConcurrentLinkedQueue<>();
  private volatile long storedBytes;
  private volatile long clockErrorMs;
  private boolean isDiskFailing;
  private boolean isClosed;

  public Backlog(long heapBytes, Path dataFolder) throws IOException {
    mostOpen = heapBytes / HEAP_BYTES_PER_BYTE / FOLLOW_UP_BYTES;
    files = new FollowUpFiles(dataFolder.resolve(FOLDER));
    copies = new SpareCopies(files, finished::add);
    storedBytes = files.bytes();
  }

  /** A range judges a record's age by the cluster's time, and this machine's clock may be wrong. */
  public void noteClusterTime(long nowMs) {
    clockErrorMs = System.currentTimeMillis() - nowMs;
  }

  long nowMs() {
    return System.currentTimeMillis() - clockErrorMs;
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

  /** Counts it as open. Returns what to run once it has ended. */
  Runnable takeIntoMemory(FollowUp followUp) {
    open.increment();
    return copies.keep(followUp);
  }

  void store(FollowUp followUp) {
    if (unwritten.size() < mostOpen) {
      unwritten.add(followUp);
    } else {
      abandon(followUp, "there is no room in memory or on disk");
    }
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

  /** Waits for the disk. What it fails to write is kept for the next call. */
  public synchronized void flush() {
    try {
      while (!finished.isEmpty()) {
        files.delete(finished.remove());
      }
      while (!unwritten.isEmpty()) {
        List<FollowUp> batch = unwritten.stream().limit(MOST_PER_FILE).toList();
        files.write(batch);
        batch.forEach(_ -> unwritten.remove());
        isDiskFailing = false;
      }
      if (!isClosed) {
        copies.write(MOST_PER_FILE);
      }
    } catch (IOException e) {
      warnOnce(e);
    }
    storedBytes = files.bytes();
  }

  /** The last flush of the process. */
  public synchronized void close() {
    isClosed = true;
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
    while (hasRoomInMemory() && files.hasUnread()) {
      Path file = files.nextUnread();
      try {
        List<FollowUp> batch = files.begin(file);
        var left = new AtomicInteger(batch.size());
        Runnable ended =
            () -> {
              if (left.decrementAndGet() == 0) {
                finished.add(file);
              }
            };
        open.add(batch.size());
        batch.forEach(followUp -> taker.accept(followUp.resumedAt(nowMs()), ended));
      } catch (IOException e) {
        files.readLater(file);
        warnOnce(e);
        return;
      } catch (RuntimeException e) {
        abandoned.increment();
        log.error("The gateways' calls in {} are lost, since it is damaged", file, e);
      }
    }
  }

  private void warnOnce(IOException failure) {
    if (!isDiskFailing) {
      isDiskFailing = true;
      log.warn("Cannot keep the gateways' unfinished calls on disk", failure);
    }
  }
}
