package io.tallyhall.ledger.command;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Cost;
import org.jspecify.annotations.Nullable;

/**
 * A key's finished outcome, which never changes. A one-meter charge encodes to about four bytes.
 */
public sealed interface KeyRecord extends KeyState {
  record Charged(long decidedAtMs, Cost cost) implements KeyRecord {}

  /**
   * @param limit the id of the limit that had no room
   * @param resetsAtMs the end of its period, which the record may outlive
   */
  record Denied(long decidedAtMs, boolean reservation, Cost cost, int limit, long resetsAtMs)
      implements KeyRecord {
    /** The {@code resetsAtMs} of a record that version 1 wrote. */
    public static final long NOT_RECORDED = 0;

    /** The {@code limit} of a denial that a suspension made. */
    public static final int SUSPENDED = -1;

    public static Denied bySuspension(long decidedAtMs, boolean reservation, Cost cost) {
      return new Denied(decidedAtMs, reservation, cost, SUSPENDED, Answer.NEVER);
    }

    public Denied resettingAt(long timeMs) {
      return new Denied(decidedAtMs, reservation, cost, limit, timeMs);
    }
  }

  /** A finish-only resend or a release came before any original. */
  record Voided(long decidedAtMs) implements KeyRecord {}

  /**
   * At a key's own position: the key is a subject's, and is decided with that subject's counters.
   *
   * @param decidedAtMs when its retention begins
   */
  record Bound(long decidedAtMs, long offset) implements KeyRecord {}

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
    @Override
    public HoldState state() {
      return HoldState.COMMITTED;
    }

    @Override
    public Committed with(Fit newFit) {
      return new Committed(decidedAtMs, expiresAtMs, cost, asked, newFit, reportedSize);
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

  /**
   * A key's one refund. It lies beside the key's record, as an addition numbered 0 would.
   *
   * @param whole whether it was all that the key had billed
   * @param isNamedByItsKey whether its row's id leaves out the time of its key's decision, which a
   *     log may lack; from cluster format 7
   * @param returned null before cluster format 8
   */
  record Refund(
      long decidedAtMs,
      long keyDecidedAtMs,
      Cost cost,
      boolean whole,
      boolean isNamedByItsKey,
      @Nullable ReturnedRoom returned)
      implements KeyRecord {
    public static Position positionOf(Position key, long keyDecidedAtMs) {
      return EndedHold.positionOf(key, keyDecidedAtMs, 0);
    }

    @Override
    public Position positionFor(Position key) {
      return positionOf(key, keyDecidedAtMs);
    }
  }

  /** A PUT or DELETE, at {@link PastChange#positionOf} and so never under a decision's key. */
  record LimitChange(long decidedAtMs, PastChange change, long limitSetVersion)
      implements KeyRecord {}

  /** The work that it billed, with any shortfall; null if it is no bill. */
  default @Nullable Cost billed() {
    return switch (this) {
      case Charged charged -> charged.cost();
      case Addition added when added.asked().isZero() -> null;
      case Work work -> work.asked();
      default -> null;
    };
  }

  /** Where it is stored, if it is about that key. */
  default Position positionFor(Position key) {
    return key;
  }

  /** The reverse of {@link #positionFor}. */
  default Position keyFrom(Position stored) {
    long besideKey = positionFor(Position.MIN).keyLow();
    return new Position(stored.workspace(), stored.keyHigh(), stored.keyLow() - besideKey);
  }

  /** This record itself, unless it has something that nodes of cluster format 2 cannot read. */
  default KeyRecord asFormat2() {
    return this instanceof Work work && work.fit().namesLimit()
        ? work.with(Fit.of(work.charged()))
        : this;
  }

  default void write(long endedAtMs, ByteWriter out) {
    RecordCodec.write(this, endedAtMs, out);
  }

  default void write(long endedAtMs, @Nullable Details details, ByteWriter out) {
    write(endedAtMs, RecordCodec.writeDetails(details, out));
  }

  /** It passes over any {@link Details}. */
  static KeyRecord read(long storedAtMs, ByteReader in) {
    return RecordCodec.read(storedAtMs, in);
  }
}
