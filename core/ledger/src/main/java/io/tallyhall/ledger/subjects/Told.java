package io.tallyhall.ledger.subjects;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.ToldThresholds;
import org.jspecify.annotations.Nullable;

/**
 * What has been said of one counter's thresholds, from cluster format 9.
 *
 * @param rearmings tells the alerts of one threshold apart
 * @param stint the version of the latest of its limit's changes by which it has been judged
 */
record Told(ToldThresholds thresholds, long rearmings, long stint) {
  /** For a counter that goes on from two. */
  static @Nullable Told ofBoth(@Nullable Told one, @Nullable Told other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return new Told(
        one.thresholds.plus(other.thresholds),
        Math.max(one.rearmings, other.rearmings),
        Math.max(one.stint, other.stint));
  }

  void write(ByteWriter out) {
    thresholds.write(out);
    out.varint(rearmings).varint(stint);
  }

  static Told read(ByteReader in) {
    return new Told(ToldThresholds.read(in), in.varint(), in.varint());
  }
}
