package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.command.ReturnedRoom;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.PartyClaims;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A refund is a claim. Home gives room back to the workspace's own limits when it judges it, and
 * the copy counts it at the key's holder, subject and member.
 */
public final class Refunds {
  /** The only denial of a refund. It leaves no record. */
  static final Verdict TOO_OLD = new Verdict(Verdict.Kind.DENIED, 0, List.of());

  private Refunds() {}

  /**
   * The limits that a key met. Its holder obeyed those of home's instant {@code beforeMs} when the
   * key's millisecond began, and those of {@code afterMs} when it ended.
   */
  public static List<Integer> limitsOf(LimitSet limitSet, Cost cost, long beforeMs, long afterMs) {
    List<Integer> ids = new ArrayList<>();
    for (int i = 0; i < cost.size(); i++) {
      int meter = cost.meter(i);
      List<Limit> onMeter =
          limitSet.remembered().stream().filter(limit -> limit.meter() == meter).toList();
      metAmong(onMeter, beforeMs, afterMs).stream()
          .filter(limit -> limit.spec().keepsWork())
          .forEach(limit -> ids.add(limit.id()));
    }
    return ids;
  }

  /**
   * From cluster format 7, no key follows a change in the same millisecond. An older key may have,
   * but it always met some limit.
   */
  private static List<Limit> metAmong(List<Limit> limits, long beforeMs, long afterMs) {
    List<Limit> before = standingAt(limits, beforeMs);
    List<Limit> after = standingAt(limits, afterMs);
    // A limit that was often deleted has forgotten when.
    List<Limit> possible =
        limits.stream().filter(limit -> limit.mayBeLiveFrom(beforeMs) <= afterMs).limit(1).toList();
    return Stream.of(before, after).filter(met -> !met.isEmpty()).findFirst().orElse(possible);
  }

  private static List<Limit> standingAt(List<Limit> limits, long timeMs) {
    return limits.stream().filter(limit -> limit.wasLiveAt(timeMs)).toList();
  }

  public static boolean hasPeriods(Account account, List<Integer> limits, long timeMs) {
    return limits.stream().allMatch(limit -> account.hasPeriod(limit, timeMs));
  }

  /** {@code SHORT} makes a claim of it. */
  static Outcome tryAlone(LedgerState ledger, Command.Refund refund) {
    Account account = ledger.accounts().get(refund.position(), refund.rank());
    if (account.hasAlerts() && new AlertWork(ledger, account).isSpent()) {
      return Outcome.Wait.ALLOWANCE_IS_SPENT;
    }
    List<Integer> needed =
        Rulebook.of(ledger).limitsReachedBy(refund, account.limitSet(), ledger.timeMs());
    return hasPeriods(account, needed, ledger.timeMs())
        ? Outcome.Plain.SHORT
        : Outcome.Plain.NO_PERIOD;
  }

  static PendingClaim claimOf(
      LedgerState ledger, Account account, Command.Refund refund, long timeMs) {
    List<Claim.Line> lines =
        refund.limits().stream()
            .map(limit -> new Claim.Line(limit, account.peek(limit, timeMs).period(), 0, 0))
            .toList();
    Claim.Refund work = refund.work();
    ReturnedRoom returned = ReturnedRoom.NONE;
    for (Claim.Line line : lines) {
      Limit limit = account.limitSet().limit(line.limit());
      returned = returned.plus(account.limitSet(), limit, work.in(limit, line.period()));
    }
    return new PendingClaim(
        refund.position(),
        new Claim(Claim.Kind.REFUND, timeMs, 0, lines, work, account.limitSet().hasWallets()),
        new KeyRecord.Refund(
            timeMs,
            work.billedAtMs(),
            work.cost(),
            refund.whole(),
            refund.isNamedByItsKey(),
            ledger.usesFormat8() ? returned : null),
        refund.details());
  }

  /**
   * A key's record may outlast what a wallet knows of it, after an outage or a longer retention.
   */
  static boolean isTooOld(Account home, Claim claim) {
    for (Claim.Line line : claim.lines()) {
      Limit limit = home.limitSet().limit(line.limit());
      for (Claim.Bill bill : requireNonNull(claim.refund()).on(limit)) {
        if (line.period().contains(bill.timeMs())
            && bill.cost().on(limit.meter()) > 0
            && home.wallets().hasFolded(limit.id(), line.period(), bill.timeMs())) {
          return true;
        }
      }
    }
    return false;
  }

  /** False if a wallet is not yet ready for it. */
  static boolean prepare(LedgerState ledger, Account home, Claim claim, Claim.Refund work) {
    boolean isReady = true;
    for (Claim.Line line : claim.lines()) {
      if (work.in(home.limitSet().limit(line.limit()), line.period()).room() > 0) {
        isReady &= new WalletCalls(ledger, home).prepareRefund(line, claim.timeMs());
      }
    }
    return isReady;
  }

  static void giveRoomBack(LedgerState ledger, Account home, Claim claim, Claim.Refund work) {
    for (Claim.Line line : claim.lines()) {
      Limit limit = home.limitSet().limit(line.limit());
      for (Claim.Bill bill : work.on(limit)) {
        long room = line.period().contains(bill.timeMs()) ? bill.cost().on(limit.meter()) : 0;
        if (room > 0
            && limit.spec().isPooled()
            && !new WalletCalls(ledger, home).refund(limit.id(), bill.timeMs(), room)) {
          home.caps().giveBack(limit, room, claim.timeMs());
        }
      }
    }
  }

  static void count(LedgerState ledger, Account account, PendingClaim pending, Claim.Refund work) {
    // A replaced limit may have got credit back, which must move on.
    ledger.accounts().noteDue(account);
    Party party = Details.partyOf(pending.details());
    Map<Per, SubjectRow> rows = new EnumMap<>(Per.class);
    for (Claim.Line line : pending.claim().lines()) {
      Limit limit = account.limitSet().limit(line.limit());

      if (limit.spec().isPooled()) {
        account.touch(limit.id(), pending.claim().timeMs()).count(work.in(limit, line.period()));
      } else if (PartyClaims.applies(limit.spec(), party)) {
        SubjectRow row =
            rows.computeIfAbsent(
                limit.spec().per(), per -> ledger.subjects().of(account, party, per));
        long refundMs = pending.claim().timeMs();
        var looks = new PartyLooks(ledger, account);
        Period billedIn = PartyRefunds.periodWithRoomBack(account, limit, work, refundMs);
        looks.around(
            party,
            row,
            billedIn == null ? null : looks.destinationOf(limit, billedIn),
            () -> Rulebook.of(ledger).countRefund(row, account, line, work, refundMs));
        if (!ledger.usesFormat9()) {
          ledger.subjects().store(row, account.limitSet(), ledger);
          rows.clear();
        }
      }
    }
    rows.values().forEach(row -> ledger.subjects().store(row, account.limitSet(), ledger));
  }
}
