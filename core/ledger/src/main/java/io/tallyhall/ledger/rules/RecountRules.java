package io.tallyhall.ledger.rules;

import static java.util.Collections.emptyNavigableSet;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Count.Holding;
import io.tallyhall.ledger.budget.Fence;
import io.tallyhall.ledger.budget.Fence.Stage;
import io.tallyhall.ledger.budget.Recount;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.command.RecountCommand;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.WaitingCommits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Applies a {@link RecountCommand}, and keeps other commands from an account that awaits one. */
record RecountRules(LedgerState ledger, Effects effects) {
  /** Home asks again if that is not enough. */
  private static final int MOST_HOLDS_ENDED = 10_000;

  /**
   * A copy goes through, since a caller may know its verdict. A range that may have lost its whole
   * account of a split workspace fences the new one.
   */
  boolean keepsOut(Command.OnAccount command) {
    if (!accounts().anyFenced() && !(ledger.lossMark().isSet() && ledger.usesFormat9())) {
      return false;
    }
    Account found = accounts().find(command.home(), command.workspace());
    if (found != null) {
      return found.isFenced() && !(command instanceof Command.Copy);
    }
    boolean makesAnAccount =
        command instanceof Command.Change
            || command instanceof WorkspaceCommand
            || command instanceof Command.Adopt;
    return makesAnAccount
        && ledger.lossMark().isSet()
        && apply(new RecountCommand.Miss(command.home(), command.workspace(), 0))
            == Outcome.Plain.DONE;
  }

  Outcome apply(RecountCommand command) {
    if (ledger.restoreState().isLoading()
        || !ledger.bounds().overlaps(Bounds.ofWorkspace(command.home()))) {
      return Outcome.Plain.MOVED;
    }
    Account found = accounts().find(command.home(), command.workspace());
    Account before =
        found == null ? accounts().blank(command.home(), command.workspace(), ledger) : found;
    if (!before.isShared() && !before.isFenced()) {
      return Outcome.Plain.MOVED;
    }
    Account account = accounts().edit(before);
    step(account, command);
    accounts().measure(account);
    if (before.isHome() && !account.isFenced()) {
      AlertRules.review(ledger, account);
    }
    return Outcome.Plain.DONE;
  }

  private void step(Account account, RecountCommand command) {
    Fence fence = account.fence();
    long epoch = command.epoch();
    boolean isCounted = fence.isAt(Stage.COUNTED, epoch);
    switch (command) {
      case RecountCommand.Miss _ when !fence.isUp() && (epoch == 0 || fence.epoch() < epoch) ->
          account.setFence(fence.afterALoss(Math.max(epoch, ledger.timeMs())));
      case RecountCommand.Begin _ when fence.epoch() < epoch ->
          account.setFence(fence.at(Stage.ENDS_CLAIMS, epoch));
      case RecountCommand.EndClaims ends when fence.isAt(Stage.ENDS_CLAIMS, epoch) ->
          endClaims(account, ends);
      case RecountCommand.EndHolds ends when isCounted -> endHolds(account, ends);
      case RecountCommand.Rebuild rebuild when isCounted && account.isHome() -> {
        Recount.rebuild(account, rebuild.count(), ledger.timeMs());
        ledger.claims().forgetAllVerdicts(account);
        goOn(account);
      }
      case RecountCommand.Resume resume when isCounted && !account.isHome() -> {
        AccountRules.adopt(ledger, account, resume.limitSet());
        goOn(account);
      }
      // Home has finished that one without this holder.
      case RecountCommand.Resume _
          when fence.isUp() && !account.isHome() && fence.epoch() <= epoch ->
          account.setFence(fence.afterALoss(epoch));
      default -> {}
    }
  }

  private void goOn(Account account) {
    account.setFence(Fence.downIn(account.fence().epoch()));
    Recount.pack(account, ledger.timeMs());
  }

