package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.wallet.Usage;

/** What ties one holder's allotment to a wallet. Most allotments have none. */
final class Tally {
  /** How home's wallet has the period. The order is part of the disk format. */
  enum Stage {
    ABSENT,
    /** It is current, and calls on its open span are counted in sums. */
    OPEN,
    /** It is current, and the order of all its calls matters. */
    EACH_CALL,
    /** It is replaced or over, but not final. */
    CLOSED
  }

  /** Whether the other holders have reported in this round. The order is stored too. */
  enum Count {
    UNASKED,
    AWAITED,
    COMPLETE
  }

  /** Never changed. */
  static final Tally NONE = new Tally();

  /**
   * Home keeps here the usage that other holders have reported. Each of those keeps its own reports
   * as a negative amount, so that a sum over all holders counts them once.
   */
  Usage told = Usage.NONE;

  // Only home has the rest.
  /** The usage that the wallet has counted so far. */
  Usage counted = Usage.NONE;

  Stage stage = Stage.ABSENT;
  Count count = Count.UNASKED;

  /** See {@link Statement#keptForHolds}. */
  long keptForHolds;

  /** See {@link Statement#aboveItsSize}. */
  long aboveItsSize;

  boolean keepsGathered() {
    return count == Count.AWAITED || stage == Stage.EACH_CALL || stage == Stage.CLOSED;
  }

  /** How far the cap would fall if all that is used and held were given back. */
  long falling() {
    return keptForHolds + aboveItsSize;
  }

  Tally copy() {
    Tally copy = new Tally();
    copy.told = told;
    copy.counted = counted;
    copy.stage = stage;
    copy.count = count;
    copy.keptForHolds = keptForHolds;
    copy.aboveItsSize = aboveItsSize;
    return copy;
  }

  void write(ByteWriter out) {
    told.write(out);
    counted.write(out);
    out.u8(stage.ordinal()).u8(count.ordinal()).varint(keptForHolds).varint(aboveItsSize);
  }

  static Tally read(ByteReader in) {
    Tally tally = new Tally();
    tally.told = Usage.read(in);
    tally.counted = Usage.read(in);
    tally.stage = in.oneOf(Stage.values());
    tally.count = in.oneOf(Count.values());
    tally.keptForHolds = in.varint();
    tally.aboveItsSize = in.varint();
    return tally;
  }
}
