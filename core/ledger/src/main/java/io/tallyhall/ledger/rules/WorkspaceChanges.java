package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.Plans;
import io.tallyhall.ledger.state.Versions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies a {@link WorkspaceCommand}: all of it, or nothing. */
public class WorkspaceChanges {
  private final LedgerState ledger;
  private final WorkspaceCommand command;

  /** Whether it makes the waiting change, which applies as of its own instant. */
  private final boolean hasWaited;

  protected final long nowMs;
  private Account account;

  /** What the command lacked, if it could not be judged. */
  private Outcome lacking = Outcome.Plain.NO_PERIOD;

  protected WorkspaceChanges(LedgerState ledger, Account account, WorkspaceCommand command) {
    this.ledger = ledger;
    this.account = account;
    this.command = command;
    hasWaited =
        command.cause() == WorkspaceCommand.Cause.DUE && account.changeDueAtMs() <= ledger.timeMs();
    nowMs = ledger.timeMs();
  }

  Outcome apply() {
    WorkspaceChange request = command.request();
    Outcome.Changed changed =
        request == null
            ? makeUnasked()
            : RecordedChange.apply(ledger, account, request, false, () -> make(request));
    return changed == null ? lacking : changed;
  }

  private Outcome.@Nullable Changed makeUnasked() {
    WorkspaceSettings settings = account.limitSet().settings();
    boolean due = command.cause() == WorkspaceCommand.Cause.DUE && settings.dueAtMs() <= nowMs;
    if (due && account.unpurgedFrom() != null) {
      return null;
    } else if (due && settings.life().isForgotten() && !account.isShared()) {
      ledger.accounts().remove(account);
      return new Outcome.Changed(settings.view(), 0);
    }
    Answer answer = make();
    if (due && answer instanceof Answer.Refused refused) {
      edit().define(settings.withScheduledRefused(refused.message()));
    }
    return answer == null ? null : new Outcome.Changed(answer, account.limitSet().version());
  }

  private @Nullable Answer make(WorkspaceChange request) {
    LimitSet limitSet = account.limitSet();
    if (request.action() instanceof WorkspaceChange.Delete(boolean purge)
        && !limitSet.isFound(purge)) {
      return limitSet.notFound();
    }
    boolean isNew = request.action() instanceof WorkspaceChange.Put && !limitSet.isFound(false);
    Answer conflict =
        Versions.conflict(request.terms().ifVersion(), isNew ? 0 : limitSet.settings().version());
    conflict =
        conflict == null ? Versions.conflict(request.terms().ifLimits(), limitSet) : conflict;
    if (conflict != null) {
      return conflict;
    } else if (request.action() instanceof WorkspaceChange.Put put
        && put.edit().plan() != null
        && command.plan() == null) {
      return Plans.noSuchPlan(put.edit().plan());
    }
    return make();
  }

  private @Nullable Answer make() {
    Transition transition =
        command.transition(
            Rulebook.of(ledger).changeRule(), account.limitSet(), nowMs, mayHaveHolds());
    String refusal = transition.refusal();
    if (refusal == null) {
      refusal = refusalByBounds(transition);
    }
    if (refusal != null) {
      return new Answer.Refused(Status.INVALID, "plan: " + refusal);
    }
    List<Budget> unsettled =
        hasWaited && account.isShared()
            ? account.order().unsettledBy(transition, nowMs)
            : List.of();
    if ((hasWaited ? !isNextDue(unsettled) : account.changeDueAtMs() <= nowMs)
        || !prepareWallets(transition)) {
      lacking = Outcome.Plain.SHORT;
      return null;
    }
    for (PlanLimit put : transition.puts()) {
      if (currentPeriod(put) == null) {
        return null;
      } else if (mustWait(account, put, transition)) {
        lacking = Outcome.Plain.SHORT;
        return null;
      }
    }
    if (!transition.changesNothing()) {
      if (transition.bringsTheDefault()) {
        edit().define(transition.settings());
      }
      transition.deletes().forEach(name -> editor().delete(name));
      transition.puts().forEach(put -> put(put, transition.continuedBy(put)));
      if (transition.settings().life().isForgotten()) {
        notePurge(account);
      }
      edit().define(transition.settings());
      unsettled.forEach(this::endCut);
      if (transition.settings().life().isDeleted()) {
        Rulebook.of(ledger).oldCredit().endAll(account, nowMs);
        new WalletChanges(ledger, account).endAllCredit();
      }
    }
    return transition.settings().view();
  }

  protected boolean mustWait(Account home, PlanLimit put, Transition transition) {
    return home.credits().isOnItsWayTo(put.name(), nowMs);
  }

  protected void notePurge(Account home) {
    ledger.purgedPeriods().note(home, nowMs);
  }

  protected @Nullable String refusalByBounds(Transition transition) {
    LimitBounds bounds = new LimitBounds(account.limitSet(), ledger.usesFormat8());
    for (PlanLimit put : transition.puts()) {
      Period current = currentPeriod(put);
      String refusal = current == null ? null : bounds.refusal(put, current, nowMs);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  /** In a split workspace, the leader gives grounds only once the earlier holds have ended. */
  private boolean isNextDue(List<Budget> unsettled) {
    return account.wallets().dueAtMs() > nowMs
        && unsettled.stream().allMatch(this::knowsUsage)
        && (account.isShared() || ledger.holds().endedThroughMs(command.home(), nowMs) == nowMs);
  }

  /** Home knows the usage already, and the holds that end later must meet the new size. */
  private void endCut(Budget budget) {
    account.touch(budget.limit(), budget.periodStartMs()).endCut(account.roomVersion());
  }

  protected boolean knowsUsage(Budget budget) {
    return account.knowsUsage(budget.limit(), budget.periodStartMs(), command.grounds().at(nowMs));
  }

  private void put(PlanLimit put, @Nullable Limit continued) {
    editor().put(put, requireNonNull(currentPeriod(put)), continued);
  }

  /** It asks for all that they lack at once. */
  private boolean prepareWallets(Transition transition) {
    WalletChanges wallets = new WalletChanges(ledger, account);
    account = wallets.home();
    boolean areReady = true;
    for (PlanLimit put : transition.puts()) {
      areReady &= wallets.prepare(put, transition.continuedBy(put)).isReady();
    }
    Set<String> ending = new TreeSet<>(transition.deletes());
    if (transition.settings().life().isDeleted()) {
      LimitSet limitSet = account.limitSet();
      limitSet.wallets().forEach(mark -> ending.add(limitSet.limit(mark.limit()).name()));
    }
    for (String name : ending) {
      areReady &= wallets.prepare(name).isReady();
    }
    return areReady;
  }

  private @Nullable Period currentPeriod(PlanLimit put) {
    return LimitEditor.currentPeriod(account, put, command.periodOf(put), nowMs);
  }

  private boolean mayHaveHolds() {
    boolean deletes =
        command.request() != null && command.request().action() instanceof WorkspaceChange.Delete;
    return !deletes || account.isShared() || account.mayHaveOpenHolds();
  }

  private LimitEditor editor() {
    return Rulebook.of(ledger).limitEditor(ledger, edit(), ResizeRule.CUT_FALLS);
  }

  private Account edit() {
    account = ledger.accounts().edit(account);
    return account;
  }
}