  private void endClaims(Account account, RecountCommand.EndClaims ends) {
    var queue = ledger.claims().pending(account);
    if (queue.first() != ends.first()) {
      return;
    }
    List<Verdict> verdicts = new ArrayList<>();
    for (PendingClaim pending :
        queue.from(0).subList(0, Math.min(queue.size(), RecountCommand.EndClaims.MOST))) {
      long index = ends.first() + verdicts.size() - ends.firstJudged();
      Verdict stored =
          index >= 0 && index < ends.verdicts().size()
              ? ends.verdicts().get((int) index)
              : Verdict.AGAIN;
      verdicts.add(stored.answers(pending.claim()) ? stored : Verdict.AGAIN);
    }
    new ClaimCommands(ledger, effects)
        .copy(account, new Command.Copy(ends.home(), ends.workspace(), ends.first(), verdicts));
    if (queue.size() == 0) {
      ledger.claims().forgetNumbering(account);
      restart(account);
      account.setFence(account.fence().at(Stage.COUNTED, ends.epoch()));
    }
  }

  private void restart(Account account) {
    var count = new HolderCount(ledger, account);
    // The child of a split need not have its holds' periods.
    count.forEachHold(
        hold -> {
          for (int i = 0; i < hold.limits().length; i++) {
            account.open(
                hold.limits()[i], hold.periods().get(i), hold.decidedAtMs(), ledger.timeMs());
          }
        });
    Recount.restart(account, count.holdings(emptyNavigableSet()));
  }

  /** Those that expire soonest go first, since they are the likeliest to have ended already. */
  private void endHolds(Account account, RecountCommand.EndHolds ends) {
    var count = new HolderCount(ledger, account);
    if (count.openHolds() != ends.openHolds()) {
      return;
    }
    List<Holding> excess = new ArrayList<>(ends.excess());
    List<Hold> inExcess = new ArrayList<>();
    count.forEachHold(
        hold -> {
          if (inExcess.size() < MOST_HOLDS_ENDED
              && eases(count.holdingsOf(hold, emptyNavigableSet()), excess)) {
            inExcess.add(hold);
          }
        });
    inExcess.sort(Comparator.comparingLong(Hold::expiresAtMs));
    for (Hold hold : inExcess) {
      List<Holding> own = count.holdingsOf(hold, emptyNavigableSet());
      if (eases(own, excess)) {
        own.forEach(ending -> excess.replaceAll(it -> it.afterEnding(ending)));
        end(account, hold.terms());
      }
    }
    restart(account);
  }

  private static boolean eases(List<Holding> ending, List<Holding> excess) {
    return ending.stream().anyMatch(own -> excess.stream().anyMatch(it -> it.isEasedBy(own)));
  }

  /** It expires. What it has reported is billed, as is a commit that came in time. */
  private void end(Account account, HoldTerms hold) {
    WaitingCommits.Kept commit = ledger.holds().waitingCommits().get(hold.position());
    Cost work = commit == null ? hold.totals() : hold.totalsWith(commit.asked());
    Ask ask = hold.askToEnd(work);
    KeyRecord record = hold.unused(HoldState.EXPIRED);
    Cost fitted = null;
    if (work != null) {
      List<Long> beyondItsSize =
          IntStream.range(0, ask.lineCount())
              .mapToObj(i -> Math.max(0, ask.asked(account, i) - ask.held(account, i)))
              .toList();
      Fit fit =
          Fit.of(
              work, ask, new Verdict(Verdict.Kind.GRANTED, 0, beyondItsSize), account.limitSet());
      fitted = fit.charged();
      record = hold.committed(work, Command.Commit.Form.PLAIN).with(fit);
      for (int i = 0; i < ask.lineCount(); i++) {
        Recount.bill(account, ask.limit(i), hold.decidedAtMs(), ask.asked(account, i));
      }
    }
    new PartyBudgets(ledger, account, Details.partyOf(hold.details())).count(ask, fitted);
    effects.become(hold.position(), hold.details(), record, ledger.timeMs());
  }

  private Accounts accounts() {
    return ledger.accounts();
  }
}
