package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * In that run, a node had synced the group's log through a committed {@code index}.
 *
 * @param membersSince the index of the last change of members that it had applied
 * @param heardIn on a witness's disk, the lineage under which it heard this; otherwise 0
 */
public record DiskMark(long run, long group, long index, long membersSince, long heardIn) {
  /** Every disk has this much. */
  public static final DiskMark NONE = new DiskMark(0, 0, 0, 0, 0);

  public boolean hasCommit() {
    return index > 0;
  }

  public DiskMark asHeardIn(long lineage) {
    return new DiskMark(run, group, index, membersSince, lineage);
  }

  /** It has an empty list of stamps, as the stored marks of release 0.5.0 have a full one. */
  public ByteWriter write(ByteWriter out) {
    return out.fixed64(run)
        .fixed64(group)
        .varint(index)
        .varint(membersSince)
        .varint(0)
        .fixed64(heardIn);
  }

  public static DiskMark read(ByteReader in) {
    var mark = new DiskMark(in.fixed64(), in.fixed64(), in.varint(), in.varint(), 0);
    runsOfStamps(in);
    return mark.asHeardIn(in.fixed64());
  }

  /** Release 0.5.0 listed a node's runs, each with two times. */
  static List<Long> runsOfStamps(ByteReader in) {
    return in.list(DiskMark::runOfStamp);
  }

  static long runOfStamp(ByteReader in) {
    long run = in.fixed64();
    in.varint();
    in.varint();
    return run;
  }
}
