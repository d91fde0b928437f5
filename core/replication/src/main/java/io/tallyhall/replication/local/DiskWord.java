package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.RunHistory.Verdict;

/**
 * What one node tells another about their disks.
 *
 * @param mine for the receiver to remember, in place of the last
 * @param yours what the sender remembers of the receiver
 * @param recalled the sender has {@code yours} from its own disk, and did not hear it in this run
 * @param weighedRun of the stamp that the receiver last said it remembers of the sender
 * @param verdict what the sender's disk knows of that stamp
 */
record DiskWord(DiskMark mine, DiskMark yours, boolean recalled, long weighedRun, Verdict verdict) {

  byte[] encode() {
    return yours
        .write(mine.write(new ByteWriter()))
        .bool(recalled)
        .fixed64(weighedRun)
        .u8(verdict.ordinal())
        .toArray();
  }

  static DiskWord decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DiskWord(
        DiskMark.read(in), DiskMark.read(in), in.bool(), in.fixed64(), in.oneOf(Verdict.values()));
  }
}
