package io.tallyhall.range.calls;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.rules.ExpiryOrder;
import io.tallyhall.ledger.rules.LoneJudge;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.escrow.Claimant;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.OverdueHolds;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.range.leader.RangeTime;
import io.tallyhall.range.leader.TermGuard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Logs the end of each expired hold. A backlog is worked off as fast as the log takes it. */
public final class HoldSweeper {
  private static final long SWEEP_EVERY_MS = 10;

  /**
   * A sweep visits every segment of holds, so a large table rests longer, within the holds' grace.
   */
  private static final int HOLDS_PER_MS_OF_REST = 2_000;

  private static final long LONGEST_REST_MS = Holds.GRACE_MS * 2 / 5;

  /**
   * An end that a wallet counts may visit many of its grants, on every replica, while other
   * workspaces wait. So one workspace's such ends in the log, times their visits, stay below this.
   */
  private static final long MOST_GRANT_VISITS = 100_000;

  private static final Comparator<HoldTerms> BY_EXPIRY =
      Comparator.comparingLong(HoldTerms::expiresAtMs);

  private final ProposalPipeline pipeline;
  private final TermGuard guard;
  private final OverdueHolds overdue;
  private final RangeTime time;
  private final LedgerState ledger;
  private final LeaderContext node;
  private final Escrow escrow;
  private final Predicate<Position> isCommitting;
  private final Consumer<Position> logDueChanges;
  private final Set<Position> expiring = new HashSet<>();

  /** Those of {@link #expiring} that visit many grants, by the workspace's hash. */
  private final Map<Long, Set<Position>> costly = new HashMap<>();

  /** By the same hash, the last sweep's costly holds, which go on without a further sweep. */
  private final Map<Long, Queue<HoldTerms>> costlyToCome = new HashMap<>();

  /** The holds that this sweep has found, which home will end in the order of their expiries. */
  private final List<HoldTerms> endingAtHome = new ArrayList<>();

  /** The holds that this sweep has found to wait only for earlier holds. */
  private final List<HoldTerms> following = new ArrayList<>();

  /** The hashes of the workspaces with an end on its way to the log that others may wait for. */
  private final Set<Long> advancing = new HashSet<>();

  private long nextSweepMs;
  private boolean behind;
  private boolean skippedAny;

  /** Those of {@link #expiring} that wait for home. */
  private final SortedSet<HoldTerms> claimed =
      new TreeSet<>(BY_EXPIRY.thenComparing(HoldTerms::position));

  /** A hold whose commit or report is under way is left to it, since that may have come in time. */
  public HoldSweeper(
      LeaderTerm term,
      Escrow escrow,
      Predicate<Position> isCommitting,
      Consumer<Position> logDueChanges) {
    pipeline = term.pipeline();
    guard = term.guard();
    overdue = term.overdue();
    time = term.time();
    ledger = term.ledger();
    node = term.node();
    this.escrow = escrow;
    this.isCommitting = isCommitting;
    this.logDueChanges = logDueChanges;
  }

  public void sweep() {
    long nowMs = time.nowMs();
    if (behind || isResting(nowMs) || !pipeline.owns(ledger.bounds().first())) {
      return;
    }
    escrow.resumeCommits(isCommitting);
    skippedAny = false;
    costlyToCome.clear();
    ledger.holds().scanDue(nowMs, this::expire);
    claimInOrder();
    submitFollowing();
    if (!behind && !skippedAny && claimed.isEmpty()) {
      overdue.noteSwept();
    }
    long restMs = Math.min(LONGEST_REST_MS, ledger.holds().size() / HOLDS_PER_MS_OF_REST);
    nextSweepMs = behind ? 0 : nowMs + SWEEP_EVERY_MS + restMs;
  }

  public boolean isBusy() {
    return !expiring.isEmpty() || !ledger.holds().waitingCommits().isEmpty();
  }

  /** The time goes back when an unused cluster's clocks are set right, which ends a rest too. */
  private boolean isResting(long nowMs) {
    return nowMs < nextSweepMs && nextSweepMs - nowMs <= SWEEP_EVERY_MS + LONGEST_REST_MS;
  }

  /** False once the log has as many as it may. */
  private boolean expire(Position position) {
    forHold(position, () -> endIfIdle(position));
    behind = reviewsUnderWay() >= node.expiringAtOnce();
    return !behind;
  }

  /** Claims do not count, since they may wait for a hold that only a further sweep would find. */
  private int reviewsUnderWay() {
    return expiring.size() - claimed.size();
  }

  private void forHold(Position position, Runnable work) {
    if (!guard.runChoreOf(position, work)) {
      skippedAny = true;
    }
  }

  private void endIfIdle(Position position) {
    if (isCommitting.test(position)
        || escrow.isUndecided(position)
        || ledger.accounts().isFenced(position)) {
      skippedAny = true;
    } else {
      logDueChanges.accept(position);
      submitEnd(requireNonNull(ledger.holds().terms(position)));
    }
  }

  private void submitEnd(HoldTerms hold) {
    Position position = hold.position();
    Cost totals = hold.totals();
    Account account = ledger.accounts().get(position, hold.rank());
    var expiryOrder = new ExpiryOrder(ledger, account, time.nowMs());
    skippedAny |= account.keepsOrder();
    if (awaitsAnnouncement(account)) {
      skippedAny = true;
      return;
    } else if (expiryOrder.mustWait(hold, totals)) {
      skippedAny = true;
      if (!expiryOrder.awaitsAnEvent(hold, totals) && !expiryOrder.needsAClaim(hold)) {
        following.add(hold);
      }
      return;
    } else if (totals == null && expiryOrder.needsAClaim(hold)) {
      if (!expiring.contains(position) && mayBeAmongTheOldest(hold)) {
        endingAtHome.add(hold);
      }
      return;
    } else if (account.keepsOrder() || totals != null) {
      advancing.add(position.workspace());
    }
    Account gathered = new LoneJudge(ledger).accountIfEndIsClaimed(hold, totals);
    // Totals that may come out short stay in the ledger as a waiting commit.
    skippedAny |=
        totals != null && (gathered != null || !hold.cost().covers(totals) || account.hasCredit());
    if (gathered == null || totals != null) {
      review(hold);
    } else if (beginEnd(hold)) {
      claimEnd(gathered, hold);
    }
  }

