package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What one node tells another about their disks.
 *
 * @param mine for the receiver to remember, in place of the last
 * @param yours what the sender remembers of the receiver
 */
record DiskWord(Mark mine, Mark yours) {

  /**
   * In that run, a node had synced the group's log through a committed {@code index}.
   *
   * @param membersSince the index of the last change of members that it had applied
   */
  record Mark(long run, long group, long index, long membersSince) {
    /** Every disk has this much. */
    static final Mark NONE = new Mark(0, 0, 0, 0);

    private ByteWriter write(ByteWriter out) {
      return out.fixed64(run).fixed64(group).varint(index).varint(membersSince);
    }

    private static Mark read(ByteReader in) {
      return new Mark(in.fixed64(), in.fixed64(), in.varint(), in.varint());
    }
  }

  byte[] encode() {
    return yours.write(mine.write(new ByteWriter())).toArray();
  }

  static DiskWord decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DiskWord(Mark.read(in), Mark.read(in));
  }
}
