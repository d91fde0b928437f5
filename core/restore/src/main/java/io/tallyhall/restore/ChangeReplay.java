package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Rollover;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes again the changes that a workspace's images lack. Its limits are all defined first, and
 * each change then becomes one of the {@link Events}.
 */
final class ChangeReplay {
  /**
   * @param before the limits that it met; those of the newest image if that has the change
   */
  private record Made(TimedChange change, LimitSet before, LimitSet after) {}

  private final MergedBudgets budgets;
  private final LimitHistory history;
  private final ChangeKeys keys;
  private final Doubts doubts;
  private final MergeReport report;
  private final long nowMs;
  private final List<Made> made = new ArrayList<>();

  ChangeReplay(
      MergedBudgets budgets, ChangeKeys keys, Doubts doubts, MergeReport report, long nowMs) {
    this.budgets = budgets;
    this.history = budgets.history();
    this.keys = keys;
    this.doubts = doubts;
    this.report = report;
    this.nowMs = nowMs;
  }

  void replay(List<LoggedChange> log, MissingChanges.Clocks clocks, ChangeDates dates) {
    List<ChangeLine> lines =
        log.stream().filter(ChangeLine.class::isInstance).map(ChangeLine.class::cast).toList();
    MissingChanges sorted = MissingChanges.of(lines, budgets, keys, clocks, doubts);
    List<TimedChange> missing = new ArrayList<>(sorted.missing);
    missing.addAll(dates.ofUndated(lines, sorted.missing, doubts));
    missing.sort(Comparator.comparingLong(TimedChange::atMs));
    sorted.present.forEach(each -> history.noteImaged(each, budgets.homes().isSplit()));
    missing.forEach(
        each -> doubts.attempt(each.line().place(), () -> define(each, sorted.present)));
    Stream.of(sorted.superseded, sorted.present, sorted.oldGrants)
        .flatMap(List::stream)
        .forEach(each -> keys.addUnlessKnown(each, history.latest(), budgets.homes().changes()));
    for (LoggedChange each : log) {
      if (each instanceof LoggedChange.KnownPeriod known) {
        budgets.periods().fix(known.name(), known.period(), budgets.homes().timeMs());
      }
    }
    made.forEach(each -> doubts.attempt(each.change.line().place(), () -> apply(each)));
    report.changes += made.size();
  }

  /** A PUT that changed nothing may be taken for the one that replaced, since they end alike. */
  private static boolean mayStandForAReplacement(ChangeLine line, List<TimedChange> idle) {
    return line.version() > 0
        || idle.stream()
            .map(TimedChange::line)
            .filter(other -> other.timeMs() >= line.timeMs() && other.name().equals(line.name()))
            .anyMatch(
                other ->
                    other.request() instanceof Request.PutLimit put
                        && put.replace()
                        && other.endsAs(line));
  }

  private void define(TimedChange change, List<TimedChange> idle) {
    ChangeLine line = change.line();
    LimitSet before = history.latest();
    if (!change.defined()) {
      history.make(change, mayStandForAReplacement(line, idle) || doubts.isAbout(line.name()));
      history.continueCounters(
          before, line.name(), budgets.events().predecessorOf(line), change.atMs());
    } else if (!line.isGrant()) {

      history.noteImaged(change, true);
    }
    made.add(new Made(change, before, history.latest()));
  }

  private void apply(Made each) {
    TimedChange change = each.change;
    // A DELETE that raced its limit's first PUT may have been made before it.
    boolean metNothing = each.before.namesakes(change.line().name()).isEmpty();
    keys.add(change, metNothing ? history.latest() : each.before);
    doubtAlerts(each);
    doubtOverrides(each);
    if (change.line().request() instanceof Request.PutLimit put) {
      Limit limit = each.after.find(put.name(), put.spec());
      if (limit != null) {
        budgets.events().addPut(change, limit, each.before.live(put.name()));
        Limit old = each.before.find(put.name(), put.spec());
        if (old != null
            && (change.defined()
                || old.size() != put.size()
                || !Rollover.of(old.spec()).equals(Rollover.of(put.spec())))) {
          doubtPeriod(limit.id(), change, "the time of %s, which raced the end of a period");
        }
      }
    } else if (change.line().request() instanceof Request.Grant grant) {
      MergedBudget budget =
          budgetOf(change, change.defined() ? null : each.before.live(grant.name()));
      budgets.events().addGrant(change, budget, each.before.live(grant.name()));
      keys.addGrant(change, budget.period);
    } else {
      budgets.events().addDelete(change);
    }
  }

