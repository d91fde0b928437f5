package io.tallyhall.ledger.rules;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.CreditPools;
import io.tallyhall.ledger.budget.Denials;
import io.tallyhall.ledger.budget.Evidence;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.ToldThresholds;
import io.tallyhall.ledger.budget.Uncensused;
import io.tallyhall.ledger.budget.Uncensused.ArmedBalance;
import io.tallyhall.ledger.budget.UsageRows;
import io.tallyhall.ledger.claims.ClaimJudge;
import io.tallyhall.ledger.claims.Needs;
import io.tallyhall.ledger.command.AlertCommand.Count;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** Before that limit is put, since its new list may have a percentage below one that is told. */
  static void keepToldThresholds(Account home, Limit put) {
    Limit before = home.limitSet().find(put.name(), put.spec());
    if (before != null && !before.spec().extras().alertAt().equals(put.spec().extras().alertAt())) {
      replace(
          home,
          home.alerts().watches().stream()
              .filter(watch -> watch.budget().limit() == put.id() && watch.toldPercent() > 0)
              .map(watch -> watch.with(toldIn(home, watch)))
              .toList());
    }
  }

  private static ToldThresholds toldIn(Account home, AlertWatch watch) {
    return watch.toldOf(watch.percentagesOf(home.limitSet().limit(watch.budget().limit())));
  }

  /** Before that limit is put again. See {@link AlertWatch#ofHiddenRow}. */
  static void watchHiddenRow(Account home, Limit put, long nowMs) {
    Limit deleted = home.limitSet().find(put.name(), put.spec());
    long lastMs = deleted == null ? nowMs : deleted.liveUntilMs();
    if (deleted != null
        && deleted.hasAlerts()
        && lastMs < nowMs
        && home.hasPeriod(deleted.id(), lastMs)) {
      Allotment pool = home.peek(deleted.id(), lastMs);
      if (pool.period().endMs() <= nowMs
          && deleted.wasLiveIn(pool.period())
          && home.alerts().watchOf(deleted.id(), pool) == null) {
        replace(
            home,
            List.of(
                AlertWatch.ofHiddenRow(
                    home.budgetAt(deleted.id(), lastMs), deleted.spec().extras().watchedAt())));
      }
    }
  }

  /** After that limit is put. The period may be over before home next looks at it. */
  static void watchFrom(LedgerState ledger, Account home, Limit put) {
    long nowMs = ledger.timeMs();
    if (put.hasAlerts()
        || home.alerts().watches().stream().anyMatch(it -> it.budget().limit() == put.id())) {
      Budget current = home.budgetAt(put.id(), nowMs);
      // If the change is late, a look may have found the period over, and its limit deleted.
      if (ledger.usesFormat9() || home.alerts().watchOf(put.id(), home.peek(current)) == null) {
        replace(
            home, List.of(watchOf(home, current).lookingAt(home.peek(current).period().endMs())));
      }
    }
  }

  /** Its leader will look at it at once. */
  static void watchUnreviewed(Account home, Budget budget) {
    replace(home, List.of(watchOf(home, budget).lookingAt(0)));
  }

  /** For two budgets of one period, whose usage home knows. No alert comes twice in it. */
  static void carryOver(LedgerState ledger, Account home, Budget from, Budget to) {
    AlertWatch old = home.alerts().watchOf(from.limit(), home.peek(from));
    if (old == null && !home.limitSet().limit(to.limit()).hasAlerts()) {
      return;
    }
    old = watchOf(home, from);
    long ofOthers = old.history().takenOver() - home.peek(to).taken();
    // A limit that comes back is not among those, if it was replaced with no plan.
    long takenOver =
        (ledger.usesFormat9() ? Math.max(0, ofOthers) : ofOthers) + home.peek(from).taken();
    AlertWatch own = watchOf(home, to);
    AlertWatch next = own.after(old, Math.clamp(takenOver, 0, Rules.MAX_AMOUNT));
    if (ledger.usesFormat9()) {
      next = next.withDenialsToldIn(own).with(toldIn(home, own).plus(toldIn(home, old)));
    }
    replace(home, List.of(old.handedOn(), next));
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
        .withToldBalance(mark != 0 && LowBalance.isTold(home, mark) ? mark : 0);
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

  /**
   * At the holder that has denied a key, which must be ready to be changed. From cluster format 9,
   * each limit that is known to lack room has denied it, and not only the one that is named.
   */
  static void noteDenials(
      LedgerState ledger, Account account, Needs call, int named, Evidence evidence) {
    for (int line = 0; account.hasAlerts() && line < call.lineCount(); line++) {
      int limit = call.limit(line);
      if (line == named
          || (ledger.usesFormat9()
              && account.limitSet().limit(limit).hasAlerts()
              && ClaimJudge.deniesAlone(account, call, line, evidence, ledger.timeMs()))) {
        noteDenial(ledger, account, limit, call.timeMs());
      }
    }
  }

  private static void noteDenial(LedgerState ledger, Account account, int limit, long timeMs) {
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
    WatchChain chain = new WatchChain(ledger, home, watches(), chainedAsOfMs());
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
      boolean hasItsLimit =
          UsageRows.hasItsLimit(home, limit.id(), pool, decidedUntilMs)
              && !isAtItsChange(limit, pool);
      AlertWatch watch =
          armed(before, limit, pool)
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

  /** Credit may have ended at the waiting change's own instant, and no time lies between them. */
  private boolean isAtItsChange(Limit limit, Allotment pool) {
    long changeMs = home.changeDueAtMs();
    return ledger.usesFormat9()
        && changeMs <= nowMs
        && changeMs < pool.period().endMs()
        && home.wallets().timeOf(limit.id()) == changeMs;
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
    boolean wasHidden = before.history().wasHidden();
    if (wasHidden && !UsageRows.isEmpty(home, count.budget(), count.sum())) {
      return null;
    }
    LimitUsage row =
        wasHidden || tellsOfAnEmptyRow(limit, count.budget())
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
    watch = wasHidden ? watch : tellDenial(watch, limit, row, percent, count.sum().denials());
    watch = tellBalance(watch, limit, row, count.sum().lateWork());
    if (!row.closed() || (row.remaining() > 0 && hasCreditToHandOn(limit, count.budget()))) {
      return watch;
    }
    raise(Alert.Type.FINAL, 0, 0, limit, row);
    return null;
  }

  private AlertWatch tellBalance(AlertWatch before, Limit limit, LimitUsage row, long lateWork) {
    Allotment pool = home.peek(before.budget());
    AlertWatch watch =
        lateWork > 0 && runs(limit, pool)
            ? before.with(before.history().uncensused().havingSpent(lateWork))
            : before;
    ArmedBalance armed = watch.history().uncensused().balance();
    if (armed != null && (!limit.live() || pool.period().endMs() <= nowMs)) {
      long unspent = Math.max(0, lateWork - watch.history().uncensused().earlierLateWork());
      return tell(armed, watch.cap() - watch.history().takenOver() + unspent, watch, row)
          .with(watch.history().uncensused().withBalance(armed.afterACensus()));
    } else if (limit.spec().extras().lowBalance() == 0 || !runs(limit, pool)) {
      return watch;
    }
    var balance = new LowBalance(home, limit, pool);
    long work = row.used() + row.overage();
    boolean isLow = balance.isLow(work);
    if (!isLow && watch.history().toldBalance() == 0) {
      return watch;
    }
    Position id = balance.id();
    if (isLow) {
      raiseUnlessTold(id, balance.after(work), row);
    }
    long mark = LowBalance.markOf(id);
    return watch.withToldBalance(isLow || LowBalance.isTold(home, mark) ? mark : 0);
  }

  /** A change that is due may have replaced its balance, and a receiver may pay for the alert. */
  private boolean runs(Limit limit, Allotment pool) {
    return limit.live() && nowMs < home.changeDueAtMs() && pool.period().contains(nowMs);
  }

  private AlertWatch tell(ArmedBalance armed, long cap, AlertWatch watch, LimitUsage row) {
    long balance = Math.max(0, cap - row.used() - row.overage());
    if (balance >= armed.below()) {
      return watch;
    }
    raiseUnlessTold(armed.id(), balance, row);
    return watch.withToldBalance(LowBalance.markOf(armed.id()));
  }

  private void raiseUnlessTold(Position id, long balance, LimitUsage row) {
    if (!LowBalance.isTold(home, LowBalance.markOf(id))
        && raised.stream().noneMatch(it -> it.id().equals(id))) {
      raised.add(
          new Alert(
              id, Alert.Type.LOW_BALANCE, raisedAtMs(), home.name(), 0, row, Party.NONE, balance));
    }
  }

  /**
   * A split workspace's next census may come after the period's end or the limit's deletion. A
   * wallet counts the work before either, and needs no such note.
   */
  private AlertWatch armed(AlertWatch watch, Limit limit, Allotment pool) {
    if (!ledger.usesFormat9() || !runs(limit, pool)) {
      return watch;
    }
    long below = limit.spec().extras().lowBalance();
    ArmedBalance armed =
        below > 0 && home.isShared() && home.wallets().openFor(limit) == null
            ? new ArmedBalance(new LowBalance(home, limit, pool).id(), below, false)
            : null;
    return watch.with(watch.history().uncensused().withBalance(armed));
  }

  /** For {@link PastLooks}: the changed watch of a period that runs, and the new alerts. */
  Alerts lookAtOne(AlertWatch before, Limit limit) {
    Allotment pool = home.peek(before.budget());
    AlertWatch watch =
        armed(before, limit, pool)
            .withCap(withTakenOver(before, pool.pool().cap()), home.roomVersion(), true);
    if (home.wallets().knowsUsage(pool)
        && watch.history().uncounted() == null
        && UsageRows.hasItsLimit(home, limit.id(), pool, nowMs)) {
      LimitUsage row = UsageRows.asHomeKnowsIt(home, watch.budget(), nowMs);
      long work = row.used() + row.overage();
      if (home.isShared()) {
        watch = watch.with(watch.history().uncensused().withLeastWork(work));
      }
      int percent = AlertGauge.percent(ledger, home, watch, work);
      watch = tellThresholds(watch, limit, row, percent, home.roomVersion());
      watch = tellBalance(watch, limit, row, 0);
    }
    return new Alerts(List.of(watch), raised);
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
      if (threshold <= percent && !watch.toldOf(raise.percentages()).has(threshold)) {
        LimitUsage row = UsageRows.before(raise.cap(), work, home, count.budget(), count.sum());
        raise(Alert.Type.THRESHOLD, threshold, watch.rearmings(), limit, row);
        told = Math.max(told, threshold);
      }
    }
    AlertWatch judged =
        watch
            .havingTold(percent, raise.percentages())
            .withToldPercent(told)
            .with((AlertWatch.Uncounted) null);
    Uncensused notes = watch.history().uncensused();
    return notes.beforeChange() == null
        ? judged
        : tell(
                notes.beforeChange(),
                raise.cap(),
                judged,
                UsageRows.before(raise.cap(), work, home, count.budget(), count.sum()))
            .with(notes.withBeforeChange(null));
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
      AlertWatch before, Limit limit, LimitUsage row, int percent, long version) {
    List<Integer> percentages = before.percentagesOf(limit);
    int reached = reached(limit, before, percent);
    ToldThresholds told = before.toldOf(percentages);
    for (int threshold : percentages) {
      if (threshold <= reached && !told.has(threshold)) {
        raise(Alert.Type.THRESHOLD, threshold, before.rearmings(), limit, row);
      }
    }
    AlertWatch watch = before.havingTold(reached, percentages);
    if (reached > watch.toldPercent()) {
      return watch.withToldPercent(reached);
    } else if (version < watch.roseIn()
        || row.used() + row.overage() < watch.history().uncensused().leastWork()) {
      // A census from before the rise or a wallet's count may lack work that still reaches the
      // threshold.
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

  /** {@code percent} is a threshold, or the stage of a denial. */
  private void raise(Alert.Type type, int percent, long rearmings, Limit limit, LimitUsage row) {
    raised.add(
        new Alert(
            AlertIds.of(home, type, percent, rearmings, limit, row),
            type,
            raisedAtMs(),
            home.name(),
            type == Alert.Type.THRESHOLD ? percent : 0,
            row));
  }

  /** An alert is resent for a day from then, so one of an outage must not be dated back. */
  private long raisedAtMs() {
    return ledger.usesFormat9() ? Math.max(nowMs, ledger.entryTimeMs()) : nowMs;
  }
}
