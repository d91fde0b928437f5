package io.tallyhall.ledger.earlier;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.rules.WorkspaceChanges;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** In cluster format 6, a plan's limit took over its predecessor's usage as a fixed amount. */
final class Format6WorkspaceChanges extends WorkspaceChanges {
  Format6WorkspaceChanges(LedgerState ledger, Account account, WorkspaceCommand command) {
    super(ledger, account, command);
  }

  @Override
  protected boolean mustWait(Account home, PlanLimit put, Transition transition) {
    return super.mustWait(home, put, transition)
        || !home.caps().countedFor(put, transition.continuedBy(put), nowMs).stream()
            .allMatch(this::knowsUsage);
  }

  @Override
  protected void notePurge(Account home) {}

  @Override
  protected @Nullable String refusalByBounds(Transition transition) {
    return null;
  }
}
