package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What has been said of one period of a limit with alerts. Home keeps it until the period is final.
 *
 * @param lookAtMs when home must look at the period even if nothing happens
 * @param toldPercent no threshold above this has been told
 * @param cap the period's limit at the last look
 * @param roseIn the limit set's version when that last rose
 * @param denialsFrom a denial in this version of the limit set or a later one raises an alert
 * @param rearmings tells the alerts of one kind apart. From cluster format 7 it counts only those
 *     of thresholds, since a restore knows of no denial.
 * @param history what changes of the limit have left to the period
 */
public record AlertWatch(
    Budget budget,
    long lookAtMs,
    int toldPercent,
    long cap,
    long roseIn,
    long denialsFrom,
    long rearmings,
    History history) {
  private static final long DISARMED = Long.MAX_VALUE;

  /** Set in the stored {@code rearmings}, so that every other watch keeps its bytes. */
  private static final long HISTORY_FOLLOWS = 1L << 62;

  /**
   * From cluster format 7.
   *
   * @param takenOver what limits that this one replaced had taken of the same period. It counts
   *     towards both the work and the {@code cap}.
   * @param handedOn whether a limit that replaced this one tells the period's thresholds
   * @param listAtEnd {@code alert_at} as it stood when the period ended; null until then
   * @param denialRearmings how often a rise has followed a denial
   * @param toldBalance stands for the last alert of a low balance; 0 while the next is armed
   * @param wasHidden see {@link AlertWatch#ofHiddenRow}
   * @param told null until the list changes in cluster format 9; see {@link AlertWatch#toldOf}
   */
  public record History(
      long takenOver,
      boolean handedOn,
      @Nullable List<Integer> listAtEnd,
      long denialRearmings,
      Denied denied,
      @Nullable Uncounted uncounted,
      long toldBalance,
      Uncensused uncensused,
      boolean wasHidden,
      @Nullable ToldThresholds told) {
    private static final History NONE =
        new History(0, false, null, 0, Denied.NONE, null, 0, Uncensused.NONE, false, null);

    private static final int HANDED_ON = 1;
    private static final int DENIED_FOLLOWS = 2;
    private static final int UNCOUNTED_FOLLOWS = 4;
    private static final int BALANCE_FOLLOWS = 8;
    private static final int UNCENSUSED_FOLLOWS = 16;
    private static final int WAS_HIDDEN = 32;
    private static final int TOLD_FOLLOWS = 64;

    private void write(ByteWriter out) {
      boolean hasDenied = !denied.equals(Denied.NONE);
      out.varint(takenOver)
          .u8(
              (handedOn ? HANDED_ON : 0)
                  | (wasHidden ? WAS_HIDDEN : 0)
                  | (told == null ? 0 : TOLD_FOLLOWS)
                  | (hasDenied ? DENIED_FOLLOWS : 0)
                  | (uncounted == null ? 0 : UNCOUNTED_FOLLOWS)
                  | (toldBalance == 0 ? 0 : BALANCE_FOLLOWS)
                  | (uncensused.equals(Uncensused.NONE) ? 0 : UNCENSUSED_FOLLOWS))
          .optional(listAtEnd, (list, to) -> to.list(list, (percent, it) -> it.varint(percent)))
          .varint(denialRearmings);
      if (hasDenied) {
        denied.seen.write(out.varint(denied.toldStage));
      }
      if (uncounted != null) {
        out.varint(uncounted.version)
            .varint(uncounted.cap)
            .list(uncounted.percentages, (percent, it) -> it.varint(percent));
      }
      if (toldBalance != 0) {
        out.fixed64(toldBalance);
      }
      if (!uncensused.equals(Uncensused.NONE)) {
        uncensused.write(out);
      }
      if (told != null) {
        told.write(out);
      }
    }

    private static History read(ByteReader in) {
      long takenOver = in.varint();
      int flags =
          in.upTo(
              HANDED_ON
                  | DENIED_FOLLOWS
                  | UNCOUNTED_FOLLOWS
                  | BALANCE_FOLLOWS
                  | UNCENSUSED_FOLLOWS
                  | WAS_HIDDEN
                  | TOLD_FOLLOWS);
      return new History(
          takenOver,
          (flags & HANDED_ON) != 0,
          in.optional(list -> list.list(from -> from.upTo(LimitExtras.HIGHEST_PERCENT))),
          in.varint(),
          (flags & DENIED_FOLLOWS) == 0
              ? Denied.NONE
              : new Denied(in.upTo(LimitExtras.HIGHEST_PERCENT), Denials.read(in)),
          (flags & UNCOUNTED_FOLLOWS) == 0
              ? null
              : new Uncounted(
                  in.varint(),
                  in.varint(),
                  in.list(from -> from.upTo(LimitExtras.HIGHEST_PERCENT))),
          (flags & BALANCE_FOLLOWS) == 0 ? 0 : in.fixed64(),
          (flags & UNCENSUSED_FOLLOWS) == 0 ? Uncensused.NONE : Uncensused.read(in),
          (flags & WAS_HIDDEN) != 0,
          (flags & TOLD_FOLLOWS) == 0 ? null : ToldThresholds.read(in));
    }
  }

  /**
   * From cluster format 8.
   *
   * @param toldStage how far the work had come at the last alert of a denial
   * @param seen the period's at the last look
   */
  public record Denied(int toldStage, Denials seen) {
    private static final Denied NONE = new Denied(0, Denials.NONE);
  }

  /**
   * The period's limit and thresholds before a raise that no census preceded.
   *
   * @param version a census of this one or a later one has the work until the raise
   */
  public record Uncounted(long version, long cap, List<Integer> percentages) {}

  public static AlertWatch of(Budget budget, long lookAtMs, long cap) {
    return new AlertWatch(budget, lookAtMs, 0, cap, 0, 1, 0, History.NONE);
  }

  /**
   * For the period in which a limit was deleted, once it is put again. If that period was empty, a
   * read has only now got its row, and only its being final is left to tell. From cluster format 9.
   */
  public static AlertWatch ofHiddenRow(Budget budget, List<Integer> listAtEnd) {
    return of(budget, Answer.NEVER, 0)
        .with(
            new History(0, false, listAtEnd, 0, Denied.NONE, null, 0, Uncensused.NONE, true, null));
  }

  /** The percentages by which the period is judged. Without any, it raises no alerts. */
  public List<Integer> percentagesOf(Limit limit) {
    return Objects.requireNonNullElse(history.listAtEnd, limit.spec().extras().watchedAt());
  }

  /** Until its limit's list changes, those are all of that list up to {@link #toldPercent}. */
  public ToldThresholds toldOf(List<Integer> percentages) {
    return history.told == null ? new ToldThresholds(percentages).upTo(toldPercent) : history.told;
  }

  public AlertWatch with(ToldThresholds told) {
    return with(
        new History(
            history.takenOver,
            history.handedOn,
            history.listAtEnd,
            history.denialRearmings,
            history.denied,
            history.uncounted,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            told));
  }

  /** Once all of that list that the percentage reaches have been told. */
  public AlertWatch havingTold(int percent, List<Integer> percentages) {
    return history.told == null ? this : with(history.told.reaching(percent, percentages));
  }

  /** For a period that has ended, since that limit may get another list. */
  public AlertWatch keepingTheListOf(Limit limit) {
    return keeping(percentagesOf(limit));
  }

  public AlertWatch keeping(List<Integer> listAtEnd) {
    return with(
        new History(
            history.takenOver,
            history.handedOn,
            listAtEnd,
            history.denialRearmings,
            history.denied,
            history.uncounted,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  public AlertWatch handedOn() {
    return with(
        new History(
            history.takenOver,
            true,
            history.listAtEnd,
            history.denialRearmings,
            history.denied,
            history.uncounted,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  /** Goes on from what was said of the same period under the limit that this one replaces. */
  public AlertWatch after(AlertWatch old, long takenOver) {
    return new AlertWatch(
        budget,
        lookAtMs,
        Math.max(toldPercent, old.toldPercent),
        old.cap,
        old.roseIn,
        old.denialsFrom,
        Math.max(rearmings, old.rearmings),
        new History(
            takenOver,
            false,
            null,
            Math.max(history.denialRearmings, old.history.denialRearmings),
            new Denied(old.history.denied.toldStage, history.denied.seen),
            null,
            old.history.toldBalance,
            Uncensused.NONE,
            false,
            null));
  }

  /** For a limit that comes back, and whose own denials must not be told again. */
  public AlertWatch withDenialsToldIn(AlertWatch own) {
    return new AlertWatch(
        budget,
        lookAtMs,
        toldPercent,
        cap,
        roseIn,
        Math.max(denialsFrom, own.denialsFrom),
        rearmings,
        history);
  }

  public AlertWatch with(Denied denied) {
    return with(
        new History(
            history.takenOver,
            history.handedOn,
            history.listAtEnd,
            history.denialRearmings,
            denied,
            history.uncounted,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  public AlertWatch with(@Nullable Uncounted raise) {
    return with(
        new History(
            history.takenOver,
            history.handedOn,
            history.listAtEnd,
            history.denialRearmings,
            history.denied,
            raise,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  public AlertWatch withToldBalance(long told) {
    return with(
        new History(
            history.takenOver,
            history.handedOn,
            history.listAtEnd,
            history.denialRearmings,
            history.denied,
            history.uncounted,
            told,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  public AlertWatch with(Uncensused other) {
    return other.equals(history.uncensused)
        ? this
        : with(
            new History(
                history.takenOver,
                history.handedOn,
                history.listAtEnd,
                history.denialRearmings,
                history.denied,
                history.uncounted,
                history.toldBalance,
                other,
                history.wasHidden,
                history.told));
  }

  private AlertWatch with(History other) {
    return new AlertWatch(
        budget, lookAtMs, toldPercent, cap, roseIn, denialsFrom, rearmings, other);
  }

  public AlertWatch lookingAt(long timeMs) {
    return new AlertWatch(
        budget, timeMs, toldPercent, cap, roseIn, denialsFrom, rearmings, history);
  }

  /** With the period's limit as that version of the limit set has it. */
  public AlertWatch withCap(long newCap, long version, boolean numbersDenialsApart) {
    if (newCap <= cap) {
      return new AlertWatch(
          budget, lookAtMs, toldPercent, newCap, roseIn, denialsFrom, rearmings, history);
    }
    var risen =
        new AlertWatch(
            budget,
            lookAtMs,
            toldPercent,
            newCap,
            version,
            Math.min(denialsFrom, version),
            rearmings,
            history);
    return denialsFrom == DISARMED ? risen.rearmedForDenials(numbersDenialsApart) : risen;
  }

  public AlertWatch withToldPercent(int percent) {
    return new AlertWatch(
        budget,
        lookAtMs,
        percent,
        cap,
        roseIn,
        denialsFrom,
        rearmings + (percent < toldPercent ? 1 : 0),
        history.told == null ? history : with(history.told.upTo(percent)).history);
  }

  /** A census may bring word of a denial only after the limit has risen again. */
  public AlertWatch afterDenialIn(long version, boolean numbersDenialsApart) {
    return version < roseIn
        ? rearmedForDenials(numbersDenialsApart)
        : new AlertWatch(budget, lookAtMs, toldPercent, cap, roseIn, DISARMED, rearmings, history);
  }

  private AlertWatch rearmedForDenials(boolean numbersDenialsApart) {
    int apart = numbersDenialsApart ? 1 : 0;
    return new AlertWatch(
        budget,
        lookAtMs,
        toldPercent,
        cap,
        roseIn,
        roseIn,
        rearmings + 1 - apart,
        new History(
            history.takenOver,
            history.handedOn,
            history.listAtEnd,
            history.denialRearmings + apart,
            history.denied,
            history.uncounted,
            history.toldBalance,
            history.uncensused,
            history.wasHidden,
            history.told));
  }

  void write(ByteWriter out) {
    budget.write(out);
    out.varint(lookAtMs)
        .varint(toldPercent)
        .varint(cap)
        .varint(roseIn)
        .varint(denialsFrom)
        .varint(rearmings | (history.equals(History.NONE) ? 0 : HISTORY_FOLLOWS));
    if (!history.equals(History.NONE)) {
      history.write(out);
    }
  }

  static AlertWatch read(ByteReader in) {
    Budget budget = Budget.read(in);
    long lookAtMs = in.varint();
    int toldPercent = in.upTo(LimitExtras.HIGHEST_PERCENT);
    long cap = in.varint();
    long roseIn = in.varint();
    long denialsFrom = in.varint();
    long rearmings = in.varint();
    return new AlertWatch(
        budget,
        lookAtMs,
        toldPercent,
        cap,
        roseIn,
        denialsFrom,
        rearmings & ~HISTORY_FOLLOWS,
        (rearmings & HISTORY_FOLLOWS) == 0 ? History.NONE : History.read(in));
  }
}
