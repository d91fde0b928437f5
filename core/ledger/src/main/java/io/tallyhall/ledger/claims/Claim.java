package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.List;

/**
 * What home must know of a request to judge it. It has no key.
 *
 * @param timeMs the request's {@code decided_at}, which selects the periods
 * @param expiresAtMs when a new or growing hold will expire; 0 for anything else
 */
public record Claim(Kind kind, long timeMs, long expiresAtMs, List<Line> lines) {
  /** The order is part of the disk format. */
  public enum Kind {
    /** A charge or reservation: all limits pay, or none. */
    ADMISSION,
    /** Work with no hold: each limit pays what it can. */
    RECORD,
    /** The end of a hold: each limit gets back what is unused, or pays what it can of an excess. */
    SETTLEMENT,
    /** More for an open hold: all limits pay, or none. From cluster format 6. */
    GROWTH;

    public boolean isAllOrNone() {
      return this == ADMISSION || this == GROWTH;
    }

    /** If so, the claim has the time at which that hold was admitted. */
    public boolean isOnHold() {
      return this == SETTLEMENT || this == GROWTH;
    }
  }

  /** One limit's part. {@code held} is what the hold that ends took from it. */
  public record Line(int limit, Period period, long held, long asked) {
    public Budget budget() {
      return new Budget(limit, period.startMs());
    }

    /** What the pool must pay; negative for what it gets back. */
    public long need() {
      return asked - held;
    }
  }

  public boolean isReservation() {
    return expiresAtMs != 0;
  }

  public void write(ByteWriter out) {
    out.u8(kind.ordinal()).varint(timeMs).varint(expiresAtMs);
    out.list(
        lines,
        (line, to) -> {
          line.period.write(to.varint(line.limit));
          to.varint(line.held).varint(line.asked);
        });
  }

  public static Claim read(ByteReader in) {
    return new Claim(
        in.oneOf(KINDS),
        in.varint(),
        in.varint(),
        in.list(
            from ->
                new Line(
                    from.upTo(LimitSet.MAX_LIMITS_EVER),
                    Period.read(from),
                    from.varint(),
                    from.varint())));
  }

  private static final Kind[] KINDS = Kind.values();
}
