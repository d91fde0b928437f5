package io.tallyhall.ledger.command;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.command.KeyRecord.Addition;
import io.tallyhall.ledger.command.KeyRecord.Charged;
import io.tallyhall.ledger.command.KeyRecord.Committed;
import io.tallyhall.ledger.command.KeyRecord.Denied;
import io.tallyhall.ledger.command.KeyRecord.LimitChange;
import io.tallyhall.ledger.command.KeyRecord.Recorded;
import io.tallyhall.ledger.command.KeyRecord.Unused;
import io.tallyhall.ledger.command.KeyRecord.Voided;
import io.tallyhall.ledger.command.KeyRecord.Work;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KeyRecord} as the store keeps it: any prefixes, its kind, and its fields. The store has
 * the time at which it ended, so other times are written relative to that. core/formats.md lists
 * the kinds that are reserved.
 */
public final class RecordCodec {
  private static final int CHARGED = 0;
  private static final int VERSION_1_CHARGE_DENIED = 1;
  private static final int VERSION_1_RESERVE_DENIED = 2;
  private static final int VOIDED = 3;
  private static final int RELEASED = 4;
  private static final int EXPIRED = 5;
  private static final int COMMITTED = 6;
  private static final int COMMITTED_SHORT = 7;
  private static final int LIMIT_CHANGE = 8;
  private static final int CHARGE_DENIED = 9;
  private static final int RESERVE_DENIED = 10;
  private static final int RECORDED = 11;

  /** A prefix with a limit's id, before the kind of some work. */
  private static final int PASSED_LIMIT = 12;

  /** A prefix with its age when stored, before a record as if stored that much earlier. */
  private static final int LATE = 13;

  private static final int REPORTED = 14;
  private static final int ADDITION = 15;
  private static final int BOUND = 17;
  private static final int SUSPENDED = 19;
  private static final int REFUND = 20;

  /** A prefix with the key's {@link Details}, before any other. */
  private static final int DETAILS = 18;

  // The flags of a refund.
  static final int WHOLE_REFUND = 1;
  static final int NAMED_BY_KEY = 2;
  private static final int ROOM_FOLLOWS = 4;

  /** The flags of a {@link #REPORTED} commit. */
  private static final int GROWN = 1;

  private static final int SHORT = 2;

  private RecordCodec() {}

  static void write(KeyRecord record, long endedAtMs, ByteWriter out) {
    long decidedAtMs = record.decidedAtMs();
    if (endedAtMs > decidedAtMs && takesItsTimeFromTheStore(record)) {
      write(record, decidedAtMs, out.u8(LATE).varint(endedAtMs - decidedAtMs));
      return;
    }
    if (record instanceof Work work && work.fit().namesLimit()) {
      out.u8(PASSED_LIMIT).varint(work.fit().passedLimit());
    }
    switch (record) {
      case Charged charged -> writeCharge(charged.cost(), out);
      case Denied denied when denied.limit() == Denied.SUSPENDED ->
          denied.cost().write(out.u8(SUSPENDED).bool(denied.reservation()));
      case Denied denied -> {
        denied.cost().write(out.u8(denied.reservation() ? RESERVE_DENIED : CHARGE_DENIED));
        out.varint(denied.limit()).varint(denied.resetsAtMs() - endedAtMs);
      }
      case Voided _ -> out.u8(VOIDED);
      case KeyRecord.Bound bound -> out.u8(BOUND).varint(bound.offset());
      case Unused unused -> {
        out.u8(unused.state() == HoldState.RELEASED ? RELEASED : EXPIRED);
        writeHold(endedAtMs, decidedAtMs, unused.expiresAtMs(), unused.cost(), out);
      }
      case Committed made -> writeCommit(made, endedAtMs, out);
      case Recorded recorded -> writeWork(recorded, out.u8(RECORDED));
      case Addition added -> {
        added.link().write(out.u8(ADDITION));
        writeWork(added, out);
      }
      case KeyRecord.Refund refund -> {
        refund.cost().write(out.u8(REFUND).varint(refund.keyDecidedAtMs()));
        ReturnedRoom returned = refund.returned();
        out.u8(
            refundFlags(refund.whole(), refund.isNamedByItsKey())
                | (returned == null ? 0 : ROOM_FOLLOWS));
        if (returned != null) {
          returned.write(out);
        }
      }
      case LimitChange made -> {
        made.change().write(out.u8(LIMIT_CHANGE));
        out.varint(made.limitSetVersion());
      }
    }
  }

  /** Must come before the rest of the record. */
  public static ByteWriter writeDetails(@Nullable Details details, ByteWriter out) {
    if (details != null) {
      details.write(true, out.u8(details.item() == null ? DETAILS : LineItem.RECORD_PREFIX));
    }
    return out;
  }

  static @Nullable Details readDetails(ByteReader in) {
    return in.skipIfNext(DETAILS) || in.skipIfNext(LineItem.RECORD_PREFIX)
        ? Details.read(true, in)
        : null;
  }

  public static void writeCharge(Cost cost, ByteWriter out) {
    cost.write(out.u8(CHARGED));
  }

  /** Of a hold with no report, all of which fitted. */
  public static void writeWholeCommit(HoldTerms hold, Cost asked, long endedAtMs, ByteWriter out) {
    writeHold(endedAtMs, hold.decidedAtMs(), hold.expiresAtMs(), hold.cost(), out.u8(COMMITTED));
    asked.write(out);
  }

  private static boolean takesItsTimeFromTheStore(KeyRecord record) {
    return record instanceof Charged
        || record instanceof Denied
        || record instanceof Recorded
        || record instanceof Addition
        || record instanceof KeyRecord.Refund;
  }

