package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.Outcome;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.range.escrow.Census;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.escrow.Reader;
import io.tallyhall.range.leader.Call;
import io.tallyhall.range.leader.CallStep;
import io.tallyhall.range.leader.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls without a key, which go to the workspace's home: checks, usage and limits. */
public final class HomeCalls {
  private final Term term;
  private final Escrow escrow;

  public HomeCalls(Term term, Escrow escrow) {
    this.term = term;
    this.escrow = escrow;
  }

  public void check(Call call, Request.Decide request) {
    CheckReader reader = new CheckReader(term, call, request.amounts());
    term.read(
        call,
        () -> {
          Account account = account(call, request);
          if (account == null) {
            return Replies.noLimit(request.amounts().meter(0));
          } else if (reader.fitsInPool(account)
              && account.plan().uncappedMeter(request.amounts()) == null) {
            return new Answer.Allowed(term.ledger().timeMs(), null, false);
          }
          return count(account, reader);
        });
  }

  public void usage(Call call, Request.ReadUsage request) {
    UsageReader reader = new UsageReader(term, call, request.atMs());
    Account known = account(call, request);
    if (known != null && known.isShared()) {
      // The census is itself a linearizable read of home.
      escrow.home(known).await(reader);
      return;
    }
    term.read(
        call,
        () -> {
          Account account = account(call, request);
          return account == null ? noSuchWorkspace() : count(account, reader);
        });
  }

  public void listLimits(Call call, Request.ListLimits request) {
    term.read(
        call,
        () -> {
          Account account = account(call, request);
          return account == null
              ? noSuchWorkspace()
              : new Answer.Limits(account.plan().live().stream().map(Limit::view).toList());
        });
  }

  public void change(Call call, Request.OnWorkspace request) {
    term.submit(
        new Command.Change(call.position(), request),
        new CallStep(term, call, true) {
          @Override
          public void applied(Outcome outcome) {
            Account account = account(call, request);
            if (!(outcome instanceof Outcome.Changed changed)) {
              term.node().aimAgain(call);
            } else if (account == null || account.settledVersion() >= changed.planVersion()) {
              call.reply(changed.answer());
            } else {
              escrow.home(account).await(new Acknowledgement(term, call, changed));
            }
          }
        });
  }

  static Answer noSuchWorkspace() {
    return new Answer.Refused(Status.NOT_FOUND, "the workspace has never had a limit");
  }

  private @Nullable Answer count(Account account, Reader reader) {
    if (!account.isShared()) {
      return reader.answerLocally(account);
    }
    escrow.home(account).await(reader);
    return null;
  }

  private @Nullable Account account(Call call, Request.OnWorkspace request) {
    Account account = term.ledger().accounts().find(call.position(), request.workspace());
    return account != null && account.hasHadLimits() ? account : null;
  }

  /** Holds back the answer to a change that is made, until every holder obeys it. */
  private static final class Acknowledgement extends Reader {
    private final Outcome.Changed changed;

    Acknowledgement(Term term, Call call, Outcome.Changed changed) {
      super(term, call);
      this.changed = changed;
    }

    @Override
    protected List<Budget> budgets(Account account, long timeMs) {
      return List.of();
    }

    @Override
    protected @Nullable Answer answer(Account account, Census census, long timeMs) {
      return account.settledVersion() >= changed.planVersion() ? changed.answer() : null;
    }

    @Override
    protected void giveUp() {
      call.reply(CallStep.inDoubt("the change has not reached every range of the workspace yet"));
    }

    @Override
    protected void evict() {
      giveUp();
    }
  }
}
