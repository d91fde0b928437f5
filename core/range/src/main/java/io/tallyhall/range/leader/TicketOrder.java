package io.tallyhall.range.leader;

import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which changes can undo each other, and so must come in the order of their tickets. */
public final class TicketOrder {
  /** No plan has an empty name. */
  private static final String DEFAULT_PLAN = "plans/";

  private TicketOrder() {}

  /** It needs neither the time nor the log: a deposed leader's ticket is good nowhere. */
  public static long giveTicket(LeaderTerm term, Request.TakeTicket request) {
    FairTickets tickets = term.node().tickets();
    if (!request.party().isNone()) {
      tickets.noteIfNew(livesOfLimits(term, request));
    }
    return tickets.next(term.node().nanos());
  }

  /** Null if the change may be logged next, or else why not. */
  public static @Nullable String useTicket(LeaderTerm term, Request.LimitChange change) {
    FairTickets tickets = term.node().tickets();
    long own = subject(change.workspace(), change.name());
    if (change instanceof SetOverride override) {
      own ^= override.party().rowAt(0, 0, override.party().level()).keyLow();
      long lives = livesOfLimits(term, override);
      tickets.noteIfNew(lives);
      if (tickets.isOvertaken(lives, change.ticket())) {
        return "busy: a limit of this workspace has been put or deleted since";
      }
    }
    // A change of the whole workspace and one of any of its limits can undo each other.
    long whole = subject(change.workspace(), WorkspaceChange.WHOLE);
    long anyLimit = ~whole;
    if (tickets.isOvertaken(own == whole ? anyLimit : whole, change.ticket())) {
      return "busy: a later change of this workspace came first";
    }
    boolean setsTheDefault =
        change instanceof PlanChange(_, PlanChange.Put put, _) && put.isDefault();
    if (setsTheDefault
        && tickets.isOvertaken(subject(change.workspace(), DEFAULT_PLAN), change.ticket())) {
      return "busy: a later change of the default plan came first";
    }
    String refusal = tickets.use(own, change.ticket(), term.firstTicket(), term.node().nanos());
    if (refusal == null && own != whole) {
      tickets.note(anyLimit, change.ticket());
    }
    if (refusal == null && setsTheDefault) {
      tickets.note(subject(change.workspace(), DEFAULT_PLAN), change.ticket());
    }
    return refusal;
  }

  /** An apply has its ticket from the plans' range, so here it counts as the latest change. */
  public static void noteApply(LeaderTerm term, String workspace) {
    FairTickets tickets = term.node().tickets();
    tickets.note(subject(workspace, WorkspaceChange.WHOLE), tickets.next(term.node().nanos()));
  }

  /**
   * Another subject whenever a limit that takes overrides begins or ends. Such a change has its
   * ticket from home, which may be on another node, so only its effect can be seen here.
   */
  private static long livesOfLimits(LeaderTerm term, Request.OnWorkspace request) {
    Account account = term.ledger().accounts().find(request.position(), request.workspace());
    StringBuilder lives = new StringBuilder("\n");
    for (Limit limit : account == null ? List.<Limit>of() : account.limitSet().live()) {
      if (limit.sizes() != null) {
        List<Period> pauses = limit.pauses().spans();
        lives.append(limit.id()).append(' ');
        lives.append(pauses.isEmpty() ? limit.createdAtMs() : pauses.getLast().endMs()).append(' ');
      }
    }
    return subject(request.workspace(), lives.toString());
  }

  private static long subject(String workspace, String name) {
    return Position.of(workspace, name).keyLow();
  }
}
