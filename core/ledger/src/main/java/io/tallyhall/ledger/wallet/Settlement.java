package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows every event, so that no room lies idle beside a debt or a grant that it could pay. */
final class Settlement {
  private record Figures(long sizeLeft, long rolled, long debt) {}

  private final WalletState state;

  /** Whether room has come free since the oldest debt was last settled. */
  private boolean hasFreed;

  Settlement(WalletState state) {
    this.state = state;
  }

  void run() {
    List<PeriodSpending> periods =
        state.periods.stream().filter(period -> !period.isFinal()).toList();
    Map<Source, PeriodSpending> lastBySize = new HashMap<>();
    periods.forEach(period -> lastBySize.put(period.size, period));
    if (state.isOpenSpanPinned()) {
      settleAll(periods.stream().filter(period -> !period.isCurrent()).toList(), lastBySize);
      // Or an older debt would take what the open span lets go, before grants that pay sooner.
      periods.stream().filter(PeriodSpending::isCurrent).forEach(this::relieveBySize);
      state.unpinOpenSpan();
    }
    settleAll(periods, lastBySize);
    Set<Source> sizesInUse = new HashSet<>();
    for (PeriodSpending period : state.periods) {
      if (period.isRunning() || period.holds() > 0) {
        sizesInUse.add(period.size);
      }
    }
    for (PeriodSpending period : periods) {
      period.dropEmptySpans();
      boolean waits =
          period.holds() > 0 || (period.awaitedHolds > 0 && mayYetBePaid(period, sizesInUse));
      if (!waits) {
        period.awaitedHolds = 0;
        period.stage = period.isRunning() ? period.stage : PeriodSpending.Stage.FINAL;
      }
    }
  }

  /**
   * A size gets more only from the periods that share it, or back from the balance unless it is
   * cut.
   */
  private static boolean mayYetBePaid(PeriodSpending period, Set<Source> sizesInUse) {
    boolean isSpentForGood =
        (period.size.left() < 0 || period.size.rolled == 0) && !sizesInUse.contains(period.size);
    return period.mayCallBack()
        && (!isSpentForGood || period.reach.hasAny(it -> it.isLive() && !it.isSize()));
  }

  private void settleAll(List<PeriodSpending> periods, Map<Source, PeriodSpending> lastBySize) {
    List<Figures> before;
    do {
      before = figures(periods);
      List<PeriodSpending> debtors = new ArrayList<>();
      for (PeriodSpending period : periods) {
        settle(period, debtors);
        // A size rolls over only after every period that shares it has been settled.
        rollOver(period.size, period.equals(lastBySize.get(period.size)));
      }
    } while (!before.equals(figures(periods)));
  }

  private static List<Figures> figures(List<PeriodSpending> periods) {
    return periods.stream()
        .map(period -> new Figures(period.size.left(), period.size.rolled, period.debt()))
        .toList();
  }

  /** {@code debtors} are the earlier periods that have been settled and still have a debt. */
  private void settle(PeriodSpending period, List<PeriodSpending> debtors) {
    Source size = period.size;
    if (period.soft
        && period.isCurrent()
        && size.left() < 0
        && state.pledges(period.totals.holding.stream()).of(size) > 0) {
      // A soft limit's cut stops at what is used, whatever is held.
      unpledge(period, Rules.MAX_AMOUNT);
    }
    relieveBySize(period);
    if (hasFreed) {
      // The grants that this has freed pay the oldest debt first.
      hasFreed = false;
      debtors.forEach(this::repay);
      debtors.removeIf(debtor -> debtor.debt() <= 0);
    }
    if (period.debt() > 0) {
      repay(period);
    }
    if (period.debt() > 0) {
      debtors.add(period);
    }
  }

  private void rollOver(Source size, boolean allAreSettled) {
    size.lapsed = Math.min(size.lapsed, Math.max(0, size.left()));
    if (size.rollsUpTo > 0 && size.left() > size.lapsed && allAreSettled) {
      // Work that came while a hold was open must make no room for what that hold frees.
      long balance = state.rolledOver() + state.rolloverUsedByCurrent();
      long most = Math.min(size.rollsUpTo - balance, size.rollsAtMost - size.rolled);
      roll(size, Math.clamp(most, 0, size.left() - size.lapsed));
      // What met a full balance must not roll over later, when work has made room.
      size.lapsed = size.left();
    }
  }

  private void relieveBySize(PeriodSpending period) {
    Source size = period.size;
    long before = size.left();
    Relief.apply(size, period.isCurrent() ? size.left() : state.roomInSize(period), period, 0);
    hasFreed |= size.left() != before;
  }

  private void repay(PeriodSpending period) {
    callBackSize(period, period.debt());
    state.pay(period, Span::debt, state.room(period, period.debt()));
    if (period.soft && period.debt() > 0) {
      Parts freed = unpledge(period, period.debt());
      // What a size gets back pays for its cut first.
      freed.set(period.size, Math.clamp(period.size.left(), 0, freed.of(period.size)));
      state.pay(period, Span::debt, freed);
    }
  }

  /** How much of its size the period can fetch back out of the rollover balance. */
  private long sizeToCallBack(PeriodSpending period, long wanted) {
    if (period.size.rolled == 0) {
      return 0;
    }
    long lacking = Math.min(wanted, period.reach.of(period.size)) - state.spare(period.size);
    // What came back to a size that has been cut would pay for the cut, and not for the period.
    long rolled = period.size.left() < 0 ? 0 : period.size.rolled;
    return Math.clamp(lacking, 0, Math.min(rolled, state.spare(state.rollover())));
  }

  void callBackSize(PeriodSpending period, long wanted) {
    roll(period.size, -sizeToCallBack(period, Math.min(wanted, period.headroom())));
  }

  /**
   * Takes up to that much from a soft period's holds, and returns what it took. The last source
   * goes first, whichever span has it, since only then does a sum of calls take what each would
   * have.
   */
  Parts unpledge(PeriodSpending period, long amount) {
    Parts freed = state.pledges(period.totals.holding.stream()).last(amount);
    Parts rest = freed.first(amount);
    hasFreed |= !freed.sources().isEmpty();
    for (Span span : period.totals.holding.reversed()) {
      Parts pledges = state.pledges(span);
      for (Source source : pledges.sources()) {
        long part = Math.min(pledges.of(source), rest.of(source));
        span.giveBack(source, part);
        rest.add(source, -part);
      }
    }
    return freed;
  }

  private void roll(Source size, long amount) {
    if (amount != 0) {
      hasFreed = true;
      size.addLeft(-amount);
      size.rolled += amount;
      state.rollover().addLeft(amount);
    }
  }
}
