package io.tallyhall.range.calls;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.range.leader.LeaderTerm;
import org.jspecify.annotations.Nullable;

/**
 * What is the same for every call on one workspace that starts in one group. No entry is made or
 * applied within a group, so a run of such calls works it out once.
 */
final class WorkspaceFacts {
  final @Nullable Account account;

  /** For a command that no census has judged. */
  final Proof proof;

  final boolean hasRoomForRecord;
  final boolean takesDefaultPlan;

  private final LeaderTerm term;
  private final long hash;
  private final String name;

  /** A cost whose limits' periods are stored, or on their way into the log. */
  private @Nullable Cost opened;

  WorkspaceFacts(LeaderTerm term, Position position, String name) {
    this.term = term;
    this.name = name;
    hash = position.workspace();
    account = term.ledger().accounts().find(position, name);
    proof = term.overdue().initialProof(position);
    hasRoomForRecord = term.hasRoomFor(position);
    takesDefaultPlan =
        (account == null || account.limitSet().takesDefaultPlan()) && term.node().usesFormat6();
  }

  boolean areOf(Position position, String workspace) {
    return hash == position.workspace() && name.equals(workspace);
  }

  /** Returns null, or the reason to refuse the call as busy. */
  @Nullable String openPeriods(Account home, Cost cost) {
    if (opened != null && opened.hasMetersOf(cost)) {
      return null;
    }
    String refusal = term.periods().openCurrent(home, cost);
    opened = refusal == null ? cost : null;
    return refusal;
  }
}
