package io.tallyhall.ledger;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/**
 * A key's finished outcome, which never changes. A one-meter charge encodes to about four bytes.
 */
public sealed interface KeyRecord extends KeyState {
  record Charged(long decidedAtMs, Cost cost) implements KeyRecord {
    static void write(Cost cost, ByteWriter out) {
      cost.write(out.u8(Kind.CHARGED.ordinal()));
    }
  }

  /**
   * @param limit the id of the limit that had no room
   * @param resetsAtMs the end of its period, which the record may outlive
   */
  record Denied(long decidedAtMs, boolean reservation, Cost cost, int limit, long resetsAtMs)
      implements KeyRecord {
    /** The {@code resetsAtMs} of a record that version 1 wrote. */
    public static final long NOT_RECORDED = 0;

    public Denied resettingAt(long timeMs) {
      return new Denied(decidedAtMs, reservation, cost, limit, timeMs);
    }
  }

  /** A finish-only resend or a release came before any original. */
  record Voided(long decidedAtMs) implements KeyRecord {}

  /** How a hold ended. */
  sealed interface HoldEnd extends KeyRecord {
    long expiresAtMs();

    /** What its reserve asked for. */
    Cost cost();

    HoldState state();
  }

  /** A hold that was given back: {@code RELEASED} or {@code EXPIRED}. */
  record Unused(long decidedAtMs, long expiresAtMs, Cost cost, HoldState state)
      implements HoldEnd {}

  /** Work that was billed once it was done. */
  sealed interface Work extends KeyRecord {
    Cost asked();

    Fit fit();

    /** The part of {@link #asked} that fitted every limit. */
    default Cost charged() {
      return fit().charged();
    }

    Work with(Fit fit);
  }

  /**
   * @param reportedSize null unless the key has a report; then what it held at its end
   */
  record Committed(
      long decidedAtMs,
      long expiresAtMs,
      Cost cost,
      Cost asked,
      Fit fit,
      @Nullable Cost reportedSize)
      implements Work, HoldEnd {
    private static final int GROWN = 1;
    private static final int SHORT = 2;

    @Override
    public HoldState state() {
      return HoldState.COMMITTED;
    }

    @Override
    public Committed with(Fit newFit) {
      return new Committed(decidedAtMs, expiresAtMs, cost, asked, newFit, reportedSize);
    }

    private void writeReported(long endedAtMs, Cost size, ByteWriter out) {
      int flags = (size.equals(cost) ? 0 : GROWN) | (asked.equals(charged()) ? 0 : SHORT);
      out.u8(Kind.REPORTED.ordinal()).u8(flags);
      cost.write(out.varint(endedAtMs - decidedAtMs).varint(expiresAtMs - decidedAtMs));
      asked.write(out);
      if ((flags & SHORT) != 0) {
        charged().write(out);
      }
      if ((flags & GROWN) != 0) {
        size.write(out);
      }
    }

    private static Committed read(long endedAtMs, int flags, boolean reported, ByteReader in) {
      long decidedAtMs = endedAtMs - in.varint();
      long expiresAtMs = decidedAtMs + in.varint();
      Cost cost = Cost.read(in);
      Cost asked = Cost.read(in);
      Fit fit = Fit.of((flags & SHORT) == 0 ? asked : Cost.read(in));
      Cost size = (flags & GROWN) == 0 ? cost : Cost.read(in);
      return new Committed(decidedAtMs, expiresAtMs, cost, asked, fit, reported ? size : null);
    }

    static void write(
        long endedAtMs,
        long decidedAtMs,
        long expiresAtMs,
        Cost cost,
        Cost asked,
        Cost charged,
        ByteWriter out) {
      boolean whole = asked.equals(charged);
      out.u8((whole ? Kind.COMMITTED : Kind.COMMITTED_SHORT).ordinal());
      out.varint(endedAtMs - decidedAtMs).varint(expiresAtMs - decidedAtMs);
      cost.write(out);
      asked.write(out);
      if (!whole) {
        charged.write(out);
      }
    }
  }

  record Recorded(long decidedAtMs, Cost asked, Fit fit) implements Work {
    @Override
    public Recorded with(Fit newFit) {
      return new Recorded(decidedAtMs, asked, newFit);
    }
  }

  /**
   * Work that a report added after its hold had ended: see {@link EndedHold}.
   *
   * @param asked the excess over all that was billed before
   */
  record Addition(long decidedAtMs, EndedHold.Link link, Cost asked, Fit fit) implements Work {
    @Override
    public Addition with(Fit newFit) {
      return new Addition(decidedAtMs, link, asked, newFit);
    }

    /** All the key's work until this, on every reserved meter. */
    public Cost totals() {
      return link.before().plus(asked);
    }

    @Override
    public Position positionFor(Position key) {
      return EndedHold.positionOf(key, link.holdDecidedAtMs(), link.number());
    }
  }

  /** A PUT or DELETE, at {@link PastChange#positionOf} and so never under a decision's key. */
  record LimitChange(long decidedAtMs, PastChange change, long limitSetVersion)
      implements KeyRecord {}

