package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a workspace's due events may apply next, however late they all are. They apply in the
 * order of their instants, and each as of its own. At one instant holds end first, then credit,
 * then periods, and then the waiting change. An event waits only for earlier ones, so no wait is
 * circular.
 *
 * <p>This reads a home's account, and neither changes it nor works out any amount.
 */
public record DueOrder(Account account) {
  /**
   * Tells the holders whether there are events to keep in order. From cluster format 7, it must
   * follow every change at home.
   */
  public void announce() {
    LimitSet limitSet = account.limitSet();
    account.adopt(limitSet.with(limitSet.creditEnds().keepingOrder(hasEvents())));
    account.settleIfAlone();
  }

  public boolean isAnnounced() {
    return account.keepsOrder() == hasEvents();
  }

  private boolean hasEvents() {
    return !account.credits().all().isEmpty() || waitingChangeMs() != Answer.NEVER;
  }

  long waitingChangeMs() {
    WorkspaceSettings settings = account.limitSet().settings();
    return settings.scheduled() == null ? Answer.NEVER : settings.dueAtMs();
  }

  /** The next instant at which some of that name's credit ends, or leaves a period that ends. */
  private long nextCreditEventMs(String name) {
    return soonestEventMs(account.credits().of(name));
  }

  /** The same for any name, or the waiting change's instant if that is sooner. */
  public long nextEventMs() {
    return Math.min(account.changeDueAtMs(), soonestEventMs(account.credits().all()));
  }

  /** Whether an event of that name is due by then, and yet to apply. */
  public boolean isBehind(String name, long timeMs) {
    return account.keepsOrder()
        && Math.min(account.changeDueAtMs(), nextCreditEventMs(name)) <= timeMs;
  }

  /** The same for any name that the change puts or deletes. */
  public boolean isBehind(Transition change, long timeMs) {
    return account.changeDueAtMs() <= timeMs
        || Stream.concat(change.puts().stream().map(PlanLimit::name), change.deletes().stream())
            .anyMatch(name -> isBehind(name, timeMs));
  }

  /**
   * Whether an event of that limit is yet to apply that lies after one instant and by the other.
   */
  public boolean hasEventBetween(int limit, long afterMs, long throughMs) {
    long creditMs = nextCreditEventMs(account.limitSet().limit(limit).name());
    return account.changeDueAtMs() <= throughMs || (afterMs < creditMs && creditMs <= throughMs);
  }

  /**
   * The instant as of which that name's credit is settled next. It never goes back.
   *
   * @param holdsEndedThroughMs no hold that ends by then is still open
   */
  public long creditTimeMs(String name, long holdsEndedThroughMs) {
    return Math.max(settledThroughMs(name), Math.min(holdsEndedThroughMs, account.changeDueAtMs()));
  }

  /** The names whose credit must end or move as of {@link #creditTimeMs}. */
  public List<String> namesWithDueCredit(long holdsEndedThroughMs) {
    return account.credits().all().stream()
        .map(place -> place.limit().name())
        .distinct()
        .filter(name -> hasDueCredit(name, creditTimeMs(name, holdsEndedThroughMs)))
        .toList();
  }

  private boolean hasDueCredit(String name, long timeMs) {
    return account.credits().of(name).stream()
        .anyMatch(place -> account.credits().dueAtMs(place) <= timeMs);
  }

  /**
   * Whether a change or the end of a hold has left credit behind. Its move is part of that event.
   */
  public boolean hasFreedCredit(String name) {
    return account.credits().of(name).stream().anyMatch(this::hasFreedCredit);
  }

  /** The same outside a hold's own budget, which may hold what that hold has just called back. */
  public boolean hasFreedCreditBeside(int limit, long admittedAtMs) {
    Allotment own = account.periods(limit).find(admittedAtMs);
    return account.credits().of(account.limitSet().limit(limit).name()).stream()
        .filter(place -> own == null || !place.budget().isOf(limit, own))
        .anyMatch(this::hasFreedCredit);
  }

