package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.PartyAlerts;
import io.tallyhall.ledger.state.PartyClaims;
import io.tallyhall.ledger.state.WaitingCommits;
import io.tallyhall.ledger.subjects.CrossedThresholds;
import io.tallyhall.ledger.subjects.Destination;
import io.tallyhall.ledger.subjects.PartyThresholds;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.subjects.Undecided;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges and counts one request on the limits of its subject and member. Their rows lie in the
 * key's own range, so that happens in the same step as the rest of the decision.
 */
public final class PartyBudgets {
  private final LedgerState ledger;
  private final Account account;
  private final Party party;
  private @Nullable SubjectRow ofSubject;
  private @Nullable SubjectRow ofMember;

  public PartyBudgets(LedgerState ledger, Account account, Party party) {
    this.ledger = ledger;
    this.account = account;
    this.party = party;
  }

  /** The first of the cost's meters on which no live limit would count that party's work. */
  public static @Nullable String uncountedMeter(LimitSet limitSet, Party party, Cost cost) {
    for (int i = 0; i < cost.size(); i++) {
      if (Arrays.stream(limitSet.limitsOn(Cost.of(cost.meter(i), 0)))
          .noneMatch(limit -> party.names(limitSet.limit(limit).spec().per()))) {
        return limitSet.meters().get(cost.meter(i));
      }
    }
    return null;
  }

  /**
   * The verdict over all limits, or null if the party's room is unsettled. Changes nothing.
   *
   * @param pooled the verdict of the workspace's own limits
   */
  @Nullable Verdict judge(Needs needs, Verdict pooled, Position key) {
    int denying = pooled.kind() == Verdict.Kind.DENIED ? pooled.deniedLine() : -1;
    long unsettledUntilMs = 0;
    Long[] overages = null;
    for (int line = 0; !party.isNone() && line < needs.lineCount(); line++) {
      Limit limit = account.limitSet().limit(needs.limit(line));
      if (!PartyClaims.applies(limit.spec(), party)) {
        continue;
      }
      Period period = periodOf(needs, line);
      long shortfall =
          shortfall(
              limit,
              period,
              needs.use(),
              needs.held(account, line),
              needs.asked(account, line),
              key);
      if (shortfall == 0
          && needs.use().holds()
          && ledger.usesFormat8()
          && LimitKind.ofOneCounter(limit.spec()).isSoft()) {
        shortfall = shortfallOfSoftHolds(limit, period, needs.asked(account, line), key);
      }
      if (shortfall == LimitKind.DENIED) {
        denying =
            denying < 0
                    || Rulebook.of(ledger).blame(ledger).prefers(period, periodOf(needs, denying))
                ? line
                : denying;
      } else if (shortfall == LimitKind.UNKNOWN) {
        unsettledUntilMs = Math.max(unsettledUntilMs, period.endMs());
      } else if (shortfall > 0) {
        if (overages == null) {
          overages = new Long[needs.lineCount()];
          Arrays.setAll(overages, pooled::overage);
        }
        overages[line] = shortfall;
      }
    }
    if (denying >= 0 && !mayBeOutlasted(needs, denying, unsettledUntilMs)) {
      return ClaimJudge.deniedBy(denying);
    } else if (unsettledUntilMs > 0) {
      return null;
    }
    return overages == null || pooled.kind() == Verdict.Kind.AGAIN
        ? pooled
        : new Verdict(Verdict.Kind.GRANTED, 0, List.of(overages));
  }

  /** A new key's denial names the full limit that resets last, but does not wait for claims. */
  private boolean mayBeOutlasted(Needs needs, int denying, long unsettledUntilMs) {
    return ledger.usesFormat9()
        && !account.isShared()
        && !needs.use().isOnHold()
        && periodOf(needs, denying).endMs() < unsettledUntilMs;
  }

  /** As {@link LimitKind#shortfall}, on one limit that applies. */
  public long shortfall(Limit met, Period metIn, Use use, long held, long asked, Position key) {
    Destination counted = Destination.of(account.limitSet(), met, metIn);
    Limit limit = counted.limit();
    Period period = counted.period();
    SubjectRow row = row(limit.spec().per());
    if (use.isOnHold() && !row.countsHolds(limit, period.endMs())) {
      return use == Use.GROW ? LimitKind.DENIED : 0;
    }
    if (use == Use.GROW
        && asked > 0
        && ledger.usesFormat9()
        && account.limitSet().hardLimitInPlaceOf(limit) != null
        && !limit.outlived(period)) {
      // That one has begun from zero, and would neither bound the growth nor count it.
      return LimitKind.DENIED;
    }
    LimitKind kind = LimitKind.ofOneCounter(met.spec());
    if (use == Use.GROW && kind.isSoft() && ledger.usesFormat9()) {
      // The limit may have turned hard since it admitted the hold.
      kind = LimitKind.ofOneCounter(limit.spec());
    }
    long need = kind.need(use, held, asked);
    long room = row.room(limit, period.endMs(), ledger.timeMs());
    Undecided undecided = ledger.claims().ofParties().across(account.limitSet());
    Undecided.Sums pending = undecided.of(row.position(), limit.id(), period.endMs());
    long free = Math.max(0, room - pending.taking());
    if (need <= free) {
      return 0;
    }
    long heldByOthers = row.held(limit, period.endMs()) - held;
    long mayReturn =
        heldByOthers > 0 && ledger.holds().hasOverdueOfSubject(key, waitingSinceMs(key, use))
            ? heldByOthers
            : pending.freeing();
    return kind.shortfall(use, need, free, Math.max(0, room + mayReturn));
  }

