package io.tallyhall.ledger.rules;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.Denials;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.command.AlertCommand.Count;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which alerts a workspace's home raises. A sole holder does so in the step that causes
 * them, and a split workspace from a census.
 */
public class AlertRules {
  private final LedgerState ledger;
  protected final Account home;
  protected final long nowMs;
  private final List<Alert> raised = new ArrayList<>();

  protected AlertRules(LedgerState ledger, Account home, long nowMs) {
    this.ledger = ledger;
    this.home = home;
    this.nowMs = nowMs;
  }

  /** The alerts once home has looked at those counts, from a census of that version. */
  public static Alerts after(
      LedgerState ledger, Account home, List<Count> counts, long version, long nowMs) {
    return Rulebook.of(ledger).alertRules(ledger, home, nowMs).look(counts, version);
  }

  /** Must follow whatever changes a limit or opens a period. */
  public static void review(LedgerState ledger, Account account) {
    review(ledger, account, List.of(), 0);
  }

  static void review(LedgerState ledger, Account account, List<Count> counts, long version) {
    if (account.isHome() && (account.hasAlerts() || Rulebook.of(ledger).hasHadAlerts(account))) {
      Alerts after = after(ledger, account, counts, version, ledger.timeMs());
      if (!after.equals(account.alerts())) {
        Account home = ledger.accounts().edit(account);
        home.setAlerts(after);
        ledger.accounts().measure(home);
      }
    }
  }

  /** Before that limit is put. A period is judged by the list that stood at its end. */
  static void keepListsOfEndedPeriods(LedgerState ledger, Account home, Limit put) {
    Limit before = home.limitSet().find(put.name(), put.spec());
    if (before != null
        && !before.spec().extras().watchedAt().equals(put.spec().extras().watchedAt())) {
      List<AlertWatch> listed = new ArrayList<>();
      for (AlertWatch watch : home.alerts().watches()) {
        boolean isOwn = watch.budget().limit() == put.id();
        if (isOwn && home.peek(watch.budget()).period().endMs() <= ledger.timeMs()) {
          listed.add(watch.keepingTheListOf(before));
        } else if (isOwn && ledger.usesFormat8() && watch.history().listAtEnd() != null) {
          // The change is late, and a look has found this later period over.
          listed.add(watch.keeping(put.spec().extras().watchedAt()));
        }
      }
      replace(home, listed);
    }
  }

  /** After that limit is put. The period may be over before home next looks at it. */
  static void watchFrom(Account home, Limit put, long nowMs) {
    if (put.hasAlerts()
        || home.alerts().watches().stream().anyMatch(it -> it.budget().limit() == put.id())) {
      Budget current = home.budgetAt(put.id(), nowMs);
      if (home.alerts().watchOf(put.id(), home.peek(current)) == null) {
        replace(home, List.of(watchOf(home, current)));
      }
    }
  }

  /** Its leader will look at it at once. */
  static void watchUnreviewed(Account home, Budget budget) {
    replace(home, List.of(watchOf(home, budget).lookingAt(0)));
  }

  /** For two budgets of one period, whose usage home knows. No alert comes twice in it. */
  static void carryOver(Account home, Budget from, Budget to) {
    AlertWatch old = home.alerts().watchOf(from.limit(), home.peek(from));
    if (old == null && !home.limitSet().limit(to.limit()).hasAlerts()) {
      return;
    }
    old = watchOf(home, from);
    long takenOver = old.history().takenOver() + home.peek(from).taken() - home.peek(to).taken();
    replace(
        home,
        List.of(
            old.handedOn(),
            watchOf(home, to).after(old, Math.clamp(takenOver, 0, Rules.MAX_AMOUNT))));
  }

  /** A new one, if there is none. */
  static AlertWatch watchOf(Account home, Budget budget) {
    return Objects.requireNonNullElseGet(
        home.alerts().watchOf(budget.limit(), home.peek(budget)), () -> newWatch(home, budget));
  }

