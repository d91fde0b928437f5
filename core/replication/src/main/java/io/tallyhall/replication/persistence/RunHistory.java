package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/** The last runs that have committed something on this disk, and how far each got. */
public final class RunHistory {
  private static final int MAX_RUNS = 256;

  /**
   * A point in a disk's life.
   *
   * @param time the wall clock's milliseconds, but always beyond the disk's earlier stamps
   */
  public record Stamp(long run, long time) {
    public static final Stamp NONE = new Stamp(0, 0);

    public ByteWriter write(ByteWriter out) {
      return out.fixed64(run).varint(time);
    }

    public static Stamp read(ByteReader in) {
      return new Stamp(in.fixed64(), in.varint());
    }
  }

  /** What this disk knows of a stamp that a peer remembers of it. */
  public enum Verdict {
    HAD,
    /** It has the run, but not that much of it. */
    CUT_SHORT,
    /** It lacks the run, and may be a copy from before it. */
    NOT_REACHED,
    /** It lacks the run, and has gone on beyond it. */
    BYPASSED;

    public boolean lacksTheRun() {
      return this == NOT_REACHED || this == BYPASSED;
    }
  }

  private final LinkedHashMap<Long, Long> lastTimeByRun = new LinkedHashMap<>();

  /** Up to here the disk has lost runs for a known reason, or keeps no list of them. */
  private long excusedThrough;

  public Verdict weigh(Stamp stamp) {
    if (stamp.time() <= excusedThrough) {
      return Verdict.HAD;
    }
    Long reached = lastTimeByRun.get(stamp.run());
    if (reached != null) {
      return stamp.time() <= reached ? Verdict.HAD : Verdict.CUT_SHORT;
    }
    return stamp.time() <= last().time() ? Verdict.BYPASSED : Verdict.NOT_REACHED;
  }

  public Stamp last() {
    Map.Entry<Long, Long> last = lastTimeByRun.lastEntry();
    return last == null ? Stamp.NONE : new Stamp(last.getKey(), last.getValue());
  }

  public long excusedThrough() {
    return excusedThrough;
  }

  public Stamp next(long run, long wallMillis) {
    return new Stamp(run, Math.max(wallMillis, Math.max(last().time(), excusedThrough) + 1));
  }

  public void add(Stamp stamp, long excused) {
    excusedThrough = Math.max(excusedThrough, excused);
    if (stamp.time() > last().time()) {
      lastTimeByRun.putLast(stamp.run(), stamp.time());
    }
    if (lastTimeByRun.size() > MAX_RUNS) {
      excusedThrough = Math.max(excusedThrough, lastTimeByRun.pollFirstEntry().getValue());
    }
  }

  void addAll(RunHistory other) {
    excusedThrough = Math.max(excusedThrough, other.excusedThrough);
    other.lastTimeByRun.forEach((run, time) -> add(new Stamp(run, time), 0));
  }

  boolean isEmpty() {
    return lastTimeByRun.isEmpty() && excusedThrough == 0;
  }

  void write(ByteWriter out) {
    out.varint(excusedThrough)
        .list(
            lastTimeByRun.entrySet(),
            (last, to) -> new Stamp(last.getKey(), last.getValue()).write(to));
  }

  void read(ByteReader in) {
    excusedThrough = in.varint();
    in.list(Stamp::read).forEach(stamp -> add(stamp, 0));
  }
}
