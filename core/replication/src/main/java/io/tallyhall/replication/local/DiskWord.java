package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import io.tallyhall.replication.persistence.RunHistory.Verdict;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node tells another about their disks.
 *
 * @param mine for the receiver to remember, in place of the last
 * @param yours what the sender remembers of the receiver
 * @param recalled the sender has {@code yours} from its own disk, and did not hear it in this run
 * @param weighedRun of the stamp that the receiver last said it remembers of the sender
 * @param verdict what the sender's disk knows of that stamp
 * @param asksAboutOthers the sender wants {@code others} in the words that it gets
 * @param others what the sender remembers of third nodes, if it was asked
 */
record DiskWord(
    DiskMark mine,
    DiskMark yours,
    boolean recalled,
    long weighedRun,
    Verdict verdict,
    boolean asksAboutOthers,
    @Nullable Map<Long, List<Stamp>> others) {

  /** Whether the sender knows the receiver's run in which that mark's last was first heard of. */
  boolean knowsWitnessRunOf(DiskMark mark) {
    return yours.stamps().stream().anyMatch(one -> one.run() == mark.heardIn());
  }

  byte[] encode() {
    ByteWriter out =
        yours
            .write(mine.write(new ByteWriter()))
            .bool(recalled)
            .fixed64(weighedRun)
            .u8(verdict.ordinal())
            .bool(asksAboutOthers)
            .bool(others != null);
    if (others != null) {
      out.list(
          others.entrySet(),
          (one, to) -> to.fixed64(one.getKey()).list(one.getValue(), Stamp::write));
    }
    return out.toArray();
  }

  static DiskWord decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DiskWord(
        DiskMark.read(in),
        DiskMark.read(in),
        in.bool(),
        in.fixed64(),
        in.oneOf(Verdict.values()),
        in.bool(),
        in.bool() ? readOthers(in) : null);
  }

  private static Map<Long, List<Stamp>> readOthers(ByteReader in) {
    Map<Long, List<Stamp>> others = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      others.put(in.fixed64(), in.list(Stamp::read));
    }
    return others;
  }
}
