package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.persistence.DiskMark;

/**
 * What one node tells another about their disks.
 *
 * @param mine for the receiver to remember, in place of the last
 * @param yours what the sender remembers of the receiver
 * @param recalled the sender has {@code yours} from its own disk, which may be a snapshot
 */
record DiskWord(DiskMark mine, DiskMark yours, boolean recalled) {
  /**
   * A node of release 0.5.0 recovers only with a peer that has weighed the last run that it recalls
   * of that peer, and has said what it knows of third nodes. This finds no fault, and knows
   * nothing.
   */
  byte[] encode(long recalledRun) {
    ByteWriter out = yours.write(mine.write(new ByteWriter())).bool(recalled);
    return out.fixed64(recalledRun).u8(0).bool(false).bool(true).varint(0).toArray();
  }

  static DiskWord decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DiskWord(DiskMark.read(in), DiskMark.read(in), in.bool());
  }

  /** The run for the answer to that word to name; 0 unless it comes from release 0.5.0. */
  static long recalledRun(byte[] bytes) {
    var in = new ByteReader(bytes);
    long[] last = {0};
    DiskMark.read(in);
    DiskMark.read(in, run -> last[0] = run);
    return last[0];
  }
}
