package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * In that run, a node had synced the group's log through a committed {@code index}.
 *
 * @param membersSince the index of the last change of members that it had applied
 */
public record DiskMark(long run, long group, long index, long membersSince) {
  /** Every disk has this much. */
  public static final DiskMark NONE = new DiskMark(0, 0, 0, 0);

  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run).fixed64(group).varint(index).varint(membersSince);
  }

  public static DiskMark read(ByteReader in) {
    return new DiskMark(in.fixed64(), in.fixed64(), in.varint(), in.varint());
  }
}
