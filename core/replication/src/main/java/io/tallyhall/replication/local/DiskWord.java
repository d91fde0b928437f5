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
  byte[] encode() {
    return yours.write(mine.write(new ByteWriter())).bool(recalled).toArray();
  }

  static DiskWord decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DiskWord(DiskMark.read(in), DiskMark.read(in), in.bool());
  }
}