  /** The first byte of a stored record. The order is part of the disk format. */
  enum Kind {
    CHARGED,
    VERSION_1_CHARGE_DENIED,
    VERSION_1_RESERVE_DENIED,
    VOIDED,
    RELEASED,
    EXPIRED,
    COMMITTED,
    COMMITTED_SHORT,
    LIMIT_CHANGE,
    CHARGE_DENIED,
    RESERVE_DENIED,
    RECORDED,
    /** Followed by a limit's id and a commit's or record's own kind. From cluster format 3. */
    PASSED_LIMIT,
    /**
     * Followed by its age when stored, and a record as if stored that much earlier. From cluster
     * format 5.
     */
    LATE,
    /** From cluster format 6, as is the next. */
    REPORTED,
    ADDITION
  }

  /** Where it is stored, if it is about that key. */
  default Position positionFor(Position key) {
    return key;
  }

  /** This record itself, unless it has something that nodes of cluster format 2 cannot read. */
  default KeyRecord asFormat2() {
    return this instanceof Work work && work.fit().namesLimit()
        ? work.with(Fit.of(work.charged()))
        : this;
  }

  /** The store keeps {@code endedAtMs} itself, so times are written relative to it. */
  default void write(long endedAtMs, ByteWriter out) {
    if (endedAtMs > decidedAtMs()
        && (this instanceof Charged
            || this instanceof Denied
            || this instanceof Recorded
            || this instanceof Addition)) {
      // These take their decided_at from the store.
      write(decidedAtMs(), out.u8(Kind.LATE.ordinal()).varint(endedAtMs - decidedAtMs()));
      return;
    }
    if (this instanceof Work work && work.fit().namesLimit()) {
      out.u8(Kind.PASSED_LIMIT.ordinal()).varint(work.fit().passedLimit());
    }
    switch (this) {
      case Charged charged -> Charged.write(charged.cost, out);
      case Denied denied -> {
        denied.cost.write(
            out.u8((denied.reservation ? Kind.RESERVE_DENIED : Kind.CHARGE_DENIED).ordinal()));
        out.varint(denied.limit).varint(denied.resetsAtMs - endedAtMs);
      }
      case Voided _ -> out.u8(Kind.VOIDED.ordinal());
      case Unused unused -> {
        out.u8((unused.state == HoldState.RELEASED ? Kind.RELEASED : Kind.EXPIRED).ordinal());
        out.varint(endedAtMs - unused.decidedAtMs).varint(unused.expiresAtMs - unused.decidedAtMs);
        unused.cost.write(out);
      }
      case Committed made when made.reportedSize != null ->
          made.writeReported(endedAtMs, made.reportedSize, out);
      case Addition added -> {
        added.link.write(out.u8(Kind.ADDITION.ordinal()));
        added.asked.write(out);
        added.charged().write(out);
      }
      case Committed made ->
          Committed.write(
              endedAtMs,
              made.decidedAtMs,
              made.expiresAtMs,
              made.cost,
              made.asked,
              made.charged(),
              out);
      case Recorded recorded -> {
        recorded.asked.write(out.u8(Kind.RECORDED.ordinal()));
        recorded.charged().write(out);
      }
      case LimitChange made -> {
        made.change.write(out.u8(Kind.LIMIT_CHANGE.ordinal()));
        out.varint(made.limitSetVersion);
      }
    }
  }

  static KeyRecord read(long storedAtMs, ByteReader in) {
    Kind kind = in.oneOf(Kind.values());
    long endedAtMs = storedAtMs;
    if (kind == Kind.LATE) {
      endedAtMs -= in.varint();
      kind = in.oneOf(Kind.values());
    }
    if (kind != Kind.PASSED_LIMIT) {
      return read(kind, endedAtMs, in);
    }
    int limit = in.upTo(LimitSet.MAX_LIMITS_EVER);
    if (read(in.oneOf(Kind.values()), endedAtMs, in) instanceof Work work) {
      return work.with(new Fit(work.charged(), limit));
    }
    throw new MalformedException("only a commit or a record can pass a limit");
  }

  private static KeyRecord read(Kind kind, long endedAtMs, ByteReader in) {
    return switch (kind) {
      case CHARGED -> new Charged(endedAtMs, Cost.read(in));
      case VERSION_1_CHARGE_DENIED, VERSION_1_RESERVE_DENIED ->
          readDenial(endedAtMs, kind == Kind.VERSION_1_RESERVE_DENIED, in);
      case CHARGE_DENIED, RESERVE_DENIED ->
          readDenial(endedAtMs, kind == Kind.RESERVE_DENIED, in)
              .resettingAt(endedAtMs + in.varint());
      case VOIDED -> new Voided(endedAtMs);
      case RELEASED, EXPIRED -> {
        long decidedAtMs = endedAtMs - in.varint();
        yield new Unused(
            decidedAtMs,
            decidedAtMs + in.varint(),
            Cost.read(in),
            kind == Kind.RELEASED ? HoldState.RELEASED : HoldState.EXPIRED);
      }
      case COMMITTED -> Committed.read(endedAtMs, 0, false, in);
      case COMMITTED_SHORT -> Committed.read(endedAtMs, Committed.SHORT, false, in);
      case REPORTED -> Committed.read(endedAtMs, in.u8(), true, in);
      case ADDITION ->
          new Addition(endedAtMs, EndedHold.Link.read(in), Cost.read(in), Fit.of(Cost.read(in)));
      case RECORDED -> new Recorded(endedAtMs, Cost.read(in), Fit.of(Cost.read(in)));
      case LIMIT_CHANGE -> new LimitChange(endedAtMs, PastChange.read(in), in.varint());
      case PASSED_LIMIT -> throw new MalformedException("a record names one passed limit");
      case LATE -> throw new MalformedException("a record's age comes first, and once");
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
}
