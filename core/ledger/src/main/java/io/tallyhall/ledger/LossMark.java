package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import java.util.function.Consumer;

/**
 * Until when a range may have lost keys, by going on after a vouch or on old disks. The span has no
 * start, since a key may be first sent long before it is decided.
 */
public final class LossMark implements LedgerPart<LossMark> {
  /** A caller whose clock is this far ahead still falls within the span. */
  private static final long CLOCK_SLACK_MS = 60_000;

  private long untilMs;

  /** The news comes in an entry without a time, so the span is open until the next stamp. */
  private boolean awaitsStamp;

  private long endsBeforeStampMs;

  /** Commits that were made at least that long ago may be lost. */
  public void note(long millisSince) {
    open(Math.max(0, millisSince - CLOCK_SLACK_MS));
  }

  public boolean awaitsStamp() {
    return awaitsStamp;
  }

  /** Whether an unknown key that was first sent then (0 if unknown) may have been decided. */
  public boolean covers(long firstSentAtMs) {
    return firstSentAtMs != 0 && (awaitsStamp || firstSentAtMs < untilMs);
  }

  void stamp(long timeMs) {
    if (awaitsStamp) {
      untilMs = Math.max(untilMs, timeMs - endsBeforeStampMs);
      awaitsStamp = false;
    }
  }

  private void open(long beforeStampMs) {
    endsBeforeStampMs = awaitsStamp ? Math.min(endsBeforeStampMs, beforeStampMs) : beforeStampMs;
    awaitsStamp = true;
  }

  @Override
  public LossMark cut(Ledger ledger, Bounds upper, long generation) {
    var copy = new LossMark();
    copy.untilMs = untilMs;
    copy.awaitsStamp = awaitsStamp;
    copy.endsBeforeStampMs = endsBeforeStampMs;
    return copy;
  }

  @Override
  public Consumer<LedgerImage.Writer> freeze() {
    long until = untilMs;
    long opened = awaitsStamp ? endsBeforeStampMs + 1 : 0;
    return until == 0 && opened == 0
        ? _ -> {}
        : image -> image.begin(LedgerImage.Item.LOSS_MARK).varint(until).varint(opened);
  }

  @Override
  public void join(LedgerImage.Item item, LedgerImage.Reader image) {
    ByteReader in = image.get();
    untilMs = Math.max(untilMs, in.varint());
    long opened = in.varint();
    if (opened > 0) {
      open(opened - 1);
    }
  }

  @Override
  public long heapBytes() {
    return 0;
  }
}
