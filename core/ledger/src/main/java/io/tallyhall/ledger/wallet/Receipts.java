package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Rules;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out what has paid for a period, as it turns final. No decision reads any of this. A wallet
 * keeps receipts from its first change under cluster format 8.
 *
 * <p>What holds have pledged counts as unspent throughout, so a hold that bills nothing changes no
 * figure, whenever it ends.
 */
record Receipts(WalletState state) {
  /** {@code reachedMs} is for a wallet that is between periods. */
  void begin(long reachedMs) {
    PeriodSpending current = state.current();
    state.nextReceipt = next(current == null ? reachedMs : Math.min(reachedMs, current.startMs));
    Parts unfolded = new Parts();
    state.spans().forEach(span -> span.parts.forEach(unfolded::add));
    for (PeriodSpending period : state.periods) {
      long folded = period.sum(span -> state.isOpen(span) ? 0 : span.paid() - span.parts.sum());
      // A plain grant stays known throughout its period, so the rest was credit.
      long ofGrants =
          state.sources.stream()
              .filter(it -> it.kind == Source.Kind.PLAIN_GRANT && !it.isLive())
              .filter(period::maySpend)
              .mapToLong(it -> it.amount - it.left() - unfolded.of(it))
              .reduce(0, Receipts::sum);
      period.receipt = new Receipt();
      period.receipt.foldedGrants = Math.clamp(ofGrants, 0, Math.max(0, folded));
      period.receipt.foldedCredit = Math.max(0, folded) - period.receipt.foldedGrants;
    }
  }

  /** For the current period, once it has closed its last span. */
  void noteEnd(PeriodSpending period) {
    Receipt next = state.nextReceipt;
    if (next == null) {
      return;
    }
    period.receipt.expiriesAfterMs = next.expiriesAfterMs;
    period.receipt.forgottenExpired = next.forgottenExpired;
    state.nextReceipt = next(period.key.periodEndMs());
    Parts balance = state.pledges(state.holdingSpans().filter(it -> !it.period.equals(period)));
    state.sources.credit().available.forEach(source -> balance.add(source, source.available()));
    period.receipt.creditLeft = balance.only(Source::isBoughtCredit).sum();
  }

  /** Before those sources are dropped. No span has a part of them, so they will not change. */
  void forget(Set<Source> dropped) {
    for (Source source : dropped) {
      if (state.nextReceipt != null && state.nextReceipt.tellsOf(source, Answer.NEVER)) {
        state.nextReceipt.forget(source);
      } else if (source.kind == Source.Kind.EXPIRING_CREDIT) {
        state.periods.stream()
            .filter(period -> period.receipt.tellsOf(source, period.key.periodEndMs()))
            .forEach(period -> period.receipt.forget(source));
      }
    }
  }

  /** If so, the wallet must see the next period's end. */
  boolean haveAnUntoldExpiry() {
    return state.nextReceipt != null && expired(state.nextReceipt, Answer.NEVER) > 0;
  }

  /** Null unless it is final and has had more than a size. */
  @Nullable PaidBy of(PeriodSpending period) {
    return period.isFinal() ? soFar(period) : null;
  }

  /** Null unless it has had more than a size. */
  @Nullable PaidBy soFar(PeriodSpending period) {
    if (state.nextReceipt == null) {
      return null;
    }
    Receipt receipt = period.receipt;
    long used = period.totals.used;
    long credit =
        Math.clamp(receipt.foldedCredit + paid(period, Source::standsForBoughtCredit), 0, used);
    long grants =
        Math.clamp(
            receipt.foldedGrants + paid(period, it -> it.kind == Source.Kind.PLAIN_GRANT),
            0,
            used - credit);
    long expired = 0;
    if (receipt.expiriesAfterMs != Receipt.NO_EXPIRIES) {
      // A refund gives expired credit back as room, and what is spent of that was not lost.
      long spentAgain =
          state
              .findRefundedRoom(period)
              .map(
                  room ->
                      room.amount
                          - room.left()
                          - (state.usesFormat9 ? state.pledges().of(room) : 0))
              .orElse(0L);
      expired = Math.max(0, expired(receipt, period.key.periodEndMs()) - spentAgain);
    }
    var paidBy =
        new PaidBy(
            used - credit - grants,
            grants,
            credit,
            expired,
            Math.clamp(receipt.creditLeft, 0, Rules.MAX_AMOUNT));
    return paidBy.isOnlyTheSize() ? null : paidBy;
  }

  private long expired(Receipt receipt, long throughMs) {
    Parts unspent = new Parts();
    state
        .sources
        .ofKind(Source.Kind.EXPIRING_CREDIT)
        .forEach(it -> unspent.add(it, receipt.tellsOf(it, throughMs) ? it.left() : 0));
    state.holdingSpans().forEach(span -> span.pledged().forEach(unspent::add));
    return sum(receipt.forgottenExpired, unspent.only(it -> receipt.tellsOf(it, throughMs)).sum());
  }

  /** What holds have pledged has paid for nothing yet. */
  private long paid(PeriodSpending period, Predicate<Source> wanted) {
    return period.sum(
        span -> {
          Parts parts = state.isOpen(span) ? state.openParts() : span.parts;
          Parts pledged = span.holds() == 0 ? new Parts() : state.pledged(span);
          return parts.only(wanted).sum() - pledged.only(wanted).sum();
        });
  }

  private static Receipt next(long afterMs) {
    Receipt next = new Receipt();
    next.expiriesAfterMs = Math.max(0, afterMs);
    return next;
  }

  private static long sum(long one, long other) {
    return Math.min(one + other, Rules.MAX_AMOUNT);
  }
}
