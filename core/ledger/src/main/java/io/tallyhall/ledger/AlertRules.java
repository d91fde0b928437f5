package io.tallyhall.ledger;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.AlertCommand.Count;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which alerts a workspace's home raises. A sole holder does so in the step that causes
 * them, and a split workspace from a census.
 */
public final class AlertRules {
  private final Account home;
  private final long nowMs;
  private final List<Alert> raised = new ArrayList<>();

  private AlertRules(Account home, long nowMs) {
    this.home = home;
    this.nowMs = nowMs;
  }

  /** The alerts once home has looked at those counts, from a census of that version. */
  public static Alerts after(Account home, List<Count> counts, long version, long nowMs) {
    return new AlertRules(home, nowMs).look(counts, version);
  }

  /** When home's leader has something to do. In a split workspace it must keep counting. */
  static long dueAtMs(Account account) {
    if (!account.isHome() || !account.hasAlerts()) {
      return Answer.NEVER;
    }
    return account.isShared() || !account.alerts().unsent().isEmpty() ? 0 : nextLookMs(account);
  }

  /** When a period ends; or at once, if a limit's next period has yet to be opened. */
  public static long nextLookMs(Account home) {
    long soonestMs = Answer.NEVER;
    Set<Integer> watched = new HashSet<>();
    for (AlertWatch watch : home.alerts().watches()) {
      soonestMs = Math.min(soonestMs, watch.lookAtMs());
      if (watch.lookAtMs() == home.peek(watch.budget()).period().endMs()) {
        watched.add(watch.budget().limit());
      }
    }
    return home.limitSet().live().stream()
            .anyMatch(limit -> limit.hasAlerts() && !watched.contains(limit.id()))
        ? 0
        : soonestMs;
  }

  /** Must follow whatever changes a limit or opens a period. */
  static void review(Ledger ledger, Account account) {
    review(ledger, account, List.of(), 0);
  }

  static void review(Ledger ledger, Account account, List<Count> counts, long version) {
    if (account.isHome() && account.hasAlerts()) {
      Alerts after = after(account, counts, version, ledger.timeMs());
      if (!after.equals(account.alerts())) {
        Account home = ledger.accounts().edit(account);
        home.setAlerts(after);
        ledger.accounts().measure(home);
      }
    }
  }

  /** For a decision that has changed those counters. Most cause no alert, and end here. */
  static void noteCount(Ledger ledger, Account account, int limit, Allotment share) {
    AlertWatch watch = account.alerts().watchOf(limit, share);
    if (watch != null
        && (watch.cap() != share.pool().cap()
            || (!account.isShared()
                && (share.period().endMs() <= ledger.timeMs()
                    || reached(account.limitSet().limit(limit), share.work(), watch.cap())
                        > watch.toldPercent())))) {
      review(ledger, account);
    }
  }

  /** At the holder that has denied a key, which must be ready to be changed. */
  static void noteDenial(Ledger ledger, Account account, int limit, long timeMs) {
    if (account.hasAlerts()
        && account.limitSet().limit(limit).hasAlerts()
        && account.touch(limit, timeMs).noteDenialIn(account.roomVersion())) {
      review(ledger, account);
    }
  }

  /** The highest of the limit's thresholds that so much work reaches, or 0. */
  private static int reached(Limit limit, long work, long cap) {
    List<Integer> percentages = limit.spec().extras().alertAt();
    int reached = 0;
    // The largest cap times the highest percentage fits in a long.
    for (int i = 0;
        work > 0 && i < percentages.size() && work * 100 >= cap * percentages.get(i);
        i++) {
      reached = percentages.get(i);
    }
    return reached;
  }