  /** From format 9, overrides outlast a replacement that also changes the limit's alerts. */
  private void doubtOverrides(Made each) {
    String name = each.change.line().name();
    Limit old = each.before.live(name);
    Limit next = each.after.live(name);
    if (budgets.formats().mayHaveReached9()
        && old != null
        && next != null
        && old.id() != next.id()
        && !next.spec().isPooled()
        && ChangeRule.FORMAT_9.keepsOverrides(old.spec(), next.spec())
            != ChangeRule.FORMAT_7.keepsOverrides(old.spec(), next.spec())) {
      doubts.add(name, each.change.fromMs(), Doubts.FROM_THEN_ON, Formats.LACKING);
    }
  }

  /** A receiver that bills each final alert once must get none that the old cluster had not. */
  private void doubtAlerts(Made each) {
    TimedChange change = each.change;
    Limit old = each.before.live(change.line().name());
    Limit next = each.after.live(change.line().name());
    if (old != null
        && next != null
        && old.id() == next.id()
        && old.hasAlerts() == next.hasAlerts()) {
      return;
    }
    Stream.concat(Stream.ofNullable(old), Stream.ofNullable(next))
        .filter(Limit::hasAlerts)
        .forEach(
            it -> doubtPeriod(it.id(), change, "the time of %s, which raced the end of a period"));
  }

  private void doubtPeriod(int limit, TimedChange change, String missing) {
    Period first = budgets.periods().periodAround(limit, change.fromMs());
    long throughMs = Math.max(change.throughMs(), change.line().isDated() ? 0 : nowMs);
    if (!first.contains(throughMs)) {
      doubts.add(
          limit,
          first.spanning(budgets.periods().periodAround(limit, throughMs)),
          missing.formatted(change.line().place()));
    }
  }

  /** A start that has milliseconds was not rounded, so a calendar's period must have just that. */
  private boolean mayHaveGot(Limit limit, TimedChange grant, long startMs) {
    boolean mayBeLive =
        limit.wasLiveAt(grant.fromMs())
            || !history.switchesSince(limit.id(), grant.fromMs()).isEmpty();
    return mayBeLive
        && (limit.lifetime() != null
            || startMs % 1_000 == 0
            || budgets.periods().periodAround(limit.id(), startMs).startMs() == startMs);
  }

  /** The answer's period tells what a grant that raced a period's end or a replacement was for. */
  private MergedBudget budgetOf(TimedChange grant, @Nullable Limit live) {
    String name = grant.line().name();
    List<Limit> met =
        live != null ? List.of(live) : history.metAt(grant.atMs(), it -> it.name().equals(name));
    if (met.isEmpty()) {
      throw new InvalidRequestException(
          "the workspace had no limit named %s then; add its PUT".formatted(name));
    }
    int id = met.getFirst().id();
    if (grant.line().periodStartMs() == null) {
      doubtPeriod(id, grant, "the period_start of %s, which raced the end of a period");
      return budgets.periods().at(id, grant.atMs());
    }
    long startMs = requireNonNull(grant.line().periodStartMs());
    List<Limit> candidates = new ArrayList<>(met);
    // A lifetime's start is known only roughly, so another limit's may seem to match better.
    if (met.getFirst().lifetime() == null) {
      candidates.addAll(budgets.limitSet().namesakes(name));
    } else if (grant.mayBeAt(met.getFirst().createdAtMs())) {
      budgets.limitSet().namesakes(name).stream()
          .filter(other -> mayHaveGot(other, grant, startMs))
          .forEach(candidates::add);
    }
    for (Limit limit : candidates) {
      Period period = budgets.periods().periodAround(limit.id(), startMs + ChangeLine.ROUNDING_MS);
      if (ChangeLine.isSameStart(period.startMs(), startMs)) {
        return budgets.periods().at(limit.id(), period.startMs());
      }
    }
    // The old cluster's zone rules may have put that start a little earlier or later.
    Period around = budgets.periods().periodAround(id, startMs);
    return budgets.periods().at(id, around.isEndless() ? startMs : around.boundaryNear(startMs));
  }
}
