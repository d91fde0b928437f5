package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.persistence.RunHistory.Stamp;

/**
 * In that run, a node had synced the group's log through a committed {@code index}.
 *
 * @param membersSince the index of the last change of members that it had applied
 * @param stamp the last that it had synced, which may be of an earlier run
 */
public record DiskMark(long run, long group, long index, long membersSince, Stamp stamp) {
  /** Every disk has this much. */
  public static final DiskMark NONE = new DiskMark(0, 0, 0, 0, Stamp.NONE);

  public DiskMark with(Stamp later) {
    return new DiskMark(run, group, index, membersSince, later);
  }

  public ByteWriter write(ByteWriter out) {
    return stamp.write(out.fixed64(run).fixed64(group).varint(index).varint(membersSince));
  }

  public static DiskMark read(ByteReader in) {
    return new DiskMark(in.fixed64(), in.fixed64(), in.varint(), in.varint(), Stamp.read(in));
  }
}