  private Alerts look(List<Count> counts, long version) {
    Map<Budget, Count> counted = new HashMap<>();
    counts.forEach(count -> counted.put(count.budget(), count));
    List<AlertWatch> kept = new ArrayList<>();
    for (AlertWatch before : watches()) {
      Limit limit = home.limitSet().limit(before.budget().limit());
      Allotment pool = home.peek(before.budget());
      boolean ended = pool.period().endMs() <= nowMs;
      // Credit that moves on lowers a past period's limit, which is no cause for an alert.
      long cap = Math.max(pool.pool().cap(), ended || !limit.live() ? before.cap() : 0);
      AlertWatch watch =
          before
              .withCap(cap, home.roomVersion())
              .lookingAt(ended ? Answer.NEVER : pool.period().endMs());
      Count count =
          home.isShared()
              ? counted.get(watch.budget())
              : new Count(
                  watch.budget(), pool.counters(), ended && pool.counters().openHolds() == 0);
      if (!limit.hasAlerts()) {
        watch = ended ? null : watch;
      } else if (count != null && UsageRows.hasItsLimit(home, limit.id(), pool, nowMs)) {
        watch = look(watch, limit, count, home.isShared() ? version : home.roomVersion());
      }
      if (watch != null) {
        kept.add(watch);
      }
    }
    List<Alert> unsent = home.alerts().unsent();
    return new Alerts(
        kept, raised.isEmpty() ? unsent : Stream.concat(unsent.stream(), raised.stream()).toList());
  }

  /** Those whose periods are still stored, and one for each new period. */
  private List<AlertWatch> watches() {
    List<AlertWatch> watches = new ArrayList<>(home.alerts().watches());
    watches.removeIf(watch -> !home.has(watch.budget()));
    for (Limit limit : home.limitSet().live()) {
      for (Allotment pool : home.periods(limit.id()).unpacked()) {
        Period period = pool.period();
        if (limit.hasAlerts()
            && period.endMs() > nowMs
            && home.alerts().watchOf(limit.id(), pool) == null) {
          watches.add(
              AlertWatch.of(
                  new Budget(limit.id(), period.startMs()), period.endMs(), pool.pool().cap()));
        }
      }
    }
    return watches;
  }

  /** Null once the period is final. */
  private @Nullable AlertWatch look(AlertWatch before, Limit limit, Count count, long version) {
    LimitUsage row = UsageRows.of(home, count.budget(), count.sum(), count.closed(), nowMs);
    if (row == null) {
      return count.closed() ? null : before;
    }
    AlertWatch watch = before;
    int reached = reached(limit, row.used() + row.overage(), watch.cap());
    for (int percent : limit.spec().extras().alertAt()) {
      if (watch.toldPercent() < percent && percent <= reached) {
        raise(Alert.Type.THRESHOLD, percent, watch.rearmings(), limit, row);
      }
    }
    // A census from before the rise may lack work that still reaches the threshold.
    if (reached > watch.toldPercent() || version >= watch.roseIn()) {
      watch = watch.withToldPercent(reached);
    }
    if (count.sum().deniedIn() >= watch.denialsFrom()) {
      raise(Alert.Type.FIRST_DENIAL, 0, watch.rearmings(), limit, row);
      watch = watch.afterDenialIn(count.sum().deniedIn());
    }
    if (!count.closed() || (row.remaining() > 0 && hasCreditToHandOn(limit, count.budget()))) {
      return watch;
    }
    raise(Alert.Type.FINAL, 0, 0, limit, row);
    return null;
  }

  /** That will lower the period's limit. */
  private boolean hasCreditToHandOn(Limit limit, Budget budget) {
    var place = new CreditPools.Place(limit, home.peek(budget));
    return place.credits().outlastsItsPeriod() && home.credits().heirOf(place) != null;
  }

  /** The id follows from the cause, so a restored cluster gives it again. */
  private void raise(Alert.Type type, int percent, long rearmings, Limit limit, LimitUsage row) {
    String cause =
        List.of(type, percent, rearmings, limit.id(), limit.createdAtMs(), row.periodStartMs())
            .toString();
    raised.add(new Alert(Position.of(home.name(), cause), type, nowMs, home.name(), percent, row));
  }
}
