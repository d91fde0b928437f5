package io.tallyhall.ledger.state;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.OptionalLong;

/**
 * Until when a range may have lost keys, by going on after a vouch or on old disks. The span has no
 * start, since a key may be first sent long before it is decided.
 */
public final class LossMark {
  /** A caller whose clock is this far ahead still falls within the span. */
  private static final long CLOCK_SLACK_MS = 60_000;

  /** Far more than a holder can make. */
  private static final long CLAIMS_IN_A_MS = 1 << 16;

  private long untilMs;

  /** The news comes in an entry without a time, so the span is open until the next stamp. */
  private boolean awaitsStamp;

  private long endsBeforeStampMs;

  /**
   * Commits that were made at least that long ago may be lost. Without a time the news is old, but
   * it has left no mark if this replica or its leader then ran release 0.6.0.
   */
  public void note(OptionalLong millisSince) {
    if (millisSince.isPresent() || !isSet()) {
      open(Math.max(0, millisSince.orElse(0) - CLOCK_SLACK_MS));
    }
  }

  public boolean awaitsStamp() {
    return awaitsStamp;
  }

  /** Whether an unknown key that was first sent then (0 if unknown) may have been decided. */
  public boolean covers(long firstSentAtMs) {
    return firstSentAtMs != 0 && (awaitsStamp || firstSentAtMs < untilMs);
  }

  /** Each claim that may have been lost had a lower number. Not known while it awaits its stamp. */
  long firstUnusedClaim() {
    return untilMs * CLAIMS_IN_A_MS;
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

  public boolean isSet() {
    return awaitsStamp || untilMs != 0;
  }

  LossMark copy() {
    var copy = new LossMark();
    copy.untilMs = untilMs;
    copy.awaitsStamp = awaitsStamp;
    copy.endsBeforeStampMs = endsBeforeStampMs;
    return copy;
  }

  public void write(ByteWriter out) {
    out.varint(untilMs).varint(awaitsStamp ? endsBeforeStampMs + 1 : 0);
  }

  public void join(ByteReader in) {
    untilMs = Math.max(untilMs, in.varint());
    long opened = in.varint();
    if (opened > 0) {
      open(opened - 1);
    }
  }
}
