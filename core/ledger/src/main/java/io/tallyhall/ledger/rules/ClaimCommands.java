package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.EndTurn;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.KeyState;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.Claims;
import io.tallyhall.ledger.state.Debts;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the three steps of a claim: the holder makes it, home judges it, the holder copies that.
 */
record ClaimCommands(
    LedgerState ledger,
    Accounts accounts,
    Holds holds,
    Claims claims,
    Effects effects,
    long timeMs,
    Rulebook rules) {
  ClaimCommands(LedgerState ledger, Effects effects) {
    this(
        ledger,
        ledger.accounts(),
        ledger.holds(),
        ledger.claims(),
        effects,
        ledger.timeMs(),
        Rulebook.of(ledger));
  }

  /** The store keeps a record an hour longer than it must, which covers an earlier copy. */
  private static final long LATE_MS = 10_000;

  /** Whether ending the hold would free budget that only home may have, or must count. */
  static boolean freesGathered(Account account, HoldTerms hold, @Nullable Cost charged) {
    if (account.isHome()) {
      return false;
    }
    for (int limit : hold.limits()) {
      Allotment own = account.periods(limit).find(hold.decidedAtMs());
      if (own != null
          && own.isGathered()
          && (account.countsThroughHome(own)
              || account
                      .kind(limit)
                      .paid(
                          Use.END_HOLD,
                          account.limitSet().amountOn(limit, hold.cost()),
                          account.limitSet().amountOn(limit, charged),
                          0)
                  < 0)) {
        return true;
      }
    }
    return false;
  }

  /** For a command that has just come out {@code SHORT}. Home judges its own keys at once. */
  Outcome claim(Command.MayClaim mayClaim) {
    Position position = mayClaim.position();
    Account account;
    PendingClaim pending;
    if (mayClaim.command() instanceof Command.OnNewKey onNewKey) {
      account = accounts.get(position, onNewKey.rank());
      pending = PendingClaim.of(account, onNewKey, timeMs);
    } else if (mayClaim.command() instanceof Command.Refund refund) {
      account = accounts.get(position, refund.rank());
      pending = Refunds.claimOf(ledger, account, refund, timeMs);
    } else if (mayClaim.command() instanceof Command.Grow grow && !isDue(position)) {
      Hold hold = requireNonNull(holds.get(position));
      account = accounts.get(position, hold.rank());
      pending = PendingClaim.ofGrowth(account, hold.afterTheGrowthOf(grow.call()), grow.size());
    } else {
      HoldTerms hold = requireNonNull(holds.terms(position));
      account = accounts.get(position, hold.rank());
      long endsAtMs = account.keepsOrder() ? holds.endOf(hold, timeMs) : timeMs;
      pending = PendingClaim.of(account, hold, mayClaim.command(), timeMs, endsAtMs);
    }
    if (pending.claim().isTallied() && pending.claim().kind().isOnHold() && ledger.usesFormat9()) {
      pending = pending.onHold(HoldTerms.idAt(position));
    }
    if (pending.details() != null) {
      Verdict ofParty =
          budgetsOf(account, pending).judge(pending.claim(), Verdict.GRANTED, position);
      if (ofParty == null) {
        return Outcome.Wait.PARTYS_ROOM_IS_UNKNOWN;
      } else if (rules.endsAtItsHolder(pending.claim(), ofParty)) {
        noteRefusedGrowth(pending);
        return Outcome.Plain.NOT_GROWN;
      }
      pending = pending.limitedBy(ofParty, account.limitSet());
    }
    if (!account.isHome()) {
      // The copy of its verdict cannot wait, so its alerts are paid for now.
      new AlertWork(ledger, account)
          .charge(budgetsOf(account, pending).alertBytesAhead(pending.claim()));
      if (ledger.format() == 8 && !claims.skipLostNumbers(account, ledger.lossMark())) {
        return Outcome.Wait.CLAIMS_MAY_BE_LOST;
      }
      claims.add(account, pending);
      return pending;
    }
    Account home = accounts.edit(account);
    Verdict verdict = judge(home, pending.claim(), mayClaim.grounds());
    copy(home, pending, verdict);
    boolean isPutOff = ledger.usesFormat9() && verdict.kind() == Verdict.Kind.AGAIN;
    if (!home.isShared() && home.limitSet().hasWallets() && !isPutOff) {
      new AlertWork(ledger, home).review();
    }
    return new Outcome.Judged(pending, verdict);
  }

  private PartyBudgets budgetsOf(Account account, PendingClaim pending) {
    return new PartyBudgets(ledger, account, Details.partyOf(pending.details()));
  }

  private void noteRefusedGrowth(PendingClaim growth) {
    if (ledger.usesFormat9()) {
      holds.put(requireNonNull(holds.get(growth.position())).insteadOf((Hold) growth.wanted()));
    }
  }

  private boolean isDue(Position hold) {
    return requireNonNull(holds.terms(hold)).expiresAtMs() <= timeMs;
  }

  /** Only the holder's next claim is judged, so a repeat keeps its stored verdict. */
  void judge(Account home, Command.Judge judge) {
    NumberedQueue<Verdict> verdicts = claims.editVerdicts(home, judge.holder());
    verdicts.dropBefore(judge.copied());
    long number = judge.first();
    DenialGrounds grounds = judge.grounds();
    for (Claim claim : judge.claims()) {
      if (number++ == verdicts.next()) {
        Verdict verdict = judge(home, claim, grounds);
        verdicts.add(ledger.usesFormat9() ? verdict.on(claim) : verdict);
      }
      if (grounds.turn() != null) {
        grounds = grounds.in(grounds.turn().after(judge.holder(), number - 1));
      }
    }
  }

  private boolean hasItsTurn(Account home, Claim end, EndTurn turn) {
    if (turn.holder() != null) {
      NumberedQueue<Verdict> verdicts = claims.verdicts(home, turn.holder());
      if (turn.number() < verdicts.first()
          || turn.number() >= verdicts.next()
          || verdicts.from(turn.number()).getFirst().kind() == Verdict.Kind.AGAIN) {
        return false;
      }
    }
    long dueMs = Math.min(end.endsByMs(), timeMs) - Holds.GRACE_MS - 1;
    return turn.homeEndsAt().equals(ledger.bounds().last())
        && holds.endedThroughMs(home.first(), dueMs) == dueMs;
  }

  /** Adding to a debt also repays it with whatever the claim has freed. */
  private Verdict judge(Account home, Claim claim, DenialGrounds grounds) {
    var expiryOrder = new ExpiryOrder(ledger, home, timeMs);
    if (grounds.turn() != null && !hasItsTurn(home, claim, grounds.turn())) {
      return Verdict.AGAIN;
    } else if (rules.allowsForOutages(ledger)
        && claim.kind() == Claim.Kind.SETTLEMENT
        && namesAForgottenPeriod(home, claim)) {
      return judgeRemembered(home, claim, grounds);
    } else if (!claim.kind().isOnHold()
        && claim.refund() == null
        && rules.namesAReplacedLimit(home.limitSet(), claim)) {
      return Verdict.AGAIN;
    } else if (expiryOrder.mustWait(claim, grounds)) {
      return Verdict.AGAIN;
    }
    if (!isReadyFor(home, claim, grounds)) {
      return Verdict.AGAIN;
    } else if (claim.refund() != null && ledger.usesFormat9() && Refunds.isTooOld(home, claim)) {
      return Refunds.TOO_OLD;
    }
    Evidence evidence = grounds.at(timeMs);
    Verdict verdict =
        claim.isDenied()
            ? ClaimJudge.deniedBy(claim.deniedLine())
            : ClaimJudge.decide(home, claim, evidence, rules.blame(ledger), timeMs);
    if (ledger.usesFormat9()) {
      verdict = ClaimJudge.boundingGrowth(home, claim, evidence, verdict, timeMs);
      verdict = ClaimJudge.namingTheLastToReset(home, claim, evidence, verdict, timeMs);
    }
    if (ledger.usesFormat8()) {
      verdict = ClaimJudge.boundingSoftHolds(home, claim, evidence, verdict);
    }
    if (rules.oldCredit().mayMiss(home, claim, verdict, timeMs)
        || (verdict.kind() == Verdict.Kind.GRANTED
            && rules.excesses(ledger, home, timeMs).putOff(claim, grounds))) {
      return Verdict.AGAIN;
    }

    if (verdict.kind() == Verdict.Kind.DENIED && claim.kind() == Claim.Kind.ADMISSION) {
      AlertRules.noteDenials(ledger, home, claim, verdict.deniedLine(), evidence);
    }
    var wallets = new WalletCalls(ledger, home);
    boolean calledAWallet = false;
    for (int i = 0; verdict.kind() == Verdict.Kind.GRANTED && i < claim.lines().size(); i++) {
      int line = i;
      long overage = verdict.overage(line);
      calledAWallet |= wallets.count(claim, line, overage, () -> pay(home, claim, line, overage));
    }
    if (calledAWallet) {
      wallets.finish();
    }
    if (claim.refund() != null && verdict.kind() == Verdict.Kind.GRANTED) {
      Refunds.giveRoomBack(ledger, home, claim, claim.refund());
    }
    return verdict;
  }

  private boolean isReadyFor(Account home, Claim claim, DenialGrounds grounds) {
    if (!home.isShared() && home.hasAlerts() && new AlertWork(ledger, home).isSpent()) {
      return false;
    } else if (claim.kind().isOnHold()) {
      return effects.prepare(home, claim, grounds.at(timeMs));
    } else if (claim.refund() != null) {
      return Refunds.prepare(ledger, home, claim, claim.refund());
    }
    return !claim.isOvertaken(home) && new WalletCalls(ledger, home).prepare(claim);
  }

  private void pay(Account home, Claim claim, int index, long overage) {
    Claim.Line line = claim.lines().get(index);
    int limit = line.limit();
    Allotment pool = home.touch(limit, claim.timeMs());
    home.kind(limit).payClaim(pool, claim.use(), line.held(), line.asked(), overage);
    if (claim.talliesOn(home, limit)) {
      pool.tallyClaim(claim.use(), line.held(), line.asked(), 1);
    }
    if (ledger.usesFormat8()) {
      pool.boundKnownWork();
    }
    effects.countInWindow(home, limit, claim.use(), line.asked(), claim.timeMs(), claim.endsByMs());
    if (rules.owesOverage()) {
      Debts.add(ledger, home, limit, claim.timeMs(), home.kind(limit).billed(overage));
    }
  }

  private boolean namesAForgottenPeriod(Account home, Claim claim) {
    for (int i = 0; i < claim.lineCount(); i++) {
      if (isForgotten(home, claim, claim.lines().get(i))) {
        return true;
      }
    }
    return false;
  }

  /** Nothing can be admitted in such a period or read of it, so it has no pool to pay or refill. */
  private boolean isForgotten(Account home, Claim claim, Claim.Line line) {
    return Periods.isSettled(line.period(), timeMs)
        && !home.hasPeriod(line.limit(), claim.timeMs());
  }

  private Verdict judgeRemembered(Account home, Claim claim, DenialGrounds grounds) {
    List<Claim.Line> kept =
        claim.lines().stream().filter(line -> !isForgotten(home, claim, line)).toList();
    Verdict verdict =
        judge(
            home,
            new Claim(claim.kind(), claim.timeMs(), 0, kept, claim.isTallied())
                .onHold(claim.hold()),
            grounds);
    return verdict.overages().isEmpty()
        ? verdict
        : new Verdict(
            verdict.kind(),
            0,
            claim.lines().stream()
                .map(line -> kept.contains(line) ? verdict.overage(kept.indexOf(line)) : 0L)
                .toList());
  }

  void copy(Account account, Command.Copy copy) {
    NumberedQueue<PendingClaim> queue = claims.pending(account);
    if (copy.first() != queue.first() || copy.verdicts().size() > queue.size()) {
      throw new AssertionError(
          "%s does not fit claims %d to %d".formatted(copy, queue.first(), queue.next()));
    }
    List<PendingClaim> oldest = queue.from(copy.first());
    prefetchHolds(oldest, copy.verdicts());
    for (int i = 0; i < copy.verdicts().size(); i++) {
      claims.ofParties().remove(account, oldest.get(i));
      copy(account, oldest.get(i), copy.verdicts().get(i));
    }
    claims.removeOldest(account, copy.verdicts().size());
  }

  /** Lets the cache misses of the holds that these verdicts open or end overlap. */
  private void prefetchHolds(List<PendingClaim> pending, List<Verdict> verdicts) {
    Position[] keys = new Position[Math.min(verdicts.size(), Long.SIZE)];
    int opening = 0;
    int count = 0;
    for (int i = 0; i < keys.length; i++) {
      Claim claim = pending.get(i).claim();
      if (claim.kind().isOnHold()) {
        keys[count++] = pending.get(i).position();
      } else if (claim.isReservation() && verdicts.get(i).kind() == Verdict.Kind.GRANTED) {
        keys[count++] = keys[opening];
        keys[opening++] = pending.get(i).position();
      }
    }
    holds.prefetch(keys, opening, count);
  }

  private void copy(Account account, PendingClaim pending, Verdict verdict) {
    Claim claim = pending.claim();
    if (verdict.kind() == Verdict.Kind.GRANTED) {
      effects.countPaid(account, claim, verdict);
      LateWork.note(ledger, account, pending);
      if (claim.refund() != null) {
        Refunds.count(ledger, account, pending, claim.refund());
        new AlertWork(ledger, account).review();
      }
    }
    if (verdict.kind() == Verdict.Kind.DENIED && claim.kind() == Claim.Kind.GROWTH) {
      noteRefusedGrowth(pending);
    }
    KeyState state = pending.stateAfter(verdict, account.limitSet());
    if (state != null) {
      if (pending.details() != null && verdict.kind() == Verdict.Kind.GRANTED) {
        budgetsOf(account, pending)
            .count(claim, state instanceof KeyRecord.Work work ? work.charged() : null);
      }
      // Most records take their decided_at from the time under which they are stored.
      long storedAtMs = Math.min(timeMs, pending.madeAtMs());
      if (rules.allowsForOutages(ledger) && timeMs - storedAtMs > LATE_MS) {
        storedAtMs = timeMs;
        if (PendingClaim.isRow(state, pending.details())) {
          claims.noteLateRow(timeMs);
        }
      }
      effects.become(pending.position(), pending.details(), state, storedAtMs);
    }
  }
}
