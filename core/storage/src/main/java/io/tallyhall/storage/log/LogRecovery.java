package io.tallyhall.storage.log;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PatientReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log at start-up, and changes nothing. A frame is synced before the next is written, so
 * only the last can be torn: a good frame that does not continue from the one before is damage, and
 * ends the replay.
 */
public final class LogRecovery {
  /** Receives the records, in order. */
  public interface Replay {
    void record(long number, byte[] record);
  }

  /** A frame, as it lies in the content of a segment. */
  record Found(LogFrame frame, Segment segment, byte[] content, int offset) {
    byte[] bytes() {
      return Arrays.copyOfRange(content, offset, offset + frame.headerBytes() + frame.bodyBytes());
    }
  }

  final long owner;
  final List<Segment> segments = new ArrayList<>();

  /** The last frame replayed, unless its sync is known to have succeeded. */
  @Nullable Found unconfirmed;

  /** Whether the control file could be read. */
  boolean hasControl;

  private final LogPosition from;
  private final Replay replay;

  /** By run: how far its records have been replayed. */
  private final Map<Long, Long> replayedByRun = new HashMap<>();

  private LogPosition replayed;
  private long highestEnd;
  private boolean needsControl;
  private boolean hasLoss;
  private @Nullable String damage;

  private LogRecovery(long owner, LogPosition from, Replay replay) {
    this.owner = owner;
    this.from = from;
    this.replay = replay;
    advanceTo(from);
  }

  /**
   * Blocks while it replays the records after {@code from}. {@link SharedLog#open} makes them
   * durable.
   */
  public static LogRecovery read(Disk disk, long owner, LogPosition from, Replay replay)
      throws IOException {
    LogRecovery log = new LogRecovery(owner, from, replay);
    for (long number : Segment.NAMES.list(disk)) {
      try (Disk.File file = disk.open(Segment.NAMES.of(number))) {
        // What a killed process wrote is about to be trusted.
        DiskFailures.sync(file);
        log.readSegment(
            number, new PatientReader(disk, Segment.NAMES.of(number), file), file.size());
      }
    }
    log.checkEnd(disk);
    return log;
  }

  /**
   * Blocks while it replays the records of a log that is in use, as far as they are sound.
   *
   * @param files see {@link SharedLog#files}; none may be dropped meanwhile
   */
  public static void readAgain(
      Disk disk, long owner, LogPosition from, List<String> files, Replay replay)
      throws IOException {
    LogRecovery log = new LogRecovery(owner, from, replay);
    for (long number : Segment.NAMES.list(disk)) {
      String name = Segment.NAMES.of(number);
      if (files.contains(name)) {
        try (Disk.File file = disk.open(name)) {
          log.readSegment(number, new PatientReader(disk, name, file), file.size());
        }
      }
    }
  }

  /** Why the records that were replayed may not be all, if there is a reason. */
  public Optional<String> damage() {
    return Optional.ofNullable(damage);
  }

  /** The first cause is the one that is reported. */
  public void noteDamage(String what) {
    damage = damage == null ? what : damage;
  }

  /** Notes damage that explains whatever else was found. */
  public void overrule(String what) {
    damage = what;
  }

  /** Notes damage unless the log has come through the position that this file knows of. */
  public void expect(LogPosition synced, String file) {
    if (lacks(synced)) {
      noteDamage(
          "the log does not reach record %d, which the file '%s' knows of: a log file is missing or old, or that file is from another folder"
              .formatted(synced.number(), file));
    }
  }

  /** Something that the log refers to is lost, though the log itself may be sound. */
  public void noteLoss() {
    hasLoss = true;
  }

  boolean isWhole() {
    return damage == null && !hasLoss;
  }

  /** False for a position before the checkpoint, of which nothing is known. */
  boolean lacks(LogPosition synced) {
    return synced.number() > 0
        && synced.number() >= from.number()
        && synced.number() > replayedByRun.getOrDefault(synced.run(), 0L);
  }

  public boolean hasSegments() {
    return !segments.isEmpty();
  }

  public LogPosition replayed() {
    return replayed;
  }

  /** No record on the disk has this number or a higher one. */
  long unusedNumber() {
    return Math.max(replayed.number(), highestEnd);
  }

  private void readSegment(long number, PatientReader file, long size) throws IOException {
    byte[] content = new byte[Math.toIntExact(size)];
    String badSector = null;
    try {
      file.read(0, ByteBuffer.wrap(content));
    } catch (DamagedException e) {
      badSector = e.getMessage();
    }
    boolean wasSound = damage == null;
    segments.add(scan(number, content));
    if (badSector != null && wasSound) {
      overrule(badSector);
    }
  }

  private Segment scan(long number, byte[] content) {
    Segment segment = new Segment(number, content.length);
    for (int offset = 0; offset <= content.length - LogFrame.SHORTEST_HEADER_BYTES; ) {
      LogFrame frame = LogFrame.at(content, number, offset);
      if (frame == null) {
        offset = LogFrame.nextCandidate(content, number, offset + 1);
        continue;
      }
      accept(new Found(frame, segment, content, offset));
      offset += frame.headerBytes() + frame.bodyBytes();
      segment.usedBytes = offset;
      segment.end = Math.max(segment.end, frame.end().number());
    }
    return segment;
  }

  private void accept(Found found) {
    LogFrame frame = found.frame();
    long end = frame.end().number();
    highestEnd = Math.max(highestEnd, end);
    needsControl |= frame.run() != LogPosition.VERSION_1_RUN;
    // A frame that met a full disk, or was unconfirmed, is written again to a later segment.
    boolean repeated = end <= replayedByRun.getOrDefault(frame.run(), 0L);
    if (damage != null || end <= from.number() || repeated) {
      return;
    }
    if (!continues(frame)) {
      noteDamage(
          "%s does not continue from record %d: the checkpoint or a log file is missing, damaged, of another age or from another folder"
              .formatted(found.segment().name(), replayed.number()));
      return;
    }
    var body =
        new ByteReader(found.content(), found.offset() + frame.headerBytes(), frame.bodyBytes());
    for (long number = frame.first(); number < end; number++) {
      byte[] record = body.bytes();
      if (number >= replayed.number()) {
        replay.record(number, record);
      }
    }
    advanceTo(frame.end());
    unconfirmed = found;
  }

  private boolean continues(LogFrame frame) {
    // A checkpoint may fall inside a frame.
    return frame.first() < replayed.number()
        ? frame.run() == replayed.run()
        : frame.after().equals(replayed)
            || (replayed.number() == 0 && frame.after().equals(LogPosition.UNKNOWN));
  }

  private void advanceTo(LogPosition position) {
    replayed = position;
    replayedByRun.put(position.run(), position.number());
  }

  private void checkEnd(Disk disk) throws IOException {
    // Version 1 could drop the segment with a checkpoint's last record.
    if (from.run() != LogPosition.VERSION_1_RUN && highestEnd < from.number()) {
      noteDamage("the log ends before the checkpoint: a log file is missing or old");
    }
    if (needsControl && !disk.list().contains(ControlFile.NAME)) {
      noteDamage("the file 'control' is missing, so the log's end cannot be checked");
    }
    Optional<ControlFile.Content> control = ControlFile.read(disk);
    if (control.isPresent() && control.get().owner() != owner) {
      noteDamage("the file 'control' is from another folder");
    }
    control.ifPresent(content -> expect(content.synced(), ControlFile.NAME));
    hasControl = control.isPresent();
    if (hasControl && control.get().synced().equals(replayed)) {
      unconfirmed = null;
    }
  }
}
