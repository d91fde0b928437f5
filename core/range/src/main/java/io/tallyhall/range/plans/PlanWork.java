package io.tallyhall.range.plans;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.StoredPlan;
import io.tallyhall.ledger.state.Plans;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import org.jspecify.annotations.Nullable;

/** A leader's parts for plans, for one term. */
public final class PlanWork {
  private final LeaderTerm term;
  private final PlanFetcher fetcher;
  private final WorkspaceProposer proposer;
  private final DefaultPlan defaultPlan;
  private final DefaultSpreader spreader;
  private final PlanApplier applier;
  private final CreditProposer credits;
  private final DueChanges due;
  private @Nullable Plan lastApplied;
  private boolean stepping;

  public PlanWork(LeaderTerm term, Escrow escrow) {
    this.term = term;
    fetcher = new PlanFetcher(term);
    proposer = new WorkspaceProposer(term, escrow);
    defaultPlan = new DefaultPlan(term, fetcher, proposer);
    spreader = new DefaultSpreader(term);
    applier = new PlanApplier(term);
    credits = new CreditProposer(term, escrow);
    due = new DueChanges(term, proposer, credits, new WalletProposer(term, escrow));
  }

  public static boolean takes(byte[] message) {
    return message.length > 0 && message[0] == PlanMessage.MARK;
  }

  public PlanFetcher fetcher() {
    return fetcher;
  }

  public WorkspaceProposer proposer() {
    return proposer;
  }

  public CreditProposer credits() {
    return credits;
  }

  public DefaultSpreader spreader() {
    return spreader;
  }

  public DefaultPlan defaultPlan() {
    return defaultPlan;
  }

  /** Before a change, which may add to what its wallet keeps. */
  public void foldWallets(Account account) {
    WalletProposer.fold(term, account);
  }

  /** Once a grant has been refused for want of memory, which that may free. */
  public void shrinkWallets(Account account) {
    WalletProposer.foldAnyway(term, account);
  }

  /** Must come before those calls start. */
  public void logDueBefore(RangeAttempt[] calls, int count) {
    if (due.isAnyDue()) {
      due.logBefore(calls, count);
    }
  }

  /** For a claim or an expired hold at that position, which may wait for credit to move. */
  public void logDueOf(Position position) {
    if (due.isAnyDue()) {
      due.logOf(position);
    }
  }

  public void receive(Position to, byte[] message) {
    switch (PlanMessage.decode(message)) {
      case PlanMessage.Reply reply -> fetcher.receive(reply);
      case PlanMessage.Progress progress -> applier.receive(progress);
      case PlanMessage.Kept kept -> spreader.receive(kept);
      case PlanMessage _ when term.pipeline().isCongested() || !term.node().usesFormat6() -> {}
      case PlanMessage.Question question -> term.pipeline().afterLog(() -> answer(question));
      case PlanMessage.Enrol enrol -> defaultPlan.receive(enrol, to);
      case PlanMessage.Keep keep -> spreader.receive(keep, to);
      case PlanMessage.Apply apply -> step(apply, to);
    }
  }

  /** True while something waits on a timer. */
  public boolean tick() {
    due.sweep();
    boolean fetches = fetcher.tick();
    // An apply waits, or an old copy could give a workspace a version that it has passed.
    return spreader.tick() || applier.tick() || fetches || due.isAnyDue();
  }

  public void resign() {
    fetcher.resign();
    spreader.resign();
  }

  private void answer(PlanMessage.Question question) {
    if (term.pipeline().owns(PlanChange.POSITION)) {
      Plans plans = term.ledger().plans();
      String name = question.plan();
      StoredPlan stored =
          name.equals(PlanMessage.THE_DEFAULT) ? plans.theDefault() : plans.get(name);
      var reply = new PlanMessage.Reply(question.id(), name, stored == null ? null : stored.plan());
      term.node().messenger().send(question.replyTo(), reply.encode());
    }
  }

  private void step(PlanMessage.Apply apply, Position from) {
    if (!stepping) {
      stepping = true;
      if (!apply.plan().equals(lastApplied)) {
        lastApplied = apply.plan();
        fetcher.askAnew(apply.plan().name());
        fetcher.askAnew(PlanMessage.THE_DEFAULT);
      }
      new ApplyStep(term, proposer, apply, from).run(() -> stepping = false);
    }
  }
}
