package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What a period has yet to roll over. A period takes this from the stored one before it, as it does
 * its size.
 *
 * @param upTo the balance at which it stops; 0 if the period has nothing more to roll over
 * @param withGap whether the periods after it that nobody opened have yet to roll over too
 */
public record Rollover(long upTo, boolean withGap) {
  public static final Rollover NONE = new Rollover(0, false);

  public static Rollover of(LimitSpec spec) {
    long upTo = spec.extras().rollover();
    return upTo == 0 ? NONE : new Rollover(upTo, true);
  }

  public Rollover withoutGap() {
    return new Rollover(upTo, false);
  }

  void write(ByteWriter out) {
    out.varint(upTo).bool(withGap);
  }

  static Rollover read(ByteReader in) {
    return new Rollover(in.varint(), in.bool());
  }
}
