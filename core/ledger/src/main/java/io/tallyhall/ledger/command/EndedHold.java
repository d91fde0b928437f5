package io.tallyhall.ledger.command;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/**
 * A hold that expired or was committed, and all that has been billed under its key.
 *
 * <p>A record never changes, so each later report that bills more adds a record of its own. These
 * are numbered from 1 without gaps, and each sums up those before it. They share the first half of
 * the key's hash, so no split parts them from the hold's record.
 *
 * @param last the newest addition, if there is one
 */
public record EndedHold(KeyRecord.HoldEnd end, KeyRecord.@Nullable Addition last) {
  private static final long TRACE_EVERY_MS = 600_000;

  /**
   * An addition's place after its hold.
   *
   * @param holdDecidedAtMs tells this hold from one that used the key before it was forgotten
   * @param before all the work that was billed until then
   * @param fitBefore how much of that fitted
   * @param releases whether it stands for the release of an expired hold, which no addition follows
   * @param previousAtMs the time of the key's record before it; 0 before format 7
   */
  public record Link(
      long holdDecidedAtMs,
      long number,
      Cost before,
      Fit fitBefore,
      boolean releases,
      long previousAtMs) {
    /** In the stored number, from format 7. */
    private static final long RELEASES = 1L << 62;

    private static final long PREVIOUS_FOLLOWS = 1L << 61;

    public Link(long holdDecidedAtMs, long number, Cost before, Fit fitBefore) {
      this(holdDecidedAtMs, number, before, fitBefore, false, 0);
    }

    public Link asRelease() {
      return new Link(holdDecidedAtMs, number, before, fitBefore, true, previousAtMs);
    }

    void write(ByteWriter out) {
      long flags = (releases ? RELEASES : 0) | (previousAtMs == 0 ? 0 : PREVIOUS_FOLLOWS);
      before.write(out.varint(holdDecidedAtMs).varint(number | flags));
      fitBefore.charged().write(out);
      out.varint(fitBefore.passedLimit() + 1L);
      if (previousAtMs != 0) {
        out.varint(previousAtMs);
      }
    }

    static Link read(ByteReader in) {
      long holdDecidedAtMs = in.varint();
      long number = in.varint();
      return new Link(
          holdDecidedAtMs,
          number & ~(RELEASES | PREVIOUS_FOLLOWS),
          Cost.read(in),
          new Fit(Cost.read(in), in.upTo(LimitSet.MAX_LIMITS_EVER + 1) - 1),
          (number & RELEASES) != 0,
          (number & PREVIOUS_FOLLOWS) == 0 ? 0 : in.varint());
    }
  }

  /** Whether a report may bill more under the key of that record. */
  public static boolean takesReports(KeyRecord record) {
    return record instanceof KeyRecord.HoldEnd end && end.state() != HoldState.RELEASED;
  }

  /** Of the addition with that number. This is part of the disk format. */
  public static Position positionOf(Position key, long holdDecidedAtMs, long number) {
    long offset = holdDecidedAtMs * 0x9e3779b97f4a7c15L + number;
    return new Position(key.workspace(), key.keyHigh(), key.keyLow() + offset);
  }

  /**
   * Where additions leave an empty record, from cluster format 9. They are found only through their
   * hold's record, which expires sooner, and a caller must not then take the key for unused. This
   * is part of the disk format.
   */
  public static Position traceOf(Position key) {
    return positionOf(key, 0, -1);
  }

  /** The store's margin covers one that follows soon after the key's last record. */
  public static boolean needsATrace(KeyRecord.Addition added) {
    return added.decidedAtMs() / TRACE_EVERY_MS != added.link().previousAtMs() / TRACE_EVERY_MS;
  }

  /** If so, a commit is a final report. */
  public boolean hasReport() {
    return (last != null && last.link().number() > (isReleased() ? 1 : 0))
        || reportedSize() != null;
  }

  /** Whether it was released after it had expired, so that it will never bill anything. */
  public boolean isReleased() {
    return last != null && last.link().releases();
  }

  /** What a commit of the whole hold bills. */
  public Cost size() {
    Cost size = reportedSize();
    return size == null ? end.cost() : size.atLeast(end.cost());
  }

  /** All the work, on every reserved meter. */
  public Cost billed() {
    if (last != null) {
      return last.totals();
    }
    return end instanceof KeyRecord.Work work ? work.asked() : end.cost().beyond(end.cost());
  }

  /** Of all the work. */
  public Fit fit() {
    if (last == null) {
      return end instanceof KeyRecord.Work work ? work.fit() : Fit.of(billed());
    }
    Fit before = last.link().fitBefore();
    Fit naming = last.fit().namesLimit() ? last.fit() : before;
    return new Fit(before.charged().plus(last.charged()), naming.passedLimit());
  }

  /** When work was last billed after the hold's end, if any was. */
  public @Nullable Long addedAtMs() {
    return last == null || last.asked().isZero() ? null : last.decidedAtMs();
  }

  public Link nextLink(boolean usesFormat7) {
    KeyRecord previous = last == null ? end : last;
    return new Link(
        end.decidedAtMs(),
        last == null ? 1 : last.link().number() + 1,
        billed(),
        fit(),
        false,
        usesFormat7 ? previous.decidedAtMs() : 0);
  }

  private @Nullable Cost reportedSize() {
    return end instanceof KeyRecord.Committed committed ? committed.reportedSize() : null;
  }
}
