package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import org.jspecify.annotations.Nullable;

/**
 * What a decision does to a holder's counters and to its key. That is the same whether the holder
 * made the decision alone or copies home's verdict; only who pays differs.
 */
final class Effects {
  /** What happens on each limit. */
  enum Kind {
    SPEND,
    HOLD,
    GROW,
    END_HOLD
  }

  static final long[] NO_OVERAGES = {};

  private final Ledger ledger;
  private final Holds holds;
  private final Ledger.RecordSink records;
  private final ByteWriter payload = new ByteWriter();

  Effects(Ledger ledger, Holds holds, Ledger.RecordSink records) {
    this.ledger = ledger;
    this.holds = holds;
    this.records = records;
  }

  /**
   * Pays from what is free here, in the periods of {@code timeMs}.
   *
   * @param held by the hold that ends
   * @param overages in the order of {@code limits}, or empty if all fits
   */
  void countAlone(
      Account account,
      Kind kind,
      int[] limits,
      long timeMs,
      @Nullable Cost held,
      @Nullable Cost asked,
      long[] overages) {
    for (int i = 0; i < limits.length; i++) {
      Allotment allotment = account.touch(limits[i], timeMs);
      long overage = overages.length == 0 ? 0 : overages[i];
      count(
          allotment,
          kind,
          held == null ? 0 : account.limitSet().amountOn(limits[i], held),
          asked == null ? 0 : account.limitSet().amountOn(limits[i], asked),
          overage);
      if (overage > 0 && ledger.isUpgraded()) {
        Debts.add(account, limits[i], timeMs, overage);
      }
      if (kind == Kind.END_HOLD) {
        allotment.repay();
      }
    }
  }

  /** For a granted claim. Home's pools have paid for it, and have got back what it frees. */
  void countPaid(Account account, Claim claim, Verdict verdict) {
    Kind kind =
        switch (claim.kind()) {
          case ADMISSION -> claim.isReservation() ? Kind.HOLD : Kind.SPEND;
          case RECORD -> Kind.SPEND;
          case SETTLEMENT -> Kind.END_HOLD;
          case GROWTH -> Kind.GROW;
        };
    for (int i = 0; i < claim.lines().size(); i++) {
      Claim.Line line = claim.lines().get(i);
      account.open(line.limit(), line.period(), claim.timeMs(), ledger.timeMs());
      Allotment allotment = account.touch(line.limit(), claim.timeMs());
      long paid = line.need() - verdict.overage(i);
      allotment.payClaim(-Math.max(paid, 0));
      count(allotment, kind, line.held(), line.asked(), verdict.overage(i));
      allotment.payClaim(Math.max(-paid, 0));
    }
  }

  private static void count(Allotment allotment, Kind kind, long held, long asked, long overage) {
    if (kind == Kind.HOLD) {
      allotment.hold(asked);
    } else if (kind == Kind.GROW) {
      allotment.grow(asked);
    } else {
      allotment.charge(Math.max(0, asked - held - overage));
      if (overage > 0) {
        allotment.addOverage(overage);
      }
      if (kind == Kind.END_HOLD) {
        allotment.settle(held, asked);
      }
    }
  }

  /** Brings the key to that state. A record's retention begins at {@code endedAtMs}. */
  <T extends KeyState> T become(Position key, T state, long endedAtMs) {
    switch (state) {
      case Hold hold -> holds.put(hold);
      case KeyRecord record -> {
        if (record instanceof KeyRecord.HoldEnd) {
          holds.remove(key);
        }
        (ledger.isUpgraded() ? record : record.asFormat2()).write(endedAtMs, payload);
        store(record.positionFor(key), endedAtMs);
      }
    }
    return state;
  }

  /** As {@link #become}, for the commonest record, with no object made. */
  void becomeCharged(Position key, Cost cost) {
    KeyRecord.Charged.write(cost, payload);
    store(key, ledger.timeMs());
  }

  /** Likewise, for a hold with no report that covers its commit. */
  void becomeCommitted(HoldTerms hold, Cost asked) {
    holds.remove(hold.position());
    KeyRecord.Committed.write(
        ledger.timeMs(),
        hold.decidedAtMs(),
        hold.expiresAtMs(),
        hold.cost(),
        asked,
        asked,
        payload);
    store(hold.position(), ledger.timeMs());
  }

  private void store(Position position, long endedAtMs) {
    records.put(position, endedAtMs, payload.array(), payload.size());
    payload.clear();
  }
}
