package io.tallyhall.storage.log;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  final long owner;
  final List<Segment> segments = new ArrayList<>();

  private final LogPosition from;
  private final Replay replay;

  /** By run: how far its records have been replayed. */
  private final Map<Long, Long> replayedByRun = new HashMap<>();

  private LogPosition replayed;
  private long highestEnd;
  private boolean needsControl;
  private @Nullable String damage;

  private LogRecovery(long owner, LogPosition from, Replay replay) {
    this.owner = owner;
    this.from = from;
    this.replay = replay;
    advanceTo(from);
  }

  /** Blocks while it replays the records after {@code from}, all of which are then durable. */
  public static LogRecovery read(Disk disk, long owner, LogPosition from, Replay replay)
      throws IOException {
    LogRecovery log = new LogRecovery(owner, from, replay);
    for (long number : Segment.NAMES.list(disk)) {
      try (Disk.File file = disk.open(Segment.NAMES.of(number))) {
        // What a killed process wrote is about to be trusted.
        DiskFailures.sync(file);
        byte[] content = new byte[Math.toIntExact(file.size())];
        file.read(0, ByteBuffer.wrap(content));
        log.segments.add(log.scan(number, content));
      }
    }
    log.checkEnd(disk);
    return log;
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
    if (synced.number() > 0
        && synced.number() >= from.number()
        && synced.number() > replayedByRun.getOrDefault(synced.run(), 0L)) {
      noteDamage(
          "the log does not reach record %d, which the file '%s' knows of: a log file is missing or old, or that file is from another folder"
              .formatted(synced.number(), file));
    }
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

  private Segment scan(long number, byte[] content) {
    Segment segment = new Segment(number, content.length);
    for (int offset = 0; offset <= content.length - LogFrame.SHORTEST_HEADER_BYTES; ) {
      LogFrame frame = LogFrame.at(content, number, offset);
      if (frame == null) {
        offset++;
        continue;
      }
      offset += frame.headerBytes();
      accept(segment, frame, new ByteReader(content, offset, frame.bodyBytes()));
      offset += frame.bodyBytes();
      segment.usedBytes = offset;
      segment.end = Math.max(segment.end, frame.end().number());
    }
    return segment;
  }

  private void accept(Segment segment, LogFrame frame, ByteReader body) {
    long end = frame.end().number();
    highestEnd = Math.max(highestEnd, end);
    needsControl |= frame.run() != LogPosition.VERSION_1_RUN;
    // A frame that met a full disk is written again, perhaps to the next segment.
    boolean repeated = end <= replayedByRun.getOrDefault(frame.run(), 0L);
    if (damage != null || end <= from.number() || repeated) {
      return;
    }
    if (!continues(frame)) {
      noteDamage(
          "%s does not continue from record %d: the checkpoint or a log file is missing, damaged, of another age or from another folder"
              .formatted(segment.name(), replayed.number()));
      return;
    }
    for (long number = frame.first(); number < end; number++) {
      byte[] record = body.bytes();
      if (number >= replayed.number()) {
        replay.record(number, record);
      }
    }
    advanceTo(frame.end());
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
  }
}
