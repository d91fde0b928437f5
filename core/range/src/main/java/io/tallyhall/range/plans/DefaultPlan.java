package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.DefaultCopy;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.WorkspaceCommand;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.LogStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the default plan to workspaces that have never had a limit. */
public final class DefaultPlan {
  private static final String AT_HOME = "busy: the workspace is getting the default plan";

  private final LeaderTerm term;
  private final PlanFetcher fetcher;
  private final WorkspaceProposer proposer;

  /** By workspace, the calls that wait for a command in the log. */
  private final Map<String, List<Consumer<@Nullable Answer>>> enrolling = new HashMap<>();

  DefaultPlan(LeaderTerm term, PlanFetcher fetcher, WorkspaceProposer proposer) {
    this.term = term;
    this.fetcher = fetcher;
    this.proposer = proposer;
  }

  /** While the plans cannot be read, a workspace's home goes by its range's copy. */
  public void fetch(Position home, PlanFetcher.Waiter waiter) {
    fetcher.fetch(
        PlanMessage.THE_DEFAULT,
        new PlanFetcher.Waiter() {
          @Override
          public void fetched(@Nullable Plan plan) {
            waiter.fetched(plan);
          }

          @Override
          public void refuse(String reason) {
            DefaultCopy copy = term.ledger().plans().copy();
            if (copy.equals(DefaultCopy.NONE) || !term.pipeline().owns(home)) {
              waiter.refuse(reason);
            } else {
              waiter.fetched(copy.plan());
            }
          }

          @Override
          public void startOver() {
            waiter.startOver();
          }
        });
  }

  /** {@code then} gets a refusal, or null if its call should start over. */
  public void give(Plan plan, Position home, String workspace, Consumer<@Nullable Answer> then) {
    if (!term.pipeline().owns(home)) {
      term.node().messenger().send(home, new PlanMessage.Enrol(workspace).encode());
      then.accept(term.refusals().busy(AT_HOME));
      return;
    }
    Account account = term.ledger().accounts().find(home, workspace);
    if (account != null && !account.limitSet().takesDefaultPlan()) {
      then.accept(null);
      return;
    }
    List<Consumer<@Nullable Answer>> calls =
        enrolling.computeIfAbsent(workspace, _ -> new ArrayList<>(1));
    calls.add(then);
    if (calls.size() == 1) {
      Answer refusal =
          proposer.submit(
              home, workspace, WorkspaceCommand.Cause.DEFAULT_PLAN, plan, new Enrolment(workspace));
      if (refusal != null) {
        end(workspace, refusal);
      }
    }
  }

  /** The other range's caller sends its call again, so nothing is answered here. */
  void receive(PlanMessage.Enrol enrol, Position home) {
    fetch(
        home,
        new PlanFetcher.Waiter() {
          @Override
          public void fetched(@Nullable Plan plan) {
            if (plan != null && term.pipeline().owns(home)) {
              give(plan, home, enrol.workspace(), _ -> {});
            }
          }

          @Override
          public void refuse(String reason) {}

          @Override
          public void startOver() {}
        });
  }

  private void end(String workspace, @Nullable Answer refusal) {
    requireNonNull(enrolling.remove(workspace)).forEach(call -> call.accept(refusal));
  }

  private final class Enrolment implements LogStep {
    private final String workspace;

    Enrolment(String workspace) {
      this.workspace = workspace;
    }

    @Override
    public void applied(Outcome outcome) {
      end(
          workspace,
          outcome instanceof Outcome.Changed(Answer.Refused refused, long _) ? refused : null);
    }

    @Override
    public void abandoned(boolean proposed) {
      end(workspace, null);
    }
  }
}