  /** It knows of a low balance that is told already, since the watch which told it will go. */
  private static AlertWatch newWatch(Account home, Budget budget) {
    Allotment pool = home.peek(budget);
    Limit limit = home.limitSet().limit(budget.limit());
    var balance = new LowBalance(home, limit, pool);
    long mark = limit.spec().extras().lowBalance() == 0 ? 0 : LowBalance.markOf(balance.id());
    return AlertWatch.of(budget, pool.period().endMs(), pool.pool().cap())
        .withToldBalance(mark != 0 && balance.isTold(mark) ? mark : 0);
  }

  private static void replace(Account home, List<AlertWatch> watches) {
    home.setAlerts(home.alerts().plus(new Alerts(watches, List.of())));
  }

  /**
   * For a decision that has changed those counters, or else is about to add that work and to end
   * that many holds. Most cause no alert, and end here.
   */
  static boolean needsAReview(
      LedgerState ledger, Account account, int id, Allotment share, long added, int ending) {
    AlertWatch watch = account.alerts().watchOf(id, share);
    if (watch == null) {
      return false;
    } else if (watch.cap() != withTakenOver(watch, share.pool().cap())) {
      return true;
    } else if (account.isShared()) {
      return false;
    }
    Limit limit = account.limitSet().limit(id);
    long work = share.work() + added;
    if (share.period().endMs() <= ledger.timeMs()) {
      if (!ledger.usesFormat9() || share.counters().openHolds() <= ending) {
        return true;
      }
    } else if (watch.history().toldBalance() == 0) {
      var balance = new LowBalance(account, limit, share);
      if (ledger.usesFormat9() ? limit.live() && balance.isLow(work) : balance.mayBeLow(work)) {
        return true;
      }
    }
    return reached(limit, watch, AlertGauge.percent(ledger, account, watch, work))
        > watch.toldPercent();
  }

  /** At the holder that has denied a key, which must be ready to be changed. */
  static void noteDenial(LedgerState ledger, Account account, int limit, long timeMs) {
    if (!account.hasAlerts() || !account.limitSet().limit(limit).hasAlerts()) {
      return;
    }
    Allotment share = account.touch(limit, timeMs);
    boolean needsALook =
        share.denials().version() < account.roomVersion()
            || (ledger.usesFormat8() && isAtALaterStage(ledger, account, limit, share));
    // No holder of several knows the stage, so a census must learn of each one.
    if (needsALook || account.isShared()) {
      share.note(new Denials(account.roomVersion(), ledger.usesFormat8() ? 1 : 0));
    }
    if (needsALook) {
      new AlertWork(ledger, account).review();
    }
  }

  private static boolean isAtALaterStage(
      LedgerState ledger, Account account, int limit, Allotment share) {
    AlertWatch watch = account.isShared() ? null : account.alerts().watchOf(limit, share);
    return watch != null
        && AlertGauge.denialStage(AlertGauge.percent(ledger, account, watch, share.work()))
            > watch.history().denied().toldStage();
  }

  /** The highest of the period's thresholds up to that percentage, or 0. */
  protected static int reached(Limit limit, AlertWatch watch, int percent) {
    List<Integer> percentages = watch.percentagesOf(limit);
    int reached = 0;
    for (int i = 0; i < percentages.size() && percentages.get(i) <= percent; i++) {
      reached = percentages.get(i);
    }
    return reached;
  }

  private static long withTakenOver(AlertWatch watch, long own) {
    return own + watch.history().takenOver();
  }

