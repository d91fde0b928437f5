package io.tallyhall.ledger.budget;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a split workspace's home knows of a period between two censuses, from cluster format 9.
 *
 * @param leastWork a wallet has counted this, so a census with less is older
 * @param earlierLateWork what was late for a deletion, and is spent now that the limit is back
 * @param balance the alert that the period's work may have made due before its end or deletion
 * @param beforeChange the same before a waiting change; see {@link AlertWatch.Uncounted}
 */
public record Uncensused(
    long leastWork,
    long earlierLateWork,
    @Nullable ArmedBalance balance,
    @Nullable ArmedBalance beforeChange) {
  public static final Uncensused NONE = new Uncensused(0, 0, null, null);

  /**
   * An alert of a low balance, with the id and the amount that it had while its period ran.
   *
   * @param hasHadACensus since then. That one may have begun earlier, so the next is the last.
   */
  public record ArmedBalance(Position id, long below, boolean hasHadACensus) {
    public @Nullable ArmedBalance afterACensus() {
      return hasHadACensus ? null : new ArmedBalance(id, below, true);
    }

    private void write(ByteWriter out) {
      id.write(out);
      out.varint(below).bool(hasHadACensus);
    }

    private static ArmedBalance read(ByteReader in) {
      return new ArmedBalance(Position.read(in), in.varint(), in.bool());
    }
  }

  public Uncensused withLeastWork(long work) {
    return new Uncensused(work, earlierLateWork, balance, beforeChange);
  }

  public Uncensused havingSpent(long lateWork) {
    return new Uncensused(leastWork, Math.max(earlierLateWork, lateWork), balance, beforeChange);
  }

  public Uncensused withBalance(@Nullable ArmedBalance armed) {
    return new Uncensused(leastWork, earlierLateWork, armed, beforeChange);
  }

  public Uncensused withBeforeChange(@Nullable ArmedBalance armed) {
    return new Uncensused(leastWork, earlierLateWork, balance, armed);
  }

  void write(ByteWriter out) {
    out.varint(leastWork)
        .varint(earlierLateWork)
        .optional(balance, ArmedBalance::write)
        .optional(beforeChange, ArmedBalance::write);
  }

  static Uncensused read(ByteReader in) {
    return new Uncensused(
        in.varint(), in.varint(), in.optional(ArmedBalance::read), in.optional(ArmedBalance::read));
  }
}
