package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WalletMark;
import io.tallyhall.ledger.wallet.Usage;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Opens home's wallets, and gets them ready for a change. It asks the holders for any count that is
 * lacking. {@link WalletSchedule} lists the phases that a wallet goes through.
 *
 * @param home ready to be changed
 * @param nowMs the instant as of which the command applies
 */
public record WalletOpener(Account home, long nowMs, long entryMs) {
  /**
   * The instant as of which the name's credit of cluster format 6 can go into a wallet, which is
   * before any event that is due. Empty while that format's rules must finish one first.
   */
  public static OptionalLong instantFor(Account home, String name, long nowMs) {
    Limit live = home.limitSet().live(name);
    long pastMs = live == null ? 0 : live.lastSwitchMs();
    long dueMs = Answer.NEVER;
    for (CreditPools.Place place : home.credits().withGrants(name)) {
      dueMs = Math.min(dueMs, home.credits().dueAtMs(place));
      pastMs = Math.max(pastMs, place.credits().movedAtMs());
      if (!place.credits().entries().isEmpty() || !place.allotment().pool().grants().isEmpty()) {
        pastMs = Math.max(pastMs, place.budget().periodStartMs());
      }
    }
    long beforeEventsMs = Math.min(dueMs, home.order().waitingChangeMs()) - 1;
    long atMs = Math.min(nowMs, Math.max(pastMs, beforeEventsMs));
    return atMs < dueMs ? OptionalLong.of(atMs) : OptionalLong.empty();
  }

  /** Opens those that wait, and those for credit of cluster format 6. Returns whether it did. */
  public boolean openWaiting() {
    List<Limit> limits =
        Stream.of(
                home.credits().all().stream().map(CreditPools.Place::limit),
                home.takeovers().awaitingAWallet().stream(),
                home.schedules.stream()
                    .filter(WalletSchedule::isCounting)
                    .map(schedule -> home.limitSet().limit(schedule.limit)))
            .flatMap(Function.identity())
            .toList();
    boolean opened = false;
    for (Limit limit : limits) {
      opened |= open(limit).isReady();
    }
    return opened;
  }

  /**
   * Gets all that name's wallets ready.
   *
   * @param needing those of its limits whose wallet must be open for the change
   * @param holdsEndedThroughMs events up to then may apply first
   */
  public Readiness prepare(
      String name,
      Predicate<Limit> needing,
      long holdsEndedThroughMs,
      Allowance allowance,
      WalletEvents.Witness witness) {
    List<Limit> withGrants =
        home.credits().withGrants(name).stream().map(CreditPools.Place::limit).toList();
    Readiness readiness = Readiness.READY;
    for (Limit limit : home.limitSet().namesakes(name)) {
      if (limit.spec().takesGrants()
          && (needing.test(limit)
              || withGrants.contains(limit)
              || home.limitSet().walletOf(limit.id()) != null)) {
        readiness = readiness.and(open(limit));
      }
    }
    for (WalletSchedule schedule : home.wallets().schedulesOf(name)) {
      if (schedule.isOpen()) {
        var keeper = new WalletKeeper(home, schedule, entryMs);
        if (new WalletEvents(keeper, List.of(), witness).advance(holdsEndedThroughMs, allowance)
            && !schedule.isOpen()) {
          return prepare(name, needing, holdsEndedThroughMs, allowance, witness);
        }
        readiness = readiness.and(prepare(keeper));
      }
    }
    return readiness;
  }

  /** Periods that are funded ahead are counted too, so that no holder spends them by old terms. */
  private Readiness prepare(WalletKeeper keeper) {
    WalletSchedule schedule = keeper.schedule;
    if (requireNonNull(home.limitSet().walletOf(schedule.limit)).dueAtMs() <= nowMs) {
      return Readiness.AWAITS_AN_EVENT;
    } else if (!knowsOrAsks(keeper, keeper.places(nowMs, _ -> true))) {
      return Readiness.AWAITS_A_COUNT;
    }
    schedule.reachedMs = Math.max(schedule.reachedMs, nowMs);
    schedule.mayRest = false;
    return Readiness.READY;
  }

  /** For a limit that has just been put, if no other has had its name and meter. */
  public WalletKeeper first(Limit limit) {
    WalletSchedule schedule = scheduleOf(limit);
    schedule.open(nowMs);
    return new WalletKeeper(home, schedule, entryMs);
  }