  private Alerts look(List<Count> counts, long version) {
    Map<Budget, Count> counted = new HashMap<>();
    counts.forEach(count -> counted.put(count.budget(), count));
    List<AlertWatch> kept = new ArrayList<>();
    WatchChain chain = new WatchChain(home, watches(), chainedAsOfMs());
    for (AlertWatch before : chain.watches()) {
      Limit limit = home.limitSet().limit(before.budget().limit());
      Allotment pool = home.peek(before.budget());
      if (chain.holdsBack(before)) {
        kept.add(before.keepingTheListOf(limit));
        continue;
      }
      boolean ended = pool.period().endMs() <= nowMs;
      // No range decides anything between a waiting change's instant and its step.
      long decidedUntilMs =
          ledger.usesFormat8() && !ended ? Math.min(nowMs, home.changeDueAtMs() - 1) : nowMs;
      boolean hasItsLimit = UsageRows.hasItsLimit(home, limit.id(), pool, decidedUntilMs);
      AlertWatch watch =
          before
              .withCap(
                  capToJudgeBy(before, limit, hasItsLimit),
                  home.roomVersion(),
                  numbersDenialsApart())
              .lookingAt(ended ? Answer.NEVER : pool.period().endMs());
      Count count =
          home.isShared()
              ? withRefundsOfHome(counted.get(watch.budget()))
              : new Count(
                  watch.budget(), pool.counters(), ended && pool.counters().openHolds() == 0);
      if (count != null) {
        watch = tellOfRaise(watch, limit, count, home.isShared() ? version : home.roomVersion());
      }
      if (watch.history().uncounted() != null) {
        // Its thresholds come first, since they decide the ids of later ones.
        kept.add(ended ? pastItsEnd(watch, limit) : watch);
        continue;
      } else if (watch.percentagesOf(limit).isEmpty()) {
        watch = ended ? null : watch;
      } else if (count != null && hasItsLimit) {
        watch = look(watch, limit, count, home.isShared() ? version : home.roomVersion());
      }
      if (watch != null) {
        kept.add(ended ? pastItsEnd(watch, limit) : watch);
      }
    }
    List<Alert> unsent = home.alerts().unsent();
    return new Alerts(
        kept, raised.isEmpty() ? unsent : Stream.concat(unsent.stream(), raised.stream()).toList());
  }

  /**
   * Credit that moves on lowers a past period's limit, which is no cause for an alert. Nor is a
   * takeover that is under way. But a cut is one, even if the period ends before it is paid.
   */
  private long capToJudgeBy(AlertWatch watch, Limit limit, boolean hasItsLimit) {
    Allotment pool = home.peek(watch.budget());
    boolean ended = pool.period().endMs() <= nowMs;
    if (ledger.usesFormat8() && ended && limit.live() && pool.pool().isBeingCut()) {
      return Math.min(watch.cap(), withTakenOver(watch, pool.pool().capOncePaid()));
    } else if (watch.history().takenOver() > 0 && !hasItsLimit) {
      return watch.cap();
    }
    return Math.max(
        withTakenOver(watch, pool.pool().cap()), ended || !limit.live() ? watch.cap() : 0);
  }

  /** A refund raises the limit at home before its holder counts it. A row shows both or neither. */
  private @Nullable Count withRefundsOfHome(@Nullable Count count) {
    if (count == null || count.closed() || !ledger.usesFormat8()) {
      return count;
    }
    long room = home.peek(count.budget()).pool().adjustments().refunded();
    long uncounted = Math.max(0, room - count.sum().refunded().room());
    var refunds = new BudgetCounters(0, 0, 0, 0, 0, new Refunded(uncounted, uncounted));
    return new Count(count.budget(), count.sum().plus(refunds), false);
  }

  /** Those whose periods are still stored, and one for each new period. */
  private List<AlertWatch> watches() {
    List<AlertWatch> watches = new ArrayList<>(home.alerts().watches());
    watches.removeIf(watch -> !home.has(watch.budget()));
    List<Limit> limits = limitsToWatch();
    limits.removeIf(limit -> !limit.hasAlerts());
    Set<Budget> watched = watches.stream().map(AlertWatch::budget).collect(Collectors.toSet());
    for (Limit limit : limits) {
      for (Allotment pool : home.periods(limit.id()).unpacked()) {
        Period period = pool.period();
        Budget budget = new Budget(limit.id(), period.startMs());
        if (period.endMs() > nowMs && !watched.contains(budget)) {
          watches.add(newWatch(home, budget));
        }
      }
    }
    return watches;
  }

