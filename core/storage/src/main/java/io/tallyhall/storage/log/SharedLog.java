package io.tallyhall.storage.log;

import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.HangWatch;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log of opaque records, numbered from 0, for all of a node's groups. One frame is written at a
 * time, and whatever is appended meanwhile shares the next write and sync.
 */
public final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
  private static final byte[] HEADER_ROOM = new byte[LogFrame.HEADER_BYTES];
  private static final int MAX_REUSED_BYTES = 4 << 20;
  private static final long SHRINK_EVERY_MS = 60_000;

  private final Environment environment;
  private final HangWatch writer;
  private final Segments segments;
  private final ControlFile control;
  private final LogNote note;
  private final long maxWaitingBytes;
  private final long run;
  private final boolean damaged;
  private final byte[] zeros;
  private final List<LongConsumer> listeners = new ArrayList<>();
  private ByteWriter waiting = emptied(new ByteWriter());
  private ByteWriter writing = emptied(new ByteWriter());
  private long end;
  private LogPosition durable;
  private long wantedEnd;
  private long paddingBytes;
  private boolean busy;
  private boolean full;
  private boolean reopenControl;

  private SharedLog(Environment environment, StorageSettings settings, LogRecovery found)
      throws IOException {
    this.environment = environment;
    writer = new HangWatch(environment, "A write of the log");
    maxWaitingBytes = settings.waitingLogBytes();
    zeros = new byte[environment.disk().sectorBytes()];
    run = newRun();
    damaged = found.damage().isPresent();
    // What is written after damage continues from nothing, so later starts find the damage too.
    durable = damaged ? new LogPosition(newRun(), found.unusedNumber()) : found.replayed();
    end = durable.number();
    control = new ControlFile(environment.disk(), found.owner);
    segments = new Segments(environment, settings, found.segments);
    if (!damaged) {
      control.open(found.hasControl);
      if (found.unconfirmed != null) {
        segments.writeAgain(found.unconfirmed);
      }
    }
    note = new LogNote(environment.bootNotes().open(found.owner), found, run);
  }

  /** Goes on after what was read, blocking. A torn tail is cut. */
  public static SharedLog open(Environment environment, StorageSettings settings, LogRecovery found)
      throws IOException {
    SharedLog log = new SharedLog(environment, settings, found);
    environment.timers().every(SHRINK_EVERY_MS, log.segments::shrinkIfIdle);
    return log;
  }

  /**
   * True if synced records may have been lost after those replayed. Every later start says the same
   * until it reads from a {@link #position} of this one.
   */
  public boolean isDamaged() {
    return damaged;
  }

  public LogNote note() {
    return note;
  }

  /** The next record is the first of a new {@link LogNote#lineage}. */
  public void beginLineage() {
    note.beginLineage(newRun(), end + 1);
  }

  /** Copies the record and returns its number. Never fails or blocks. */
  public long append(byte[] record, int offset, int length) {
    waiting.varint(length).raw(record, offset, length);
    return end++;
  }

  /** The number that the next record will get. */
  public long end() {
    return end;
  }

  /** Records numbered below this are durable. */
  public long durableEnd() {
    return durable.number();
  }

  /** After the last record that was appended. */
  public LogPosition position() {
    return end == durableEnd() ? durable : new LogPosition(run, end);
  }

  public LogPosition durablePosition() {
    return durable;
  }

  /** The files that a restart may need. */
  public List<String> files() {
    List<String> names = segments.names();
    if (!damaged || durable.run() == run) {
      names.add(ControlFile.NAME);
    }
    return names;
  }

  /** Stops writing to these. What they held is safe again once a checkpoint has replaced it. */
  public void filesVanished(Set<String> names) {
    segments.abandon(names);
    reopenControl |= names.contains(ControlFile.NAME);
  }

  /** Has everything appended so far made durable. Cheap when there is nothing to do. */
  public void sync() {
    wantedEnd = end;
    writeIfWanted();
  }

  /** Whether a worker is writing or syncing now. */
  public boolean isSyncing() {
    return busy && !full;
  }

  /** The listener is given each new {@link #durableEnd}. */
  public void onDurable(LongConsumer listener) {
    listeners.add(listener);
  }

  /** Lets go of records below {@code number}; no later start may ask for them. */
  public void dropBefore(long number) {
    segments.dropBefore(number);
  }

  /** Bytes of records not yet dropped. The segment being written is never dropped. */
  public long bytes() {
    return segments.usedBytes() + waiting.size() - LogFrame.HEADER_BYTES;
  }

  /** What has been written since this start only to end each frame with its sector. */
  public long paddingBytes() {
    return paddingBytes;
  }

  /** The part of {@link #bytes} that a checkpoint would free. */
  public long droppableBytes() {
    return segments.filledBytes();
  }

  /**
   * False while the disk is full, hangs or is far behind. Appended records wait, and are written
   * later.
   */
  public boolean hasRoom() {
    return !full && !writer.hangs() && waiting.size() < maxWaitingBytes;
  }

  /** Closes the files, once the workers have stopped. */
  public void close() throws IOException {
    segments.close();
    control.close();
  }

  private long newRun() {
    return environment.random().nextLong(1, Long.MAX_VALUE);
  }

  private void writeIfWanted() {
    if (busy || wantedEnd <= durableEnd()) {
      return;
    }
    busy = true;
    ByteWriter records = waiting;
    waiting = emptied(writing);
    writing = records;
    int padding = segments.paddingAfter(records.size());
    records.raw(zeros, 0, padding);
    paddingBytes += padding;
    write(
        new LogFrame(
            durable,
            run,
            Math.toIntExact(end - durableEnd()),
            records.size() - LogFrame.HEADER_BYTES));
  }

  private void write(LogFrame frame) {
    byte[] bytes = writing.array();
    int length = writing.size();
    Segments.Open target = segments.forFrame(length);
    Segment segment = target.segment();
    long offset = segment.usedBytes;
    boolean reopen = reopenControl;
    reopenControl = false;
    writer.submit(
        Workers.Lane.LOG,
        () -> {
          frame.seal(bytes, segment.number, offset);
          target.file().write(offset, ByteBuffer.wrap(bytes, 0, length));
          DiskFailures.sync(target.file());
          if (reopen) {
            control.close();
          }
          control.write(frame.end());
          return frame;
        },
        _ -> {
          segment.usedBytes += length;
          segment.end = frame.end().number();
          written(frame);
        },
        failure -> {
          DiskFailures.stopUnlessFull(failure);
          if (!full) {
            LOG.warn("The disk is full; new decisions are refused until it has room");
          }
          full = true;
          environment.timers().after(DiskFailures.RETRY_MS, () -> write(frame));
        });
  }

  private void written(LogFrame frame) {
    busy = false;
    full = false;
    durable = frame.end();
    note.synced(durableEnd());
    writeIfWanted();
    for (LongConsumer listener : listeners) {
      listener.accept(durableEnd());
    }
  }

  private static ByteWriter emptied(ByteWriter used) {
    ByteWriter buffer = used.array().length > MAX_REUSED_BYTES ? new ByteWriter() : used;
    buffer.clear();
    return buffer.raw(HEADER_ROOM, 0, LogFrame.HEADER_BYTES);
  }
}
