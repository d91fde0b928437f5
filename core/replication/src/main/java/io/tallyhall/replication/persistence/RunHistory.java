package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The last runs that have committed something on this disk, and how far each got. */
public final class RunHistory {
  private static final int MAX_RUNS = 256;

  /**
   * A point in a disk's life.
   *
   * @param time the wall clock's milliseconds, but always beyond the disk's earlier stamps
   * @param since the disk had, or was excused, no later stamp before this run
   */
  public record Stamp(long run, long time, long since) {
    public static final Stamp NONE = new Stamp(0, 0, 0);

    public ByteWriter write(ByteWriter out) {
      return out.fixed64(run).varint(time).varint(since);
    }

    public static Stamp read(ByteReader in) {
      return new Stamp(in.fixed64(), in.varint(), in.varint());
    }
  }

  /** What this disk knows of the stamps that a peer remembers of it. */
  public enum Verdict {
    HAD,
    /** It has the run, but not that much of it. */
    CUT_SHORT,
    /** It lacks the run, and may be a copy from before it. */
    NOT_REACHED,
    /** It lacks a run, and has gone on beyond the point where that began. */
    BYPASSED,
    /** It has less of the run, and a later one. */
    BRANCHED;

    public boolean hasGoneAnotherWay() {
      return this == BYPASSED || this == BRANCHED;
    }

    public boolean lacksTheRun() {
      return this == NOT_REACHED || this == BYPASSED;
    }
  }

  private final LinkedHashMap<Long, Stamp> lastByRun = new LinkedHashMap<>();

  /** Up to here the disk has lost runs for a known reason, or keeps no list of them. */
  private long excusedThrough;

  /**
   * The last stamp that a peer has said it remembers. An older copy of this disk is excused that
   * much, so only going on to here shows another history.
   */
  private long echoedThrough;

  /** Takes the last stamps of some runs, oldest first. */
  public Verdict weigh(List<Stamp> stamps) {
    Verdict latest = stamps.isEmpty() ? Verdict.HAD : weigh(stamps.getLast());
    boolean partedEarlier =
        latest.lacksTheRun() && stamps.stream().anyMatch(one -> weigh(one).hasGoneAnotherWay());
    return partedEarlier ? Verdict.BYPASSED : latest;
  }

  private Verdict weigh(Stamp stamp) {
    if (stamp.time() <= excusedThrough) {
      return Verdict.HAD;
    }
    Stamp reached = lastByRun.get(stamp.run());
    if (reached != null && stamp.time() <= reached.time()) {
      return Verdict.HAD;
    } else if (reached != null) {
      return echoedThrough > reached.time() ? Verdict.BRANCHED : Verdict.CUT_SHORT;
    }
    return echoedThrough > stamp.since() && stamp.time() > listedSince()
        ? Verdict.BYPASSED
        : Verdict.NOT_REACHED;
  }

  private long listedSince() {
    return lastByRun.isEmpty() ? 0 : lastByRun.firstEntry().getValue().since();
  }

  public Stamp last() {
    return lastByRun.isEmpty() ? Stamp.NONE : lastByRun.lastEntry().getValue();
  }

  /** Of the last run that a peer has said it remembers. */
  public Stamp lastEchoed() {
    return lastByRun.values().stream()
        .filter(one -> echoedThrough > 0 && one.time() >= echoedThrough)
        .findFirst()
        .orElse(Stamp.NONE);
  }

  /** The latest runs up to that stamp, with none lost between them. */
  public List<Stamp> leadingTo(Stamp end) {
    List<Stamp> runs = new ArrayList<>(lastByRun.values());
    runs.removeIf(one -> one.since() < excusedThrough || one.time() >= end.time());
    runs.add(end);
    return DiskMark.latestOf(runs);
  }

  public long excusedThrough() {
    return excusedThrough;
  }

  /** Returns whether that is news. */
  public boolean noteEcho(long time) {
    boolean isNews = time > echoedThrough;
    echoedThrough = Math.max(echoedThrough, time);
    return isNews;
  }

  public Stamp next(long run, long wallMillis) {
    long latest = Math.max(last().time(), excusedThrough);
    long time = Math.max(wallMillis, latest + 1);
    if (last().run() == run) {
      return new Stamp(run, time, Math.max(last().since(), excusedThrough));
    }
    // An absent peer may remember more of a lost list than the disk was excused.
    boolean hasLostItsList = lastByRun.isEmpty() && excusedThrough > 0;
    return new Stamp(run, time, hasLostItsList ? time - 1 : latest);
  }

  public void add(Stamp stamp, long excused) {
    excusedThrough = Math.max(excusedThrough, excused);
    if (stamp.time() > last().time()) {
      lastByRun.putLast(stamp.run(), stamp);
    }
    if (lastByRun.size() > MAX_RUNS) {
      excusedThrough = Math.max(excusedThrough, lastByRun.pollFirstEntry().getValue().time());
    }
  }

  void addAll(RunHistory other) {
    excusedThrough = Math.max(excusedThrough, other.excusedThrough);
    noteEcho(other.echoedThrough);
    other.lastByRun.values().forEach(stamp -> add(stamp, 0));
  }

  boolean isEmpty() {
    return lastByRun.isEmpty() && excusedThrough == 0;
  }

  void write(ByteWriter out) {
    out.varint(excusedThrough).varint(echoedThrough).list(lastByRun.values(), Stamp::write);
  }

  void read(ByteReader in) {
    excusedThrough = in.varint();
    echoedThrough = in.varint();
    in.list(Stamp::read).forEach(stamp -> add(stamp, 0));
  }
}