  /** Null once the period is final. */
  private @Nullable AlertWatch look(AlertWatch before, Limit limit, Count count, long version) {
    LimitUsage row =
        tellsOfAnEmptyRow(limit, count.budget())
            ? UsageRows.evenIfEmpty(home, count.budget(), count.sum(), count.closed(), nowMs)
            : UsageRows.of(home, count.budget(), count.sum(), count.closed(), nowMs);
    if (row == null) {
      return count.closed() ? null : before;
    }
    int percent = AlertGauge.percent(ledger, home, before, row.used() + row.overage());
    AlertWatch watch =
        before.history().handedOn() && !limit.live()
            ? before
            : tellThresholds(before, limit, row, percent, version);
    watch = tellDenial(watch, limit, row, percent, count.sum().denials());
    watch = tellBalance(watch, limit, row);
    if (!row.closed() || (row.remaining() > 0 && hasCreditToHandOn(limit, count.budget()))) {
      return watch;
    }
    raise(Alert.Type.FINAL, 0, 0, limit, row);
    return null;
  }

  private AlertWatch tellBalance(AlertWatch watch, Limit limit, LimitUsage row) {
    Allotment pool = home.peek(watch.budget());
    // A change that is due may have replaced this balance, and a receiver may pay for the alert.
    if (limit.spec().extras().lowBalance() == 0
        || !limit.live()
        || home.changeDueAtMs() <= nowMs
        || !pool.period().contains(nowMs)) {
      return watch;
    }
    var balance = new LowBalance(home, limit, pool);
    long work = row.used() + row.overage();
    boolean isLow = balance.isLow(work);
    if (!isLow && watch.history().toldBalance() == 0) {
      return watch;
    }
    Position id = balance.id();
    long mark = LowBalance.markOf(id);
    boolean isTold = balance.isTold(mark);
    if (isLow && !isTold) {
      raised.add(
          new Alert(
              id,
              Alert.Type.LOW_BALANCE,
              nowMs,
              home.name(),
              0,
              row,
              Party.NONE,
              balance.after(work)));
    }
    return watch.withToldBalance(isLow || isTold ? mark : 0);
  }

  /** See {@link UncountedRaises}. */
  private AlertWatch tellOfRaise(AlertWatch watch, Limit limit, Count count, long version) {
    AlertWatch.Uncounted raise = watch.history().uncounted();
    if (raise == null || version < raise.version()) {
      return watch;
    }
    long work = count.sum().workAtRaise();
    int percent =
        AlertGauge.percentOf(withTakenOver(watch, raise.cap()), ledger, home, watch, work);
    int told = watch.toldPercent();
    for (int threshold : raise.percentages()) {
      if (told < threshold && threshold <= percent) {
        LimitUsage row = UsageRows.before(raise.cap(), work, home, count.budget(), count.sum());
        raise(Alert.Type.THRESHOLD, threshold, watch.rearmings(), limit, row);
        told = threshold;
      }
    }
    return watch.withToldPercent(told).with((AlertWatch.Uncounted) null);
  }