  private void review(HoldTerms hold) {
    Position position = hold.position();
    if (beginEnd(hold)) {
      pipeline.submit(new Command.Review(position), new Expiry(hold));
    } else if (!expiring.contains(position)) {
      costlyToCome
          .computeIfAbsent(position.workspace(), _ -> new PriorityQueue<>(BY_EXPIRY))
          .add(hold);
    }
  }

  /** In place of one that has ended. */
  private void reviewTheNextCostly(long workspace) {
    Queue<HoldTerms> toCome = costlyToCome.get(workspace);
    HoldTerms found = toCome == null ? null : toCome.poll();
    HoldTerms hold = found == null ? null : ledger.holds().terms(found.position());
    if (hold != null
        && pipeline.owns(hold.position())
        && !isCommitting.test(hold.position())
        && !escrow.isUndecided(hold.position())) {
      review(hold);
    }
  }

  /** An account from format 6 or a backup announces its order once an event is due. */
  private boolean awaitsAnnouncement(Account account) {
    return !account.keepsOrder()
        && account.limitSet().settings().dueAtMs() <= time.nowMs()
        && node.usesFormat7()
        && (!account.order().isAnnounced() || (account.awaitsAWallet() && !account.isShared()));
  }

  /** The log keeps their order, and apply checks that order again. */
  private void submitFollowing() {
    following.sort(BY_EXPIRY);
    for (HoldTerms hold : following) {
      Position position = hold.position();
      if (reviewsUnderWay() < node.expiringAtOnce() && advancing.contains(position.workspace())) {
        forHold(position, () -> review(hold));
      }
    }
    following.clear();
    advancing.clear();
  }

  /**
   * Claims the oldest ends, however many later ones are claimed already. Home puts those off, so
   * they would otherwise keep out the ones that they wait for.
   */
  private void claimInOrder() {
    if (endingAtHome.isEmpty()) {
      return;
    }
    endingAtHome.addAll(0, claimed);
    endingAtHome.sort(BY_EXPIRY);
    for (HoldTerms hold : endingAtHome.subList(0, Math.min(endingAtHome.size(), mostClaims()))) {
      forHold(hold.position(), () -> claimUnlessUnderWay(hold));
    }
    endingAtHome.clear();
  }

  private void claimUnlessUnderWay(HoldTerms hold) {
    if (beginEnd(hold)) {
      claimEnd(ledger.accounts().get(hold.position(), hold.rank()), hold);
    }
  }

  private boolean mayBeAmongTheOldest(HoldTerms hold) {
    return claimed.size() < mostClaims() || hold.expiresAtMs() < claimed.getLast().expiresAtMs();
  }

  private int mostClaims() {
    return Math.max(1, node.expiringAtOnce() / 2);
  }

  private void claimEnd(Account account, HoldTerms hold) {
    claimed.add(hold);
    escrow.holder(account).claim(new Command.Review(hold.position()), new Expiry(hold));
  }

  /** False if it is under way already, or must wait for a later sweep. */
  private boolean beginEnd(HoldTerms hold) {
    Position position = hold.position();
    if (expiring.contains(position)) {
      return false;
    }
    Account account = ledger.accounts().get(position, hold.rank());
    long visits = visitsOfAnEnd(account);
    if (visits * node.expiringAtOnce() > MOST_GRANT_VISITS
        && new ExpiryOrder(ledger, account, time.nowMs()).mayCallAWallet(hold)) {
      Set<Position> underWay = costly.computeIfAbsent(position.workspace(), _ -> new HashSet<>());
      if (underWay.size() * visits >= MOST_GRANT_VISITS) {
        skippedAny = true;
        return false;
      }
      underWay.add(position);
    }
    return expiring.add(position);
  }

  /** Before cluster format 9, an entry has room for only as many as if each visited all grants. */
  private long visitsOfAnEnd(Account account) {
    long grants = account.footprint().grants();
    return grants > 0 && node.usesFormat9()
        ? Math.min(grants, account.wallets().callWeight())
        : grants;
  }

  private void expired(Position position) {
    expiring.remove(position);
    costly.computeIfPresent(
        position.workspace(), (_, ends) -> ends.remove(position) && ends.isEmpty() ? null : ends);
    if (behind && reviewsUnderWay() <= node.expiringAtOnce() / 2) {
      behind = false;
      node.soon(this::sweep);
    }
  }

  /** However it ends, a later sweep finds the hold again if it is still there. */
  private final class Expiry implements Claimant {
    private final HoldTerms hold;

    Expiry(HoldTerms hold) {
      this.hold = hold;
    }

    private void end() {
      claimed.remove(hold);
      expired(hold.position());
    }

    @Override
    public void applied(Outcome outcome) {
      end();
      if (outcome instanceof KeyRecord && !costlyToCome.isEmpty()) {
        reviewTheNextCostly(hold.position().workspace());
      }
    }

    @Override
    public void refuse(String reason) {
      end();
    }

    @Override
    public void giveUpInDoubt() {
      end();
    }

    @Override
    public void abandoned(boolean proposed) {
      end();
    }
  }
}