  /** A soft counter holds no more than the greatest amount. */
  private long shortfallOfSoftHolds(Limit met, Period metIn, long more, Position key) {
    Destination counted = Destination.of(account.limitSet(), met, metIn);
    long endMs = counted.period().endMs();
    SubjectRow row = row(counted.limit().spec().per());
    Undecided undecided = ledger.claims().ofParties().across(account.limitSet());
    Undecided.Sums pending = undecided.of(row.position(), counted.limit().id(), endMs);
    if (more == 0
        || more <= Rules.MAX_AMOUNT - row.held(counted.limit(), endMs) - pending.holding()) {
      return 0;
    }
    return pending.claims() > 0 || ledger.holds().hasOverdueOfSubject(key, ledger.timeMs())
        ? LimitKind.UNKNOWN
        : LimitKind.DENIED;
  }

  /** A commit waits only for older holds, so no two wait for each other. */
  private long waitingSinceMs(Position key, Use use) {
    if (use != Use.END_HOLD) {
      return ledger.timeMs();
    }
    WaitingCommits.Kept kept = ledger.holds().waitingCommits().get(key);
    return kept != null
        ? kept.sinceMs()
        : Math.min(ledger.timeMs(), requireNonNull(ledger.holds().terms(key)).expiresAtMs());
  }

  /**
   * For a request that is granted.
   *
   * @param fitted the part of its work that fitted every limit; null if all did
   */
  void count(Needs needs, @Nullable Cost fitted) {
    LimitSet limitSet = account.limitSet();
    for (int line = 0; !party.isNone() && line < needs.lineCount(); line++) {
      Limit limit = limitSet.limit(needs.limit(line));
      if (PartyClaims.applies(limit.spec(), party)) {
        long fits = fitted == null ? needs.asked(account, line) : fitted.on(limit.meter());
        countAndTell(needs, line, limit, fits);
      }
    }
    if (ofSubject != null) {
      ledger.subjects().store(ofSubject, limitSet, ledger);
    }
    if (ofMember != null) {
      ledger.subjects().store(ofMember, limitSet, ledger);
    }
  }

  private void countAndTell(Needs needs, int line, Limit met, long fits) {
    Destination counted = Destination.of(account.limitSet(), met, periodOf(needs, line));
    if (!PartyThresholds.concern(counted.limit())) {
      count(needs, line, met, counted, fits);
      return;
    }
    var looks = new PartyLooks(ledger, account);
    Destination in = looks.destinationOf(met, periodOf(needs, line));
    SubjectRow row = row(met.spec().per());
    looks.around(party, row, in, () -> count(needs, line, met, counted, fits));
    if (!looks.goByMarksOn(in.limit()) && !needs.use().holds()) {
      looks.raise(
          new CrossedThresholds(account.name(), party, account.limitSet(), in.limit(), in.period())
              .crossedBy(needs.asked(account, line), row, ledger.timeMs()));
    }
  }

  private void count(Needs needs, int line, Limit met, Destination counted, long fits) {
    // A verdict is answered before it is copied, which an outage may put off.
    long decidedAtMs = needs.use() == Use.END_HOLD ? needs.endsByMs() : needs.timeMs();
    long asked = needs.asked(account, line);
    boolean soft = LimitKind.ofOneCounter(met.spec()).isSoft();
    SubjectRow row = row(met.spec().per());
    row.count(
        counted.limit(),
        counted.period(),
        needs.use(),
        needs.held(account, line),
        asked,
        soft ? 0 : fits,
        Math.min(ledger.timeMs(), decidedAtMs));
    if (soft && Rulebook.of(ledger).isWork(needs.use())) {
      row.repayAsOf(counted.limit(), counted.period(), asked, decidedAtMs);
    }
  }

  /**
   * For a request that is denied. The sweep after a change passes over members that it cannot name.
   */
  void noteDenial() {
    if (ofMember != null && new PartyLooks(ledger, account).catchUp(party, ofMember)) {
      ledger.subjects().store(ofMember, account.limitSet(), ledger);
    }
  }

  /**
   * About the heap that the alerts will take which that request's work raises, if it is granted.
   */
  long alertBytesAhead(Needs needs) {
    long bytes = 0;
    for (int line = 0; !needs.use().holds() && line < needs.lineCount(); line++) {
      bytes += alertBytesAhead(needs.limit(line), needs.timeMs(), needs.asked(account, line));
    }
    return bytes;
  }

  /** The same, on one limit. */
  private long alertBytesAhead(int id, long timeMs, long work) {
    Limit met = account.limitSet().limit(id);
    if (!PartyClaims.applies(met.spec(), party)) {
      return 0;
    } else if (!account.hasPeriod(id, timeMs)) {
      return met.spec().extras().alertAt().size() * alertBytes(met);
    }
    Destination counted =
        Destination.of(account.limitSet(), met, account.peek(id, timeMs).period());
    Limit limit = counted.limit();
    return limit.spec().alertsParties()
        ? alertBytes(limit)
            * PartyThresholds.countAhead(
                work, row(limit.spec().per()), limit, counted.period().endMs())
        : 0;
  }

  private long alertBytes(Limit limit) {
    return PartyAlerts.heapBytesFor(account.name(), party, limit.name(), limit.spec().meter());
  }

  private Period periodOf(Needs needs, int line) {
    return account.peek(needs.limit(line), needs.timeMs()).period();
  }

  private SubjectRow row(Per level) {
    if (level == Per.SUBJECT) {
      ofSubject = ofSubject == null ? ledger.subjects().of(account, party, level) : ofSubject;
      return ofSubject;
    }
    ofMember = ofMember == null ? ledger.subjects().of(account, party, level) : ofMember;
    return ofMember;
  }
}
