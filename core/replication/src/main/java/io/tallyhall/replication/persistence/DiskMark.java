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
 */
public record DiskMark(long run, long group, long index, long membersSince, List<Stamp> stamps) {
  /** Every disk has this much. */
  public static final DiskMark NONE = new DiskMark(0, 0, 0, 0, List.of());

  public static final int MAX_STAMPS = 32;

  public Stamp lastStamp() {
    return stamps.isEmpty() ? Stamp.NONE : stamps.getLast();
  }

  public boolean hasStamps() {
    return !lastStamp().equals(Stamp.NONE);
  }

  /** All that stays true of a node once it may have dropped the group. */
  public DiskMark withoutCommit() {
    return new DiskMark(run, 0, 0, 0, stamps);
  }

  /**
   * Of a former peer, once this disk has gone on without it. An old copy of that peer's disk does
   * not ask here what it has lost, so the stamps are only for others to compare with.
   */
  public DiskMark outlived() {
    return new DiskMark(0, 0, 0, 0, stamps);
  }

  public boolean isOutlived() {
    return run == 0;
  }

  public DiskMark withOnly(Stamp stamp) {
    return new DiskMark(run, group, index, membersSince, List.of(stamp));
  }

  /**
   * The later mark, with what this one knows of the runs before it. An old disk's stamp replaces
   * none: after its next restart it would not learn again what it has lost.
   */
  public DiskMark then(DiskMark later) {
    Stamp latest = later.lastStamp();
    List<Stamp> all =
        latest.time() <= lastStamp().time()
            ? stamps
            : Stream.concat(
                    stamps.stream().filter(one -> one.run() != latest.run()), Stream.of(latest))
                .toList();
    List<Stamp> kept = List.copyOf(all.subList(Math.max(0, all.size() - MAX_STAMPS), all.size()));
    return new DiskMark(later.run, later.group, later.index, later.membersSince, kept);
  }

  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run)
        .fixed64(group)
        .varint(index)
        .varint(membersSince)
        .list(stamps, Stamp::write);
  }

  public static DiskMark read(ByteReader in) {
    return new DiskMark(in.fixed64(), in.fixed64(), in.varint(), in.varint(), in.list(Stamp::read));
  }
}
