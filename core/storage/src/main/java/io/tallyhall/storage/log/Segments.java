package io.tallyhall.storage.log;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The log's files: prepares the next in the background, and recycles or deletes dropped ones. */
final class Segments {
  private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_RECYCLED = 32;

  /** A segment and its file, which a full disk may have refused to make so far. */
  static final class Open {
    private final Disk disk;
    private final Segment segment;
    private volatile Disk.@Nullable File file;

    private Open(Disk disk, Segment segment) {
      this.disk = disk;
      this.segment = segment;
    }

    Segment segment() {
      return segment;
    }

    /** Blocks. */
    Disk.File file() throws IOException {
      Disk.File opened = file;
      if (opened == null) {
        opened = disk.open(Segment.prepare(disk, segment.number, 0).name());
        file = opened;
      }
      return opened;
    }

    private void close() throws IOException {
      Disk.File opened = file;
      if (opened != null) {
        opened.close();
      }
    }
  }

  private final Environment environment;
  private final StorageSettings settings;
  private final ArrayDeque<Segment> filled;
  private final ArrayDeque<Segment> recycled = new ArrayDeque<>();
  private Open current;
  private @Nullable Open next;
  private boolean preparing;
  private boolean currentVanished;
  private long currentSinceNanos;
  private long nextNumber;
  private long filledBytes;

  /** Starts a new segment, so that nothing is ever written over a torn frame. */
  Segments(Environment environment, StorageSettings settings, List<Segment> found)
      throws IOException {
    this.environment = environment;
    this.settings = settings;
    filled = new ArrayDeque<>(found);
    filledBytes = found.stream().mapToLong(segment -> segment.usedBytes).sum();
    nextNumber = found.isEmpty() ? 1 : found.getLast().number + 1;
    current = begin(nextNumber++);
    currentSinceNanos = environment.clock().nanos();
  }

  /**
   * Only a running node frees its expired keys, so a disk that refuses the file must not end it.
   */
  private Open begin(long number) throws IOException {
    try {
      return open(Segment.prepare(environment.disk(), number, settings.minSegmentBytes()));
    } catch (Disk.FullException _) {
      return new Open(environment.disk(), new Segment(number, 0));
    }
  }

  /**
   * Blocks, at start-up. If the frame's sync failed, it is only in the kernel's cache, and syncing
   * again does nothing. It is copied, since writing over it could tear what was acknowledged.
   */
  void writeAgain(LogRecovery.Found found) throws IOException {
    Segment segment = current.segment();
    byte[] copy = found.bytes();
    found.frame().moveToStartOf(segment.number, copy);
    try {
      current.file().write(0, ByteBuffer.wrap(copy));
      DiskFailures.sync(current.file());
      segment.usedBytes = (long) copy.length + paddingAfter(copy.length);
      segment.end = found.frame().end().number();
    } catch (Disk.FullException _) {
      // Only its own place needs no room.
      try (Disk.File file = environment.disk().open(found.segment().name())) {
        file.write(found.offset(), ByteBuffer.wrap(found.bytes()));
        DiskFailures.sync(file);
      }
    }
  }

  /** What fills a frame's last sector, so that tearing the next frame cannot harm it. */
  int paddingAfter(int frameBytes) {
    return Math.floorMod(-frameBytes, environment.disk().sectorBytes());
  }

  /** Where the next frame goes. No write may be under way. */
  Open forFrame(int frameBytes) {
    Segment segment = current.segment();
    long wanted = segment.usedBytes + frameBytes;
    if (next != null && (currentVanished || wanted > segment.preparedBytes)) {
      closeInBackground(current);
      currentVanished = false;
      filled.add(segment);
      filledBytes += segment.usedBytes;
      current = next;
      next = null;
      currentSinceNanos = environment.clock().nanos();
    } else if (next == null && !preparing && segment.usedBytes > segment.preparedBytes / 4) {
      prepareNext();
    }
    return current;
  }

  /** Keeps the record before {@code number}, by which start-up sees that the log reaches it. */
  void dropBefore(long number) {
    while (!filled.isEmpty() && filled.getFirst().end < number) {
      Segment dropped = filled.removeFirst();
      filledBytes -= dropped.usedBytes;
      if (dropped.preparedBytes == settings.maxSegmentBytes()
          && recycled.size() < MAX_RECYCLED
          && isBusy()) {
        recycled.add(dropped);
      } else {
        delete(dropped);
      }
    }
  }

  List<String> names() {
    List<String> names = new ArrayList<>();
    if (current.file != null) {
      names.add(current.segment().name());
    }
    filled.forEach(segment -> names.add(segment.name()));
    if (next != null) {
      names.add(next.segment().name());
    }
    return names;
  }

  /** No frame goes to these files once another is ready. */
  void abandon(Set<String> names) {
    if (next != null && names.contains(next.segment().name())) {
      closeInBackground(next);
      next = null;
    }
    currentVanished |= names.contains(current.segment().name());
    if (currentVanished && next == null && !preparing) {
      prepareNext();
    }
  }

  /** Gives back the disk that only a busy log needs. */
  void shrinkIfIdle() {
    while (!isBusy() && !recycled.isEmpty()) {
      delete(recycled.remove());
    }
  }

  long filledBytes() {
    return filledBytes;
  }

  long usedBytes() {
    return filledBytes + current.segment().usedBytes;
  }

  void close() throws IOException {
    current.close();
    if (next != null) {
      next.close();
    }
  }

  private boolean isBusy() {
    return environment.clock().nanos() - currentSinceNanos < BUSY_NANOS;
  }

  private void prepareNext() {
    preparing = true;
    long number = nextNumber++;
    long size = current.segment().preparedBytes;
    int bytes =
        Math.clamp(
            isBusy() ? size * 4 : size / 4, settings.minSegmentBytes(), settings.maxSegmentBytes());
    Segment old = recycled.poll();
    Disk disk = environment.disk();
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () ->
                open(
                    old == null || !disk.list().contains(old.name())
                        ? Segment.prepare(disk, number, bytes)
                        : old.recycle(disk, number)),
            prepared -> {
              preparing = false;
              next = prepared;
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              environment.timers().after(DiskFailures.RETRY_MS, () -> preparing = false);
            });
  }

  private Open open(Segment segment) throws IOException {
    Open open = new Open(environment.disk(), segment);
    open.file = environment.disk().open(segment.name());
    return open;
  }

  private void closeInBackground(Open open) {
    inBackground(
        () -> {
          open.close();
          return open;
        });
  }

  private void delete(Segment segment) {
    inBackground(
        () -> {
          environment.disk().delete(segment.name());
          return segment;
        });
  }

  private <T> void inBackground(Workers.Job<T> job) {
    environment.workers().submit(Workers.Lane.MERGE, job, _ -> {}, DiskFailures::stopUnlessFull);
  }
}
