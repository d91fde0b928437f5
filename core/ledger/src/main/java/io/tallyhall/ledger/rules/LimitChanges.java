package io.tallyhall.ledger.rules;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Credit;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.limits.FilledPut;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.Versions;
import io.tallyhall.ledger.wallet.Grant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies PUTs, DELETEs and grants at a workspace's home. A refused one changes nothing. */
public class LimitChanges {

  protected final LedgerState ledger;
  private final Command.Change change;
  private final long nowMs;
  private final ResizeRule rule;
  private Account account;

  /** What the command lacked, if it could not be judged. */
  private Outcome lacking = Outcome.Plain.NO_PERIOD;

  protected LimitChanges(LedgerState ledger, Account account, Command.Change change) {
    this.account = account;

    this.change = change;
    this.ledger = ledger;
    nowMs = ledger.timeMs();
    rule = change.version1() ? ResizeRule.ANY_CHANGE_CUTS : Rulebook.of(ledger).resizeRule();
  }

  Outcome apply() {
    Outcome changed =
        RecordedChange.apply(
            ledger, account, change.request(), change.version1(), () -> make(change.request()));
    return changed == null ? lacking : changed;
  }

  /** Null if the change needs the current period, which is not at hand. */
  private @Nullable Answer make(Request request) {
    return switch (request) {
      case Request.PutLimit put -> put(FilledPut.of(put, account.limitSet()));
      case Request.DeleteLimit delete -> delete(delete);
      case Request.Grant grant -> grant(grant);
      default -> throw new AssertionError(request);
    };
  }

  private @Nullable Answer put(FilledPut filled) {
    Request.PutLimit put = filled.put();
    LimitSet limitSet = account.limitSet();
    Limit same = limitSet.find(put.name(), put.spec());
    if (change.periodsSpec() != null && !change.periodsSpec().isSameLimitAs(put.spec())) {
      // Another change has come between, so the leader's period may be of another calendar.
      return null;
    } else if (same == null && change.period() == null) {
      return LimitSet.UNKNOWN_ZONE;
    }
    Limit live = limitSet.live(put.name());
    Limit replaced = live == null || live.spec().isSameLimitAs(put.spec()) ? null : live;
    Answer conflict = versionConflict(put.ifVersion(), live);
    if (conflict != null) {
      return conflict;
    } else if (replaced != null && !put.replace()) {
      return new Answer.Conflict(conflictWith(replaced, put), null);
    } else if (live != null && live.terms().equals(put.terms()) && !resumesCut(live)) {
      return live.view();
    } else if (account.credits().isOnItsWayTo(put.name(), nowMs)) {
      return notYet();
    }
    String tooMany = refusalToGrow(limitSet, live == null, same == null);
    if (tooMany != null) {
      return invalid("name: " + tooMany);
    }
    Period period = LimitEditor.currentPeriod(account, put.terms(), change.period(), nowMs);
    if (period == null) {
      return null;
    }
    String noRoom = refusalByBounds(limitSet, put.terms(), period);
    if (noRoom != null) {
      return invalid("name: " + noRoom);
    }
    Limit predecessor = predecessorOf(filled);
    return wallets().prepare(put.terms(), predecessor).isReady()
        ? editor().put(put.terms(), period, predecessor).view()
        : notYet();
  }

  protected @Nullable String refusalToGrow(LimitSet limitSet, boolean addsAName, boolean isNew) {
    return limitSet.refusalToGrow(addsAName ? 1 : 0, isNew ? 1 : 0);
  }

  protected @Nullable String refusalByBounds(LimitSet limitSet, PlanLimit put, Period period) {
    return new LimitBounds(limitSet, ledger.usesFormat8()).refusal(put, period, nowMs);
  }

  protected @Nullable Limit predecessorOf(FilledPut put) {
    return put.predecessor();
  }

  private @Nullable Answer notYet() {
    lacking = Outcome.Plain.SHORT;
    return null;
  }

  protected String conflictWith(Limit live, Request.PutLimit put) {
    return "the limit has %s. Give its own to change the size. With \"replace\": true a new limit counts from zero, so it allows its whole size on top of what this period has used"
        .formatted(live.terms().differencesFrom(put.terms()));
  }

  /** Whether putting the same size again makes a cut fall that an earlier release has stopped. */
  private boolean resumesCut(Limit live) {
    return rule == ResizeRule.CUT_FALLS
        && account.wallets().openFor(live) == null
        && account.preview(live.id(), nowMs).pool().hasStoppedShort();
  }

