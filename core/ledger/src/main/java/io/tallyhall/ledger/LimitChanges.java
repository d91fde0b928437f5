package io.tallyhall.ledger;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** Applies PUTs, DELETEs and grants at a workspace's home. A refused one changes nothing. */
final class LimitChanges {
  private final Accounts accounts;
  private final Ledger.RecordSink records;
  private final Command.Change change;
  private final long nowMs;
  private final boolean upgraded;
  private final ResizeRule rule;
  private Account account;

  LimitChanges(Ledger ledger, Account account, Command.Change change) {
    this.account = account;

    this.change = change;
    accounts = ledger.accounts();
    records = ledger.records();
    nowMs = ledger.timeMs();
    upgraded = ledger.isUpgraded();
    ResizeRule current = ledger.usesFormat6() ? ResizeRule.CUT_FALLS : ResizeRule.CUT_STOPS;
    rule = change.version1() ? ResizeRule.ANY_CHANGE_CUTS : current;
  }

  /**
   * Its record lasts for the retention. If it changed the limit set, the account remembers it too,
   * by count.
   */
  Outcome apply() {
    Request.OnWorkspace request = change.request();
    long changeId = PastChange.idOf(request);
    Answer earlier = account.answerTo(changeId);
    if (earlier != null) {
      return outcomeOf(earlier);
    }
    long limitSetVersion = account.limitSet().version();
    Answer answer = make(request);
    if (answer == null) {
      return Outcome.Plain.NO_PERIOD;
    }
    Outcome.Changed changed = outcomeOf(answer);
    Position recordAt = PastChange.positionOf(request);
    boolean isGrant = request instanceof Request.Grant;
    if (recordAt != null && (!isGrant || isNewGrant(answer))) {
      PastChange past = new PastChange(changeId, changed.answer());
      if (!isGrant && (change.version1() || account.limitSet().version() != limitSetVersion)) {
        edit().remember(past);
      }
      records.put(
          recordAt, nowMs, new KeyRecord.LimitChange(nowMs, past, changed.limitSetVersion()));
    }
    return changed;
  }

  /** Null if the change needs the current period, which is not at hand. */
  private @Nullable Answer make(Request request) {
    return switch (request) {
      case Request.PutLimit put -> put(put);
      case Request.DeleteLimit delete -> delete(delete);
      case Request.Grant grant -> grant(grant);
      default -> throw new AssertionError(request);
    };
  }

  private Outcome.Changed outcomeOf(Answer answer) {
    boolean refused = answer instanceof Answer.Refused || answer instanceof Answer.Conflict;
    return new Outcome.Changed(answer, refused ? 0 : account.limitSet().version());
  }

  private @Nullable Answer put(Request.PutLimit put) {
    LimitSet limitSet = account.limitSet();
    Limit same = limitSet.find(put.name(), put.spec());
    if (same == null && change.period() == null) {
      return invalid("time_zone must be an IANA zone that the nodes know, such as Europe/Paris");
    }
    Limit live = limitSet.live(put.name());
    Limit replaced = live == null || live.spec().equals(put.spec()) ? null : live;
    Answer conflict = versionConflict(put.ifVersion(), live);
    if (conflict != null) {
      return conflict;
    } else if (replaced != null && !put.replace()) {
      return new Answer.Conflict(
          "a PUT changes only the size; to change the meter, period, per, time_zone or anchor, add \"replace\": true",
          null);
    } else if (live != null && replaced == null && live.size() == put.size() && !resumesCut(live)) {
      return live.view();
    } else if (live == null && limitSet.live().size() == LimitSet.MAX_LIVE_LIMITS) {
      return invalid("name: a workspace may have " + LimitSet.MAX_LIVE_LIMITS + " limits");
    }
    Limit limit = limitSet.afterPut(put.name(), put.spec(), put.size(), nowMs);
    if (limit.id() == LimitSet.MAX_LIMITS_EVER) {
      return invalid(
          "name: a workspace may have "
              + LimitSet.MAX_LIMITS_EVER
              + " different limits, deleted ones included");
    }
    Period period =
        same != null && account.hasPeriod(limit.id(), nowMs)
            ? account.peek(limit.id(), nowMs).period()
            : change.period();
    if (period == null || !period.contains(nowMs)) {
      return null;
    }
    if (replaced != null) {
      // Holders adopt only whole limit sets, so none of them is ever without both limits.
      edit().define(stamped(replaced.changed(replaced.size(), false)));
    }
    edit().resize(stamped(limit), period, rule, nowMs);
    return limit.view();
  }

  /** Whether putting the same size again makes a cut fall that an earlier release has stopped. */
  private boolean resumesCut(Limit live) {
    return rule == ResizeRule.CUT_FALLS
        && account.preview(live.id(), nowMs).pool().hasStoppedShort();
  }

  private Answer delete(Request.DeleteLimit delete) {
    Limit live = account.limitSet().live(delete.name());
    if (live == null) {
      return noSuchLimit(delete.name());
    }
    Answer conflict = versionConflict(delete.ifVersion(), live);
    if (conflict != null) {
      return conflict;
    }
    Limit deleted = live.changed(live.size(), false);
    edit().define(stamped(deleted));
    return deleted.view();
  }

  private @Nullable Answer grant(Request.Grant grant) {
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
    } else if (live.spec().hasOptions()) {
      return invalid(
          "name: a limit that is per subject or member takes no grants; override its size instead");
    } else if (!account.hasPeriod(live.id(), nowMs)) {
      return null;
    }
    Pool pool = account.peek(live.id(), nowMs).pool();
    if (pool.capForNewWork() + grant.amount() > Rules.MAX_AMOUNT) {
      return invalid("amount would raise this period's limit above " + Rules.MAX_AMOUNT);
    } else if (pool.grants().size() == Pool.MAX_GRANTS) {
      return invalid("key: a limit may have " + Pool.MAX_GRANTS + " grants in one period");
    }
    edit().grant(live.changed(live.size(), true), grant.key(), grant.amount(), nowMs);
    return new Answer.Granted(
        grant.amount(), account.budgetAt(live.id(), nowMs).periodStartMs(), false);
  }

  private static boolean isNewGrant(Answer answer) {
    return answer instanceof Answer.Granted granted && !granted.replayed();
  }

  /** With the time, if it is being deleted or put again. */
  private Limit stamped(Limit limit) {
    Limit before = account.limitSet().find(limit.name(), limit.spec());
    boolean switched = upgraded && before != null && before.live() != limit.live();
    return switched ? limit.switchedAt(nowMs) : limit;
  }

  private Account edit() {
    account = accounts.edit(account);
    return account;
  }

  private static @Nullable Answer versionConflict(@Nullable Long wanted, @Nullable Limit live) {
    long version = live == null ? 0 : live.version();
    return wanted == null || wanted == version
        ? null
        : new Answer.Conflict("if_version is " + wanted + ", but the version is " + version, null);
  }

  static Answer noSuchLimit(String name) {
    return new Answer.Refused(Status.NOT_FOUND, "the workspace has no limit named " + name);
  }

  private static Answer invalid(String message) {
    return new Answer.Refused(Status.INVALID, message);
  }
}
