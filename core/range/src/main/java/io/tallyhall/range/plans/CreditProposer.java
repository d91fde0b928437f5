package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.command.CreditCommand;
import io.tallyhall.ledger.command.Outcome;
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

  /** Either the step is submitted, or {@code failed} runs. */
  void settle(Account account, String name, LogStep step, Runnable failed) {
    var command = new CreditCommand(account.first(), account.name(), name, "");
    if (openPeriod(command) != null) {
      failed.run();
    } else if (account.isShared()) {
      count(command, step, failed);
    } else {
      term.pipeline().submit(command, step);
    }
  }

  /**
   * In a split workspace one command stops the spending, and another takes what a census then finds
   * unspent. If that takes too long, {@code inDoubt} runs, and home finishes it unasked.
   *
   * @return null once it is submitted, and otherwise the reason why the call is busy
   */
  public @Nullable String takeBack(
      Position home, Request.TakeBack request, LogStep step, Runnable inDoubt) {
    var command = new CreditCommand(home, request.workspace(), request.name(), request.key());
    String unknownZone = openPeriod(command);
    if (unknownZone == null) {
      term.pipeline().submit(command, new Beginning(command, step, inDoubt));
    }
    return unknownZone;
  }

  private @Nullable String openPeriod(CreditCommand command) {
    Account account = term.ledger().accounts().find(command.home(), command.workspace());
    Limit live = account == null ? null : account.limitSet().live(command.name());
    return account == null || live == null
        ? null
        : term.periods().openCurrent(account, live.id(), PeriodOpener.AHEAD_MS);
  }

  private void count(CreditCommand command, LogStep step, Runnable failed) {
    Account account =
        requireNonNull(term.ledger().accounts().find(command.home(), command.workspace()));
    Consumer<Answer> ended =
        answer -> {
          if (!answer.equals(COUNTED)) {
            failed.run();
          }
        };
    var attempt =
        RangeAttempt.of(
            new Request.ListLimits(account.name()), command.home(), Long.MAX_VALUE, ended);
    Count count = new Count(attempt, account, command, step);
    count.gather(account, term.time().nowMs());
    escrow.home(account).await(count);
  }

  private final class Beginning implements LogStep {
    private final CreditCommand command;
    private final LogStep caller;
    private final Runnable inDoubt;

    Beginning(CreditCommand command, LogStep caller, Runnable inDoubt) {
      this.command = command;
      this.caller = caller;
      this.inDoubt = inDoubt;
    }

    @Override
    public void applied(Outcome outcome) {
      if (outcome != Outcome.Plain.DONE && outcome != Outcome.Plain.SHORT) {
        caller.applied(outcome);
      } else if (term.pipeline().owns(command.home()) && term.time().isKnown()) {
        count(command, new Ending(caller, outcome == Outcome.Plain.SHORT, inDoubt), inDoubt);
      } else {
        inDoubt.run();
      }
    }

    @Override
    public void abandoned(boolean proposed) {
      caller.abandoned(proposed);
    }

    @Override
    public void shed() {
      caller.shed();
    }

    @Override
    public long deadlineNanos() {
      return caller.deadlineNanos();
    }
  }

  /** The call that began a take-back is no replay, whichever command has finished it. */
  private record Ending(LogStep caller, boolean replayed, Runnable inDoubt) implements LogStep {
    @Override
    public void applied(Outcome outcome) {
      if (outcome instanceof Outcome.Changed(Answer.TakenBack taken, long version)) {
        caller.applied(
            new Outcome.Changed(new Answer.TakenBack(taken.amount(), replayed), version));
      } else {
        inDoubt.run();
      }
    }

    @Override
    public void abandoned(boolean proposed) {
      inDoubt.run();
    }
  }

  private final class Count extends CensusWaiter {
    private final CreditCommand command;
    private final LogStep step;
    private final List<String> ended;

    Count(RangeAttempt attempt, Account account, CreditCommand command, LogStep step) {
      super(CreditProposer.this.term, attempt);
      this.command = command;
      this.step = step;
      ended = account.credits().endedBy(command.name(), sinceMs);
    }

    @Override
    protected List<PeriodRef> periodRefs(Account account, long timeMs) {
      return account.credits().toSettle(command.name(), Math.max(timeMs, sinceMs)).stream()
          .map(place -> new PeriodRef(place.limit().id(), place.budget().periodStartMs()))
          .toList();
    }

    @Override
    protected long holdsEndedByMs(Account account) {
      return escrow.home(account).holdsEndedByMs(account, sinceMs);
    }

    void gather(Account account, long timeMs) {
      budgets(account, timeMs).forEach(escrow.home(account)::makeExact);
    }

    @Override
    protected @Nullable Answer answer(Account account, Census census, long timeMs) {
      Home home = escrow.home(account);
      List<CreditCommand.Tally> tallies = new ArrayList<>();
      for (Budget budget : budgets(account, timeMs)) {
        if (home.room(account, budget, holdsEndedByMs(account)) > account.peek(budget).free()
            || account.peek(budget).pool().isBeingCut()) {
          gather(account, timeMs);
          return null;
        }
        Census.Total total = requireNonNull(census.total(budget));
        tallies.add(new CreditCommand.Tally(budget, total.sum()));
      }
      term.pipeline()
          .submit(
              new CreditCommand(
                  command.home(),
                  command.workspace(),
                  command.name(),
                  command.takeBack(),
                  ended,
                  tallies,
                  home.grounds(account, holdsEndedByMs(account))),
              step);
      return COUNTED;
    }
  }
}