  private AlertWatch tellDenial(
      AlertWatch watch, Limit limit, LimitUsage row, int percent, Denials denials) {
    AlertWatch.Denied before = watch.history().denied();
    int stage = ledger.usesFormat8() ? AlertGauge.denialStage(percent) : 0;
    // A restore forgets the denials, so their count may have fallen.
    boolean hasNew = denials.count() > 0 && !denials.equals(before.seen());
    Denials seen = hasNew && ledger.usesFormat8() ? denials : before.seen();
    if (denials.version() < watch.denialsFrom() && !(hasNew && stage > before.toldStage())) {
      return watch.with(new AlertWatch.Denied(before.toldStage(), seen));
    }
    // An older limit's denials may have been numbered with its thresholds.
    long earlier = limit.isOfFormat7() ? 0 : watch.rearmings();
    raise(Alert.Type.FIRST_DENIAL, stage, earlier + watch.history().denialRearmings(), limit, row);
    return watch
        .afterDenialIn(denials.version(), numbersDenialsApart())
        .with(new AlertWatch.Denied(stage, seen));
  }

  private AlertWatch tellThresholds(
      AlertWatch watch, Limit limit, LimitUsage row, int percent, long version) {
    int reached = reached(limit, watch, percent);
    for (int threshold : watch.percentagesOf(limit)) {
      if (watch.toldPercent() < threshold && threshold <= reached) {
        raise(Alert.Type.THRESHOLD, threshold, watch.rearmings(), limit, row);
      }
    }
    if (reached > watch.toldPercent()) {
      return watch.withToldPercent(reached);
    } else if (version < watch.roseIn()) {
      // A census from before the rise may lack work that still reaches the threshold.
      return watch;
    }
    return watch.withToldPercent(stillTold(watch, limit, percent));
  }

  /** A threshold that has left the list stays told, since it may be put back. */
  protected int stillTold(AlertWatch watch, Limit limit, int percent) {
    return Math.min(watch.toldPercent(), percent);
  }

  /** A later deletion hides an empty row. Its alert must not depend on which came first. */
  protected boolean tellsOfAnEmptyRow(Limit limit, Budget budget) {
    return limit.wasLiveAt(home.peek(budget).period().endMs() - 1);
  }

  protected List<Limit> limitsToWatch() {
    List<Limit> limits = home.limitSet().live();
    home.limitSet().remembered().stream().filter(it -> !it.live()).forEach(limits::add);
    return limits;
  }

  protected AlertWatch pastItsEnd(AlertWatch watch, Limit limit) {
    return watch.keepingTheListOf(limit);
  }

  protected long chainedAsOfMs() {
    return nowMs;
  }

  /** Whether the ids of denials' alerts count their rearmings apart from those of thresholds. */
  protected boolean numbersDenialsApart() {
    return true;
  }

  /** That will lower the period's limit. */
  private boolean hasCreditToHandOn(Limit limit, Budget budget) {
    var place = new CreditPools.Place(limit, home.peek(budget));
    return place.credits().outlastsItsPeriod() && home.credits().heirOf(place) != null;
  }

  /**
   * The id follows from the cause, so a restored cluster gives it again.
   *
   * @param percent a threshold, or the stage of a denial
   */
  private void raise(Alert.Type type, int percent, long rearmings, Limit limit, LimitUsage row) {
    List<Object> cause = new ArrayList<>(List.of(type, percent, rearmings));
    cause.addAll(periodOf(limit, row));
    raised.add(
        new Alert(
            Position.of(home.name(), cause.toString()),
            type,
            nowMs,
            home.name(),
            type == Alert.Type.THRESHOLD ? percent : 0,
            row));
  }

  /**
   * A log has a limit's creation only roughly. Its day is enough to tell a lifetime from one that
   * was purged. Older limits keep the ids that their receivers may have.
   */
  private static List<Object> periodOf(Limit limit, LimitUsage row) {
    if (!limit.isOfFormat7()) {
      return List.of(limit.id(), limit.createdAtMs(), row.periodStartMs());
    }
    ByteWriter spec = new ByteWriter();
    limit.spec().identity().write(spec);
    return List.of(
        limit.name(),
        HexFormat.of().formatHex(spec.toArray()),
        limit.lifetime() == null
            ? row.periodStartMs()
            : TimeUnit.MILLISECONDS.toDays(limit.createdAtMs()));
  }
}