  private @Nullable Answer delete(Request.DeleteLimit delete) {
    Limit live = account.limitSet().live(delete.name());
    if (live == null) {
      return noSuchLimit(delete.name());
    }
    Answer conflict = versionConflict(delete.ifVersion(), live);
    if (conflict != null) {
      return conflict;
    }
    return wallets().prepare(delete.name()).isReady()
        ? editor().delete(delete.name()).view()
        : notYet();
  }

  private @Nullable Answer grant(Request.Grant grant) {
    Credit known = account.credits().get(grant.name(), grant.key());
    if (grant.key().equals(Credit.ROLLOVER_KEY)
        && (grant.expiresAtMs() != null
            || !account.credits().of(grant.name()).isEmpty()
            || account.wallets().haveCredit(grant.name()))) {
      return invalid("key: \"rollover\" is kept for the credit that rolls over");
    } else if (known != null) {
      return PastChange.repeatGrant(grant, known.amount(), known.grantedInMs());
    }
    Optional<Grant> made =
        account
            .wallets()
            .having(grant.name(), grant.key())
            .flatMap(it -> it.findGrant(grant.key()));
    if (made.isPresent()) {
      return PastChange.ofGrant(
              made.get().amount(), made.get().expiresAtMs(), made.get().grantedInMs())
          .answerTo(grant);
    }
    for (Limit namesake : account.limitSet().namesakes(grant.name())) {
      for (Allotment allotment : account.periods(namesake.id()).unpacked()) {
        Long granted = allotment.pool().grants().get(grant.key());
        if (granted != null) {
          return PastChange.repeatGrant(grant, granted, allotment.period().startMs());
        }
      }
    }
    Limit live = account.limitSet().live(grant.name());
    if (live == null) {
      return noSuchLimit(grant.name());
    } else if (!live.spec().keepsWork()) {
      return invalid("name: a sliding or concurrent limit takes no grants");
    } else if (!live.spec().isPooled()) {
      return invalid(
          "name: a limit that is per subject or member takes no grants; override its size instead");
    } else if (!account.hasPeriod(live.id(), nowMs)) {
      return null;
    }
    return wallets().prepareGrant(live).isReady() ? grantAnew(live, grant) : notYet();
  }

  private Answer grantAnew(Limit live, Request.Grant grant) {
    WalletKeeper keeper = WalletKeeper.of(account, live, ledger.entryTimeMs());
    Pool pool = account.peek(live.id(), nowMs).pool();
    if (pool.capForNewWork() + grant.amount() > Rules.MAX_AMOUNT) {
      return invalid("amount would raise this period's limit above " + Rules.MAX_AMOUNT);
    } else if ((keeper == null ? pool.grants().size() : keeper.plainGrants()) >= Pool.MAX_GRANTS) {
      return invalid("key: a limit may have " + Pool.MAX_GRANTS + " grants in one period");
    } else if (grant.expiresAtMs() != null && grant.expiresAtMs() <= nowMs) {
      return invalid("expires_at must lie in the future");
    } else if (grant.expiresAtMs() != null
        && (keeper == null
            ? pool.credits().entries().stream().filter(credit -> credit.share() > 0).count()
                >= Credits.MAX_ENTRIES
            : keeper.hasUnspentCredits(Credits.MAX_ENTRIES))) {
      return invalid(
          "key: a limit may have " + Credits.MAX_ENTRIES + " grants with expires_at at once");
    }
    long periodMs = account.budgetAt(live.id(), nowMs).periodStartMs();
    if (keeper == null) {
      Rulebook.of(ledger).oldCredit().grant(ledger, account, live, grant);
    } else {
      account.define(live.changed(live.size(), true));
      keeper.grant(new Grant(grant.key(), grant.amount(), grant.expiresAtMs(), periodMs));
    }
    return new Answer.Granted(grant.amount(), periodMs, false);
  }

  private WalletChanges wallets() {
    WalletChanges wallets = new WalletChanges(ledger, account);
    account = wallets.home();
    return wallets;
  }

  private LimitEditor editor() {
    return Rulebook.of(ledger).limitEditor(ledger, edit(), rule);
  }

  private Account edit() {
    account = ledger.accounts().edit(account);
    return account;
  }

  private static @Nullable Answer versionConflict(@Nullable Long wanted, @Nullable Limit live) {
    return Versions.conflict(wanted, live == null ? 0 : live.version());
  }

  static Answer noSuchLimit(String name) {
    return new Answer.Refused(Status.NOT_FOUND, "the workspace has no limit named " + name);
  }

  private static Answer invalid(String message) {
    return new Answer.Refused(Status.INVALID, message);
  }
}
