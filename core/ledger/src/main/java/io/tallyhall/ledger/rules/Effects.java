package io.tallyhall.ledger.rules;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.KeyState;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.command.RecordCodec;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.Debts;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * What a decision does to a holder's counters and to its key. That is the same whether the holder
 * made the decision alone or copies home's verdict; only who pays differs.
 */
public final class Effects {

  private final LedgerState ledger;
  private final Holds holds;
  private final RecordSink records;
  private final ByteWriter payload = new ByteWriter();

  public Effects(LedgerState ledger) {
    this.ledger = ledger;
    holds = ledger.holds();
    records = ledger.records();
  }

  /** Pays from what is free here. */
  public void countAlone(Account account, Ask ask, Verdict granted) {
    countAlone(
        account,
        ask.use(),
        ask.limits(),
        ask.timeMs(),
        ask.held(),
        ask.asked(),
        granted,
        ask.endsByMs(),
        ask.hold());
  }

  /** The same, for the commonest commands, which make no {@link Ask}. */
  void countAlone(
      Account account,
      Use use,
      int[] limits,
      long timeMs,
      @Nullable Cost held,
      @Nullable Cost asked,
      Verdict granted,
      long endsByMs,
      long hold) {
    LimitSet limitSet = account.limitSet();
    if (use.isOnHold()) {
      new PastPeriodWork(ledger, account).prepare(limits, timeMs);
    }
    if (limitSet.hasWallets() && account.isHome()) {
      countBesideWallets(
          account, new Ask(use, limits, timeMs, held, asked, endsByMs, hold), granted);
      return;
    }
    boolean needsAReview = false;
    for (int i = 0; i < limits.length; i++) {
      int limit = limits[i];
      long wasHeld = limitSet.amountOn(limit, held);
      Allotment allotment = account.touch(limit, timeMs);
      countLine(
          account,
          limit,
          allotment,
          use,
          timeMs,
          wasHeld,
          limitSet.amountOn(limit, asked),
          granted.overage(i));
      countInWindow(account, limit, use, limitSet.amountOn(limit, asked), timeMs, endsByMs);
      needsAReview |= noteForAlerts(account, limit, allotment);
    }
    reviewIf(needsAReview, account);
  }

  private void countBesideWallets(Account home, Ask ask, Verdict granted) {
    boolean calledAWallet = false;
    boolean needsAReview = false;
    for (int i = 0; i < ask.lineCount(); i++) {
      int limit = ask.limit(i);
      long held = ask.held(home, i);
      long asked = ask.asked(home, i);
      long overage = granted.overage(i);
      Allotment pool = home.touch(limit, ask.timeMs());
      calledAWallet |=
          new WalletCalls(ledger, home)
              .count(
                  ask,
                  i,
                  overage,
                  () ->
                      countLine(home, limit, pool, ask.use(), ask.timeMs(), held, asked, overage));
      countInWindow(home, limit, ask.use(), asked, ask.timeMs(), ask.endsByMs());
      needsAReview |= noteForAlerts(home, limit, pool);
    }
    if (calledAWallet) {
      new WalletCalls(ledger, home).finish();
      // It may have changed another period's limit, or turned one final.
      new AlertWork(ledger, home).review();
    } else {
      reviewIf(needsAReview, home);
    }
  }

  private void countLine(
      Account account,
      int limit,
      Allotment share,
      Use use,
      long timeMs,
      long held,
      long asked,
      long overage) {
    LimitKind kind = account.kind(limit);
    kind.count(share, use, held, asked, overage);
    rules().boundOverage(share);
    if (kind.billed(overage) > 0 && rules().owesOverage()) {
      Debts.add(ledger, account, limit, timeMs, overage);
    }
    if (use == Use.END_HOLD) {
      share.repay();
      noteFreedCredit(account);
    }
  }

  /** Home does so for every request that it grants, whoever holds the key. */
  void countInWindow(Account home, int limit, Use use, long asked, long timeMs, long endsByMs) {
    long windowMs = home.kind(limit).windowMs();
    if (windowMs > 0 && !use.holds()) {
      long entersAtMs = Math.min(endsByMs, Math.max(timeMs, ledger.timeMs()));
      home.touch(limit, timeMs).addToWindow(asked, entersAtMs, windowMs);
    }
  }