  static int refundFlags(boolean whole, boolean isNamedByItsKey) {
    return (whole ? WHOLE_REFUND : 0) | (isNamedByItsKey ? NAMED_BY_KEY : 0);
  }

  private static KeyRecord readRefund(long endedAtMs, ByteReader in) {
    long keyDecidedAtMs = in.varint();
    Cost cost = Cost.read(in);
    int flags = in.upTo(WHOLE_REFUND | NAMED_BY_KEY | ROOM_FOLLOWS);
    return new KeyRecord.Refund(
        endedAtMs,
        keyDecidedAtMs,
        cost,
        (flags & WHOLE_REFUND) != 0,
        (flags & NAMED_BY_KEY) != 0,
        (flags & ROOM_FOLLOWS) == 0 ? null : ReturnedRoom.read(in));
  }

  private static void writeCommit(Committed made, long endedAtMs, ByteWriter out) {
    boolean whole = made.asked().equals(made.charged());
    Cost size = made.reportedSize();
    Cost grownTo = made.cost().equals(size) ? null : size;
    if (size == null) {
      out.u8(whole ? COMMITTED : COMMITTED_SHORT);
    } else {
      out.u8(REPORTED).u8((grownTo == null ? 0 : GROWN) | (whole ? 0 : SHORT));
    }
    writeHold(endedAtMs, made.decidedAtMs(), made.expiresAtMs(), made.cost(), out);
    made.asked().write(out);
    if (!whole) {
      made.charged().write(out);
    }
    if (grownTo != null) {
      grownTo.write(out);
    }
  }

  private static void writeHold(
      long endedAtMs, long decidedAtMs, long expiresAtMs, Cost cost, ByteWriter out) {
    cost.write(out.varint(endedAtMs - decidedAtMs).varint(expiresAtMs - decidedAtMs));
  }

  private static void writeWork(Work work, ByteWriter out) {
    work.asked().write(out);
    work.charged().write(out);
  }

  static KeyRecord read(long storedAtMs, ByteReader in) {
    readDetails(in);
    int kind = in.u8();
    long endedAtMs = storedAtMs;
    if (kind == LATE) {
      endedAtMs -= in.varint();
      kind = in.u8();
    }
    if (kind != PASSED_LIMIT) {
      return read(kind, endedAtMs, in);
    }
    int limit = in.upTo(LimitSet.MAX_LIMITS_EVER);
    if (read(in.u8(), endedAtMs, in) instanceof Work work) {
      return work.with(new Fit(work.charged(), limit));
    }
    throw new MalformedException("only a commit or a record can pass a limit");
  }

  private static KeyRecord read(int kind, long endedAtMs, ByteReader in) {
    return switch (kind) {
      case CHARGED -> new Charged(endedAtMs, Cost.read(in));
      case VERSION_1_CHARGE_DENIED, VERSION_1_RESERVE_DENIED ->
          readDenial(endedAtMs, kind == VERSION_1_RESERVE_DENIED, in);
      case CHARGE_DENIED, RESERVE_DENIED ->
          readDenial(endedAtMs, kind == RESERVE_DENIED, in).resettingAt(endedAtMs + in.varint());
      case SUSPENDED -> Denied.bySuspension(endedAtMs, in.bool(), Cost.read(in));
      case VOIDED -> new Voided(endedAtMs);
      case BOUND -> new KeyRecord.Bound(endedAtMs, in.varint());
      case RELEASED, EXPIRED -> {
        long decidedAtMs = endedAtMs - in.varint();
        yield new Unused(
            decidedAtMs,
            decidedAtMs + in.varint(),
            Cost.read(in),
            kind == RELEASED ? HoldState.RELEASED : HoldState.EXPIRED);
      }
      case COMMITTED -> readCommit(endedAtMs, 0, false, in);
      case COMMITTED_SHORT -> readCommit(endedAtMs, SHORT, false, in);
      case REPORTED -> readCommit(endedAtMs, in.u8(), true, in);
      case ADDITION ->
          new Addition(endedAtMs, EndedHold.Link.read(in), Cost.read(in), Fit.of(Cost.read(in)));
      case RECORDED -> new Recorded(endedAtMs, Cost.read(in), Fit.of(Cost.read(in)));
      case REFUND -> readRefund(endedAtMs, in);
      case LIMIT_CHANGE -> new LimitChange(endedAtMs, PastChange.read(in), in.varint());
      case PASSED_LIMIT -> throw new MalformedException("a record names one passed limit");
      case LATE -> throw new MalformedException("a record's age comes first, and once");
      default -> throw new MalformedException("no record is of the kind " + kind);
    };
  }

  private static Denied readDenial(long endedAtMs, boolean reservation, ByteReader in) {
    return new Denied(
        endedAtMs,
        reservation,
        Cost.read(in),
        in.upTo(LimitSet.MAX_LIMITS_EVER),
        Denied.NOT_RECORDED);
  }

  private static Committed readCommit(long endedAtMs, int flags, boolean reported, ByteReader in) {
    long decidedAtMs = endedAtMs - in.varint();
    long expiresAtMs = decidedAtMs + in.varint();
    Cost cost = Cost.read(in);
    Cost asked = Cost.read(in);
    Fit fit = Fit.of((flags & SHORT) == 0 ? asked : Cost.read(in));
    Cost size = (flags & GROWN) == 0 ? cost : Cost.read(in);
    return new Committed(decidedAtMs, expiresAtMs, cost, asked, fit, reported ? size : null);
  }
}
