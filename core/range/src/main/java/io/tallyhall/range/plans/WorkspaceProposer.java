package io.tallyhall.range.plans;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.command.RefuseWaitingChange;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.command.WorkspaceCommand.Cause;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.range.escrow.CensusTask;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.escrow.Home;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.PeriodOpener;
import io.tallyhall.range.leader.RangeRefusals;
import io.tallyhall.range.leader.TicketOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Logs the changes of a whole workspace, with what apply cannot work out: periods and grounds. */
public final class WorkspaceProposer {
  /** For a command that came out {@code SHORT}. */
  public static final String GATHERING =
      "busy: the workspace's usage is being counted, or its earlier changes are being made";

  private static final String NO_MEMORY = "plan: a node's memory had no room for its limits";

  private final LeaderTerm term;
  private final Escrow escrow;

  WorkspaceProposer(LeaderTerm term, Escrow escrow) {
    this.term = term;
    this.escrow = escrow;
  }

  /** Null once the command is submitted, and otherwise the refusal. */
  public @Nullable Answer submit(WorkspaceChange request, @Nullable Plan plan, LogStep step) {
    if (request.action() instanceof WorkspaceChange.Put put
        && put.edit().timeZone() != null
        && !term.periods().knows(put.edit().timeZone())) {
      return LimitSet.UNKNOWN_ZONE;
    }
    return submit(draft(request, plan), step);
  }

  /** The same, for a change that nobody has asked for. */
  @Nullable Answer submit(
      Position home, String workspace, Cause cause, @Nullable Plan plan, LogStep step) {
    return submit(draft(home, workspace, cause, null, plan), step);
  }

  /**
   * Before a change that may raise a limit, which would hide the thresholds that a split workspace
   * has reached since its last census.
   */
  void afterCountForAlerts(Account account, Runnable counted, Runnable failed) {
    if (account.isShared() && account.hasAlerts()) {
      escrow.home(account).await(CensusTask.afterNext(term, _ -> counted.run(), failed));
    } else {
      counted.run();
    }
  }

  /** A range that is away bills its holds' reports on its return, and a purge must keep those. */
  void afterHoldsHaveEnded(Account account, Runnable ended, Runnable failed) {
    escrow.home(account).await(CensusTask.beforeAClose(term, ended, failed));
  }

  private WorkspaceCommand draft(WorkspaceChange request, @Nullable Plan plan) {
    return draft(request.position(), request.workspace(), Cause.ASKED, request, plan);
  }

  private WorkspaceCommand draft(
      Position home,
      String workspace,
      Cause cause,
      @Nullable WorkspaceChange request,
      @Nullable Plan plan) {
    long retentionMs = term.node().records().retentionMs();
    return new WorkspaceCommand(
        home, workspace, cause, request, plan, retentionMs, List.of(), DenialGrounds.NONE);
  }

  private @Nullable Answer submit(WorkspaceCommand draft, LogStep step) {
    Account account = term.ledger().accounts().find(draft.home(), draft.workspace());
    long dueMs =
        account != null && draft.cause() == Cause.DUE ? account.changeDueAtMs() : Answer.NEVER;
    long timeMs = Math.min(dueMs, term.time().nowMs());
    // Its workspace decides nothing until it is made, so it may wait only for earlier events.
    boolean hasWaited = timeMs == dueMs;
    Transition expected =
        draft.transition(
            ChangeRule.of(term.node().clusterFormat()),
            account == null ? LimitSet.EMPTY : account.limitSet(),
            timeMs,
            true);
    if (account != null
        && !hasWaited
        && !expected.puts().isEmpty()
        && term.overdue().mayBeMet(draft.home())) {
      return term.refusals().busy(RangeRefusals.EXPIRING);
    }
    List<WorkspaceCommand.CurrentPeriod> periods = new ArrayList<>();
    for (PlanLimit put : expected.puts()) {
      Period period = term.periods().find(account, put, timeMs);
      if (period == null) {
        Answer refusal = lacksTheZoneOf(put, draft, expected);
        return account != null && hasWaited
            ? refuseWaiting(account, Transition.unknownZoneOf(put), refusal, step)
            : refusal;
      }
      periods.add(new WorkspaceCommand.CurrentPeriod(put.name(), put.spec(), period));
    }
    if (!Objects.equals(
        expected.settings().scheduled(), expected.before().settings().scheduled())) {
      for (PlanLimit put : Transition.ofWaiting(expected.before(), expected.settings()).puts()) {
        if (!knowsZonesOf(List.of(put))) {
          return lacksTheZoneOf(put, draft, expected);
        }
      }
    }
    if (account != null && hasWaited && !term.node().memory().admitsDueChange(term, account)) {
      return refuseWaiting(account, NO_MEMORY, term.refusals().busy("busy: " + NO_MEMORY), step);
    }
    Answer noMemory =
        hasWaited ? null : term.node().memory().admitTransition(term, account, draft, expected);
    if (noMemory != null) {
      return noMemory;
    }
    if (account != null && term.node().usesFormat7()) {
      for (PlanLimit put : expected.puts()) {
        term.periods().openForSuccessor(account, expected.continuedBy(put), timeMs);
      }
    }
    DenialGrounds grounds =
        account != null && account.isShared()
            ? gather(account, expected, hasWaited)
            : DenialGrounds.NONE;
    if (draft.cause() == Cause.APPLIED_PLAN && !expected.changesNothing()) {
      TicketOrder.noteApply(term, draft.workspace());
    }
    term.pipeline().submit(draft.with(periods, grounds), step);
    return null;
  }

  public boolean knowsZonesOf(List<PlanLimit> limits) {
    return limits.stream().allMatch(limit -> term.periods().knows(limit.spec().timeZone()));
  }

  /**
   * A zone that the workspace has used is only lacking here. Earlier releases stored plans with any
   * zone, and a first call waits until such a default is mended, since it is not the caller's
   * fault.
   */
  private Answer lacksTheZoneOf(PlanLimit put, WorkspaceCommand draft, Transition change) {
    if (change.hasUsedTheZoneOf(put)) {
      return term.refusals().busy(PeriodOpener.unknownZone(put.spec()));
    }
    return draft.cause() == Cause.ASKED
        ? new Answer.Refused(Status.INVALID, Transition.unknownZoneOf(put))
        : term.refusals().busy("busy: " + Transition.unknownZoneOf(put));
  }

  /** Before cluster format 9 the change can only wait, and this returns {@code meanwhile}. */
  private @Nullable Answer refuseWaiting(
      Account account, String reason, Answer meanwhile, LogStep step) {
    if (!term.node().usesFormat9()) {
      return meanwhile;
    }
    long version = account.limitSet().settings().version();
    term.pipeline()
        .submit(new RefuseWaitingChange(account.first(), account.name(), version, reason), step);
    return null;
  }

  /** Until the budgets whose usage is taken over lie at home, the command comes out short. */
  private DenialGrounds gather(Account account, Transition expected, boolean hasWaited) {
    long nowMs = hasWaited ? account.changeDueAtMs() : term.time().nowMs();
    Home home = escrow.home(account);
    for (PlanLimit put : term.node().usesFormat7() ? List.<PlanLimit>of() : expected.puts()) {
      account.caps().countedFor(put, expected.continuedBy(put), nowMs).forEach(home::makeExact);
    }
    if (!hasWaited) {
      return home.grounds(account, nowMs);
    }
    account.order().unsettledBy(expected, nowMs).forEach(home::makeExact);
    return home.groundsOnceHoldsEnded(account, nowMs);
  }
}
