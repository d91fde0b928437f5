package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.CreditCommand;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.CensusWaiter;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.escrow.Home;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.PeriodOpener;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs a {@link CreditCommand}. In a split workspace it first gathers and counts the budgets. */
public final class CreditProposer {
  private static final Answer COUNTED = new Answer.Usage(List.of());

  private final LeaderTerm term;
  private final Escrow escrow;

  CreditProposer(LeaderTerm term, Escrow escrow) {
    this.term = term;
    this.escrow = escrow;
  }

  /** Either the step is submitted, or {@code refuse} gets the reason why the call is busy. */
  public void submit(
      Position home,
      String workspace,
      String name,
      String takeBack,
      LogStep step,
      Consumer<String> refuse) {
    Account account = term.ledger().accounts().find(home, workspace);
    Limit live = account == null ? null : account.limitSet().live(name);
    String unknownZone =
        account == null || live == null
            ? null
            : term.periods().openCurrent(account, live.id(), PeriodOpener.AHEAD_MS);
    var command = new CreditCommand(home, workspace, name, takeBack, List.of(), DenialGrounds.NONE);
    if (unknownZone != null) {
      refuse.accept(unknownZone);
    } else if (account == null || !account.isShared()) {
      term.pipeline().submit(command, step);
    } else {
      Consumer<Answer> ended =
          answer -> {
            if (!answer.equals(COUNTED)) {
              refuse.accept(WorkspaceProposer.GATHERING);
            }
          };
      var attempt = RangeAttempt.of(new Request.ListLimits(workspace), home, Long.MAX_VALUE, ended);
      Count count = new Count(attempt, command, step);
      count.gather(account);
      escrow.home(account).await(count);
    }
  }

  private final class Count extends CensusWaiter {
    private final CreditCommand command;
    private final LogStep step;
    private final long beganMs;

    Count(RangeAttempt attempt, CreditCommand command, LogStep step) {
      super(CreditProposer.this.term, attempt);
      this.command = command;
      this.step = step;
      beganMs = term.time().nowMs();
    }

    @Override
    protected List<PeriodRef> periodRefs(Account account, long timeMs) {
      return account.credits().withGrants(command.name()).stream()
          .filter(
              place ->
                  !place.credits().isEmpty()
                      || place.allotment().pool().grants().containsKey(command.takeBack()))
          .map(place -> new PeriodRef(place.limit().id(), place.budget().periodStartMs()))
          .toList();
    }

    void gather(Account account) {
      budgets(account, beganMs).forEach(escrow.home(account)::makeExact);
    }

    @Override
    protected @Nullable Answer answer(Account account, Census census, long timeMs) {
      Home home = escrow.home(account);
      List<CreditCommand.Tally> tallies = new ArrayList<>();
      for (Budget budget : budgets(account, timeMs)) {
        if (home.room(account, budget, beganMs) > account.peek(budget).free()) {
          gather(account);
          return null;
        }
        Census.Total total = requireNonNull(census.total(budget));
        tallies.add(
            new CreditCommand.Tally(
                budget, total.standing().used(), total.standing().held(), total.sum().openHolds()));
      }
      term.pipeline()
          .submit(
              new CreditCommand(
                  command.home(),
                  command.workspace(),
                  command.name(),
                  command.takeBack(),
                  tallies,
                  home.grounds(account, beganMs)),
              step);
      return COUNTED;
    }
  }
}