  /** For a granted claim. Home's pools have paid for it, and have got back what it frees. */
  void countPaid(Account account, Claim claim, Verdict verdict) {
    if (claim.kind().isOnHold()) {
      int[] limits = claim.lines().stream().mapToInt(Claim.Line::limit).toArray();
      new PastPeriodWork(ledger, account).prepare(limits, claim.timeMs());
    }
    boolean needsAReview = false;
    for (int i = 0; i < claim.lines().size(); i++) {
      Claim.Line line = claim.lines().get(i);
      account.open(line.limit(), line.period(), claim.timeMs(), ledger.timeMs());
      Allotment allotment = account.touch(line.limit(), claim.timeMs());
      LimitKind kind = account.kind(line.limit());
      long workBefore = allotment.work();
      kind.countClaim(allotment, claim.use(), line.held(), line.asked(), verdict.overage(i));
      if (ledger.usesFormat8() && !claim.use().holds()) {
        allotment.dropWork(
            kind.billed(line.asked()) - (allotment.work() - workBefore),
            claim.talliesOn(account, line.limit()));
      }
      rules().boundOverage(allotment);
      if (claim.talliesOn(account, line.limit())) {
        allotment.tallyClaim(claim.use(), line.held(), line.asked(), -1);
      }
      account.tellWallet(line.limit(), allotment);
      if (claim.use() == Use.END_HOLD) {
        noteFreedCredit(account);
      }
      needsAReview |= noteForAlerts(account, line.limit(), allotment);
    }
    reviewIf(needsAReview, account);
  }

  /** Brings the key to that state. A record's retention begins at {@code endedAtMs}. */
  <T extends KeyState> T become(Position key, @Nullable Details details, T state, long endedAtMs) {
    switch (state) {
      case Hold hold -> holds.put(hold);
      case KeyRecord record -> {
        if (record instanceof KeyRecord.HoldEnd) {
          holds.remove(key);
        }
        rules().asStored(record).write(endedAtMs, details, payload);
        store(record.positionFor(key), endedAtMs);
        if (record instanceof KeyRecord.Addition added && ledger.usesFormat9()) {
          leaveTrace(key, added, endedAtMs);
        }
        if (details != null) {
          itemise(key, details, record.billed(), record.decidedAtMs());
        }
      }
    }
    return state;
  }

  private void leaveTrace(Position key, KeyRecord.Addition added, long endedAtMs) {
    if (EndedHold.needsATrace(added)) {
      new KeyRecord.Voided(endedAtMs).write(endedAtMs, payload);
      store(EndedHold.traceOf(key), endedAtMs);
    }
  }

  /** As {@link #become}, for the commonest record, with no object made. */
  void becomeCharged(Position key, @Nullable Details details, Cost cost) {
    RecordCodec.writeCharge(cost, RecordCodec.writeDetails(details, payload));
    store(key, ledger.timeMs());
    itemise(key, details, cost, ledger.timeMs());
  }

  /** Likewise, for a hold with no report that covers its commit. */
  void becomeCommitted(HoldTerms hold, Cost asked) {
    holds.remove(hold.position());
    RecordCodec.writeDetails(hold.details(), payload);
    RecordCodec.writeWholeCommit(hold, asked, ledger.timeMs(), payload);
    store(hold.position(), ledger.timeMs());
    itemise(hold.position(), hold.details(), asked, hold.decidedAtMs());
  }

  private void itemise(
      Position key, @Nullable Details details, @Nullable Cost work, long decidedAtMs) {
    LineItem item = Details.itemOf(details);
    if (item != null && work != null) {
      ledger.histories().count(key, item, work, decidedAtMs, ledger.timeMs(), ledger.usesFormat8());
    }
  }

  /** Whether a review must follow the call's last line. Earlier formats made one for each line. */
  private boolean noteForAlerts(Account account, int limit, Allotment share) {
    boolean isNeeded =
        account.hasAlerts() && AlertRules.needsAReview(ledger, account, limit, share, 0, 0);
    reviewIf(isNeeded && !ledger.usesFormat9(), account);
    return isNeeded && ledger.usesFormat9();
  }

  private void reviewIf(boolean isNeeded, Account account) {
    if (isNeeded) {
      new AlertWork(ledger, account).review();
    }
  }

  /** Before a hold's growth or end is judged. False if it cannot be judged yet. */
  boolean prepare(Account account, Needs onHold, Evidence evidence) {
    return new WalletCalls(ledger, account).prepare(onHold)
        && rules().oldCredit().callBack(ledger, account, onHold, evidence);
  }

  /** What a hold gives back to an ended period may have to move on. */
  private void noteFreedCredit(Account account) {
    if (account.hasCredit()) {
      ledger.accounts().noteDue(account);
    }
  }

  private void store(Position position, long endedAtMs) {
    records.put(position, endedAtMs, payload.array(), payload.size());
    payload.clear();
  }

  private Rulebook rules() {
    return Rulebook.of(ledger);
  }
}