  /**
   * The budgets of that limit's name whose holds can call credit back or set it free. One that has
   * just called back all that it lent is still among them.
   */
  public List<Budget> rivalsOf(int limit, long admittedAtMs) {
    String name = account.limitSet().limit(limit).name();
    return Stream.concat(
            lenders(name, admittedAtMs).stream(),
            account.credits().of(name).stream()
                .filter(place -> isPast(place) && place.credits().outlastsItsPeriod())
                .map(Place::budget))
        .distinct()
        .toList();
  }

  /** The budgets on which a hold ends differently before that change and after it. */
  public List<Budget> unsettledBy(Transition change, long timeMs) {
    List<Budget> budgets = new ArrayList<>();
    change.puts().forEach(put -> addUnsettled(put.name(), put, timeMs, budgets));
    if (account.hasCredit()) {
      change.deletes().forEach(name -> addUnsettled(name, null, timeMs, budgets));
    }
    return budgets;
  }

  /** A raise pays for overage, so it matters only to holds that call credit back. */
  private void addUnsettled(String name, @Nullable PlanLimit put, long timeMs, List<Budget> to) {
    Limit live = account.limitSet().live(name);
    boolean stays = live != null && put != null && live.spec().isSameLimitAs(put.spec());
    to.addAll(lenders(name, timeMs));
    if (live != null
        && live.spec().takesGrants()
        && (!stays || (put != null && put.size() < live.size()))
        && account.hasPeriod(live.id(), timeMs)
        && account.peek(live.id(), timeMs).period().contains(timeMs - 1)) {
      to.add(account.budgetAt(live.id(), timeMs));
    }
  }

  private List<Budget> lenders(String name, long timeMs) {
    List<Budget> lenders = new ArrayList<>();
    for (Limit limit : account.limitSet().namesakes(name)) {
      for (Allotment pool : account.periods(limit.id()).all()) {
        if (pool.pool().credits().isLending() && !Periods.isSettled(pool.period(), timeMs)) {
          lenders.add(new Budget(limit.id(), pool.period().startMs()));
        }
      }
    }
    return lenders;
  }

  private long soonestEventMs(List<Place> places) {
    long soonestMs = Answer.NEVER;
    for (Place place : places) {
      soonestMs = Math.min(soonestMs, Math.min(place.credits().soonestEndMs(), periodEndMs(place)));
    }
    return soonestMs;
  }

  /** Of the period that is current for its credit. */
  private long periodEndMs(Place place) {
    Limit heir = account.credits().heirOf(place);
    if (heir == null || !place.credits().outlastsItsPeriod()) {
      return Answer.NEVER;
    }
    Allotment current =
        isPast(place)
            ? account.preview(heir.id(), account.credits().movesFromMs(place))
            : place.allotment();
    return current.period().endMs();
  }

  private long settledThroughMs(String name) {
    Limit live = account.limitSet().live(name);
    long latestMs = live == null ? 0 : live.liveSinceMs();
    long earliestMs = Answer.NEVER;
    for (Place place : account.credits().of(name)) {
      long movesFromMs = account.credits().movesFromMs(place);
      if (hasFreedCredit(place)) {
        latestMs = Math.max(latestMs, movesFromMs);
      } else if (movesFromMs != Answer.NEVER) {
        earliestMs =
            Math.min(earliestMs, isPast(place) ? movesFromMs : place.budget().periodStartMs());
      }
    }
    return earliestMs == Answer.NEVER || hasFreedCredit(name)
        ? latestMs
        : Math.max(latestMs, earliestMs);
  }

  private boolean hasFreedCredit(Place place) {
    return isPast(place)
        && account.credits().heirOf(place) != null
        && account.credits().mayHaveSpare(place);
  }

  /** Whether the event that ended or replaced its period has been applied. */
  private static boolean isPast(Place place) {
    return !place.limit().live() || place.credits().movedAtMs() != 0;
  }
}