  /** Every holder has told its usage in that round, and has admitted no key after that instant. */
  public void noteCount(Budget budget, long round, long latestKeyMs) {
    Allotment pool = home.peek(budget);
    WalletMark mark = home.limitSet().walletOf(budget.limit());
    if (mark != null && pool.round() == round && pool.peekTally().count == Tally.Count.AWAITED) {
      home.touch(budget.limit(), budget.periodStartMs()).tally().count = Tally.Count.COMPLETE;
      long stoppedAtMs = Math.min(pool.period().endMs(), mark.creditEndsAtMs());
      if (!pool.talliedUsage().equals(Usage.NONE)) {
        scheduleOf(home.limitSet().limit(budget.limit()))
            .noteKeyAt(Math.min(latestKeyMs, stoppedAtMs - 1));
      }
    }
  }

  /** Opens the limit's wallet, or takes it as far towards that as it can. */
  public Readiness open(Limit limit) {
    if (home.wallets().openFor(limit) != null) {
      return Readiness.READY;
    }
    OptionalLong instant = instantFor(home, limit.name(), nowMs);
    if (instant.isEmpty()) {
      return Readiness.AWAITS_AN_EVENT;
    }
    WalletSchedule schedule = scheduleOf(limit);
    long atMs = Math.max(schedule.reachedMs, instant.getAsLong());
    var keeper = new WalletKeeper(home, schedule, entryMs);
    if (schedule.isResting()) {
      schedule.beginCounting();
      keeper.announce(false);
    }
    List<CreditPools.Place> places = placesToConvert(keeper, limit.name(), atMs);
    // Holders may have forgotten the oldest.
    if (!knowsOrAsks(
        keeper,
        places.stream().filter(it -> !Periods.isSettled(it.allotment().period(), atMs)).toList())) {
      return Readiness.AWAITS_A_COUNT;
    } else if (places.stream().anyMatch(it -> it.allotment().pool().isBeingCut())) {
      return Readiness.AWAITS_A_CUT;
    }
    schedule.open(atMs);
    schedule.mayRest = false;
    convert(keeper, places, atMs);
    return Readiness.READY;
  }

  private List<CreditPools.Place> placesToConvert(WalletKeeper keeper, String name, long atMs) {
    Map<CounterKey, CounterKey> heirs = home.takeovers().heirs(name);
    Set<CounterKey> sharing = new HashSet<>(heirs.keySet());
    sharing.addAll(heirs.values());
    return keeper.placesWhere(
        0,
        (limit, it) ->
            it.period().endMs() > atMs
                || !it.pool().grants().isEmpty()
                || !it.pool().credits().isEmpty()
                || it.pool().credits().isLending()
                || (sharing.contains(Wallets.keyOf(limit.id(), it))
                    && !Periods.isSettled(it.period(), atMs)));
  }

  private void convert(WalletKeeper keeper, List<CreditPools.Place> places, long atMs) {
    List<CreditPools.Place> begun = new ArrayList<>();
    CounterKey current = null;
    CreditPools.Place plain = null;
    for (CreditPools.Place place : places) {
      Period period = place.allotment().period();
      if (period.startMs() > atMs && !period.isEndless()) {
        place.allotment().dropGrants();
        keeper.schedule.noteKeyAt(
            place.allotment().talliedUsage().equals(Usage.NONE) ? 0 : entryMs);
      } else if (period.contains(atMs) && keeper.wasPutLast(place.limit()) && fitsItsSize(place)) {
        plain = place;
      } else if (!place.limit().live() || !period.contains(atMs)) {
        begun.add(place);
      } else {
        begun.add(place);
        current = Wallets.keyOf(place.limit().id(), place.allotment());
      }
    }
    keeper.adopt(begun, current);
    if (plain != null) {
      keeper.goOnWith(plain.limit(), plain.allotment());
    }
    if (!home.credits().ends().equals(home.limitSet().creditEnds())) {
      home.caps().announceCredit();
    }
    keeper.publish();
  }

  private boolean fitsItsSize(CreditPools.Place place) {
    Allotment pool = place.allotment();
    return pool.pool().hasOnlyItsSize()
        && (home.kind(place.limit().id()).isSoft()
            || pool.talliedUsage().held() <= pool.pool().size())
        && pool.pool().adjustments().refunded() <= pool.talliedUsage().work();
  }

  private static boolean knowsOrAsks(WalletKeeper keeper, List<CreditPools.Place> places) {
    boolean knows = true;
    for (CreditPools.Place place : places) {
      knows &= keeper.knowsOrAsks(place.allotment());
    }
    return knows;
  }

  private WalletSchedule scheduleOf(Limit limit) {
    WalletSchedule schedule = home.wallets().scheduleOf(limit);
    if (schedule == null) {
      schedule = new WalletSchedule(limit.id(), new Wallet());
      home.schedules = home.schedules.plus(schedule);
    }
    return schedule;
  }
}
