package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.WatchChain;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.periods.NodeCalendar;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Logs a period when a call at home first needs it. The command goes ahead of the call's own step,
 * in the same entry. The methods that open return null, or the reason to refuse the call as busy.
 */
public final class PeriodOpener {
  /** Longer than a step waits for its entry, so the entry's time lies in an opened period. */
  public static final long AHEAD_MS = 2 * ProposalPipeline.MAX_WAIT_NANOS / 1_000_000;

  private final ProposalPipeline pipeline;
  private final RangeTime time;
  private final NodeCalendar calendar;
  private final Set<Command.Open> inFlight = new HashSet<>();

  PeriodOpener(ProposalPipeline pipeline, RangeTime time, NodeCalendar calendar) {
    this.calendar = calendar;
    this.pipeline = pipeline;
    this.time = time;
  }

  public static String unknownZone(LimitSpec spec) {
    return "busy: the JDK of the range's leader lacks a time zone; it needs " + spec.timeZone();
  }

  /** The current periods of all the limits on that cost, and those whose turn has come. */
  public @Nullable String openCurrent(Account account, Cost cost) {
    for (int limit : account.limitSet().limitsOn(cost)) {
      String refusal = openCurrent(account, limit, AHEAD_MS);
      if (refusal != null) {
        return refusal;
      }
      Allotment current = account.periods(limit).find(time.nowMs());
      if (current != null
          && account.nextPeriodOpensAtMs(current.period()) <= time.nowMs() + AHEAD_MS) {
        open(account, limit, current.period().endMs());
      }
    }
    return null;
  }

  /** The current period, and the next if it starts within {@code aheadMs}. */
  public @Nullable String openCurrent(Account account, int limit, long aheadMs) {
    long nowMs = time.nowMs();
    String refusal = open(account, limit, nowMs);
    open(account, limit, nowMs + aheadMs);
    return refusal;
  }

  /** Those of the limits with alerts, so that even a period without work is told as final. */
  public void openWatched(Account account) {
    for (Limit limit : account.limitSet().live()) {
      if (limit.hasAlerts()) {
        openCurrent(account, limit.id(), AHEAD_MS);
      }
    }
  }

  /** Ahead of a change, which would hide their balances. A wallet's steps open their own. */
  public void openMissedBalances(LedgerState ledger, Account account) {
    if (ledger.usesFormat9()) {
      openMissed(
          ledger, account, it -> it.tellsItsBalance() && account.wallets().openFor(it) == null);
    }
  }

  /** Those limits' periods that have passed unwatched in an outage. */
  public void openMissed(LedgerState ledger, Account account, Predicate<Limit> wanted) {
    for (AlertWatch watch : account.alerts().watches()) {
      if (wanted.test(account.limitSet().limit(watch.budget().limit()))
          && WatchChain.lacksItsNextPeriod(ledger, account, watch, time.nowMs())) {
        openReadableSince(account, watch.budget().limit(), WatchChain.resumesAtMs(account, watch));
      }
    }
  }

  /** The periods from that instant until now, as far back as they can be read. */
  private void openReadableSince(Account account, int limit, long sinceMs) {
    long atMs = time.nowMs();
    for (int left = Periods.READABLE; left > 0 && atMs >= sinceMs; left--) {
      Period period = find(account, limit, atMs);
      if (period == null) {
        return;
      }
      open(account, limit, atMs);
      atMs = period.startMs() - 1;
    }
  }

  /** The period that a successor goes on from. Whether it has been read must decide nothing. */
  public void openForSuccessor(Account account, @Nullable Limit predecessor, long timeMs) {
    Period period = predecessor == null ? null : find(account, predecessor.id(), timeMs);
    if (predecessor != null && period != null && period.startMs() <= predecessor.liveUntilMs()) {
      open(account, predecessor.id(), timeMs);
    }
  }

  /** The two in which a subject's usage can be read. */
  public void openCurrentAndLast(Account account, int limit) {
    Period current = find(account, limit, time.nowMs());
    if (current != null) {
      openCurrent(account, limit, AHEAD_MS);
      open(account, limit, current.startMs() - 1);
    }
  }

  public @Nullable String open(Account account, int limit, long timeMs) {
    if (account.hasPeriod(limit, timeMs)) {
      return null;
    }
    Period period = find(account, limit, timeMs);
    if (period == null) {
      return unknownZone(account.limitSet().limit(limit).spec());
    }
    log(account, limit, period);
    return null;
  }

  public void log(Account account, int limit, Period period) {
    log(account, limit, period, Answer.NEVER);
  }

  /** Any holder may log a period that home has stored. */
  public void log(Account account, int limit, Period period, long keptAtHomeFromMs) {
    var open =
        new Command.Open(
            account.slot().firstOfWorkspace(), account.name(), limit, period, keptAtHomeFromMs);
    if (inFlight.add(open)) {
      pipeline.submit(open, _ -> inFlight.remove(open));
    }
  }

  public boolean knows(String zone) {
    return calendar.knows(zone);
  }

  public boolean isLogging() {
    return !inFlight.isEmpty();
  }

  /** The stored period, or the one that would be opened; null if that needs an unknown zone. */
  public @Nullable Period find(Account account, int limit, long timeMs) {
    return calendar.periodAt(
        account.limitSet().limit(limit).spec(), account.periods(limit), timeMs);
  }

  /** The current period of the limit that the PUT changes or makes, as {@link #find} gives it. */
  public @Nullable Period find(@Nullable Account account, PlanLimit put) {
    return find(account, put, time.nowMs());
  }

  public @Nullable Period find(@Nullable Account account, PlanLimit put, long timeMs) {
    return calendar.periodAt(put.spec(), Periods.changedBy(put, account), timeMs);
  }
}
