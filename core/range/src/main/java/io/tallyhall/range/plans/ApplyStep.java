package io.tallyhall.range.plans;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One step of an apply at the range that has the workspaces. It changes some, and says how far it
 * got.
 */
final class ApplyStep {
  /** So that no step holds up the range's calls for more than a few milliseconds. */
  private static final int MOST_VISITED = 2_048;

  private static final int MOST_LIMITS_PUT = 512;

  private final LeaderTerm term;
  private final WorkspaceProposer proposer;
  private final PlanMessage.Apply apply;
  private final Position from;
  private final List<Account> changing = new ArrayList<>();
  private final Set<Position> skipped = new HashSet<>();
  private @Nullable Position next;

  /** The slot of a workspace that must wait for a later step. */
  private @Nullable Position uncounted;

  private int visited;

  ApplyStep(LeaderTerm term, WorkspaceProposer proposer, PlanMessage.Apply apply, Position from) {
    this.term = term;
    this.proposer = proposer;
    this.apply = apply;
    this.from = from;
  }

  /** Of a range's homes, only the last can be of a split workspace. */
  void run(Runnable ended) {
    Account split =
        term.ledger().accounts().sharingHash(term.ledger().bounds().last()).stream()
            .filter(it -> it.isHome() && it.hasAlerts() && term.pipeline().owns(it.first()))
            .filter(it -> !isDone(it))
            .findFirst()
            .orElse(null);
    if (split == null) {
      changeAndReport(ended);
      return;
    }
    proposer.afterCountForAlerts(
        split,
        () -> changeAndReport(ended),
        () -> {
          uncounted = split.slot();
          changeAndReport(ended);
        });
  }

  /** It first waits for the log, which may have changes that name an earlier version. */
  private void changeAndReport(Runnable ended) {
    ProposalPipeline pipeline = term.pipeline();
    pipeline.afterLog(
        () -> {
          if (pipeline.owns(from) && term.time().isKnown()) {
            changeSome();
            pipeline.afterLog(
                () -> {
                  report();
                  ended.run();
                });
          } else {
            ended.run();
          }
        });
  }

  private void changeSome() {
    Position last = term.ledger().bounds().last().lastOfWorkspace();
    next = last.equals(Position.MAX) ? null : last.next();
    term.ledger().accounts().scan(from, this::visit);
    for (Account account : changing) {
      if (account.slot().equals(uncounted)) {
        continue;
      }
      Answer refusal =
          proposer.submit(
              account.first(),
              account.name(),
              WorkspaceCommand.Cause.APPLIED_PLAN,
              apply.plan(),
              outcome -> {
                if (outcome instanceof Outcome.Changed(Answer.Refused _, long _)) {
                  skipped.add(account.slot());
                }
              });
      if (refusal != null && !term.overdue().mayBeMet(account.first())) {
        skipped.add(account.slot());
      }
    }
  }

  /** A step ends only between hashes, because its cursor cannot point between their names. */
  private boolean visit(Account account) {
    boolean full =
        visited++ >= MOST_VISITED
            || changing.size() * apply.plan().limits().size() >= MOST_LIMITS_PUT;
    if (full && account.rank() == 0) {
      next = account.slot();
      return false;
    }
    if (account.isHome() && !isDone(account)) {
      changing.add(account);
    }
    return true;
  }

  /** A split workspace is done once all of its ranges obey the plan. */
  private boolean isDone(Account account) {
    LimitSet limitSet = account.limitSet();
    return Transition.ofApplied(ChangeRule.of(term.node().clusterFormat()), limitSet, apply.plan())
            .changesNothing()
        && (account.settledVersion() >= limitSet.version()
            || !apply.plan().equals(limitSet.settings().plan()));
  }

  private void report() {
    for (Account before : changing) {
      Account now =
          term.pipeline().owns(before.first())
              ? term.ledger().accounts().find(before.first(), before.name())
              : null;
      if (!skipped.contains(before.slot()) && (now == null || !isDone(now))) {
        next = before.first();
        break;
      }
    }
    long passedOver =
        skipped.stream().filter(slot -> next == null || slot.compareTo(next) < 0).count();
    term.node()
        .messenger()
        .send(PlanChange.POSITION, new PlanMessage.Progress(apply.id(), next, passedOver).encode());
  }
}
