package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import java.util.List;
import java.util.stream.Stream;

/**
 * In that run, a node had synced the group's log through a committed {@code index}.
 *
 * @param membersSince the index of the last change of members that it had applied
 * @param stamps the last that is known of each of its latest runs, oldest first
 * @param heardIn the run in which the witness first heard of the last of those
 */
public record DiskMark(
    long run, long group, long index, long membersSince, List<Stamp> stamps, long heardIn) {
  /** Every disk has this much. */
  public static final DiskMark NONE = new DiskMark(0, 0, 0, 0, List.of(), 0);

  public static final int MAX_STAMPS = 32;

  /** Of a run that has yet to commit. */
  public static DiskMark of(long run) {
    return new DiskMark(run, 0, 0, 0, List.of(), 0);
  }

  public boolean hasCommit() {
    return index > 0;
  }

  public Stamp lastStamp() {
    return stamps.isEmpty() ? Stamp.NONE : stamps.getLast();
  }

  public boolean hasStamps() {
    return !lastStamp().equals(Stamp.NONE);
  }

  /** All that stays true of a node once it may have dropped the group. */
  public DiskMark withoutCommit() {
    return new DiskMark(run, 0, 0, 0, stamps, heardIn);
  }

  /**
   * Of a former peer, once this disk has gone on without it. An old copy of that peer's disk does
   * not ask here what it has lost, so the stamps are only for others to compare with.
   */
  public DiskMark outlived() {
    return new DiskMark(0, 0, 0, 0, stamps, heardIn);
  }

  public boolean isOutlived() {
    return run == 0;
  }

  public boolean hasRunsInForce() {
    return hasStamps() && !isOutlived();
  }

  public DiskMark withOnly(Stamp stamp) {
    return with(List.of(stamp));
  }

  public DiskMark with(List<Stamp> others) {
    return new DiskMark(run, group, index, membersSince, others, heardIn);
  }

  public DiskMark asHeardIn(long witnessRun) {
    return new DiskMark(run, group, index, membersSince, stamps, witnessRun);
  }

  /**
   * The later mark, with what this one knows of the runs before it. An old disk's stamp replaces
   * none: after its next restart it would not learn again what it has lost.
   */
  public DiskMark then(DiskMark later) {
    if (!hasRunsInForce() && !later.isOutlived()) {
      return later;
    }
    Stamp latest = later.lastStamp();
    boolean isKnown = latest.time() <= lastStamp().time();
    List<Stamp> all =
        isKnown
            ? stamps
            : Stream.concat(
                    stamps.stream().filter(one -> one.run() != latest.run()), Stream.of(latest))
                .toList();
    long firstHeardIn = isKnown || latest.run() == lastStamp().run() ? heardIn : later.heardIn;
    return new DiskMark(
        later.run, later.group, later.index, later.membersSince, latestOf(all), firstHeardIn);
  }

  static List<Stamp> latestOf(List<Stamp> all) {
    return List.copyOf(all.subList(Math.max(0, all.size() - MAX_STAMPS), all.size()));
  }

  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run)
        .fixed64(group)
        .varint(index)
        .varint(membersSince)
        .list(stamps, Stamp::write)
        .fixed64(heardIn);
  }

  public static DiskMark read(ByteReader in) {
    return new DiskMark(
        in.fixed64(), in.fixed64(), in.varint(), in.varint(), in.list(Stamp::read), in.fixed64());
  }
}
