package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import java.util.List;

/** Follows every event, so that no room lies idle beside a debt or a grant that it could pay. */
record Settlement(Books books) {
  private record Figures(long sizeLeft, long rolled, long debt) {}

  void run() {
    List<Tab> tabs = books.tabs.stream().filter(tab -> !tab.isFinal()).toList();
    if (books.isOpenSpanPinned()) {
      settleAll(tabs.stream().filter(tab -> !tab.isCurrent()).toList());
      // Or an older debt would take what the open span lets go, before grants that pay sooner.
      tabs.stream().filter(Tab::isCurrent).forEach(this::relieveBySize);
      books.unpinOpenSpan();
    }
    settleAll(tabs);
    for (Tab tab : tabs) {
      tab.dropEmptySpans();
      boolean waits = tab.holds() > 0 || (tab.awaitedHolds > 0 && mayYetBePaid(tab));
      if (!waits) {
        tab.awaitedHolds = 0;
        tab.stage = tab.isRunning() ? tab.stage : Tab.Stage.FINAL;
      }
    }
  }

  /**
   * A size gets more only from the tabs that share it, or back from the balance unless it is cut.
   */
  private boolean mayYetBePaid(Tab tab) {
    boolean isSpentForGood =
        (tab.size.left < 0 || tab.size.rolled == 0)
            && books.tabs.stream()
                .noneMatch(it -> it.size.equals(tab.size) && (it.isRunning() || it.holds() > 0));
    return tab.mayCallBack()
        && (!isSpentForGood || tab.reach.hasAny(it -> it.isLive() && !it.isSize()));
  }

  private void settleAll(List<Tab> tabs) {
    List<Figures> before;
    do {
      before = figures(tabs);
      tabs.forEach(this::settle);
    } while (!before.equals(figures(tabs)));
  }

  private static List<Figures> figures(List<Tab> tabs) {
    return tabs.stream()
        .map(tab -> new Figures(tab.size.left, tab.size.rolled, tab.debt()))
        .toList();
  }

  private void settle(Tab tab) {
    Source size = tab.size;
    if (tab.soft
        && tab.isCurrent()
        && size.left < 0
        && books.pledges(tab.totals.holding.stream()).of(size) > 0) {
      // A soft limit's cut stops at what is used, whatever is held.
      unpledge(tab, Rules.MAX_AMOUNT);
    }
    relieveBySize(tab);
    // The grants that this has freed pay the oldest debt first.
    books.tabs.subList(0, books.tabs.indexOf(tab) + 1).stream()
        .filter(it -> !it.isFinal() && it.debt() > 0)
        .forEach(this::repay);
    size.lapsed = Math.min(size.lapsed, Math.max(0, size.left));
    if (size.rollsUpTo > 0 && size.left > size.lapsed && isLastToShareItsSize(tab)) {
      // Work that came while a hold was open must make no room for what that hold frees.
      long balance = books.rolledOver() + books.rolloverUsedByCurrent();
      long most = Math.min(size.rollsUpTo - balance, size.rollsAtMost - size.rolled);
      roll(size, Math.clamp(most, 0, size.left - size.lapsed));
      // What met a full balance must not roll over later, when work has made room.
      size.lapsed = size.left;
    }
  }

  private void relieveBySize(Tab tab) {
    Source size = tab.size;
    new Relief(size, tab.isCurrent() ? size.left : books.roomIn(tab, size::equals), tab.spans)
        .apply();
  }

  private void repay(Tab tab) {
    callBackSize(tab, tab.debt());
    books.pay(tab.spans, Span::debt, books.room(tab, tab.debt()));
    if (tab.soft && tab.debt() > 0) {
      Parts freed = unpledge(tab, tab.debt());
      // What a size gets back pays for its cut first.
      freed.set(tab.size, Math.clamp(tab.size.left, 0, freed.of(tab.size)));
      books.pay(tab.spans, Span::debt, freed);
    }
  }

  /** A size rolls over only after every tab that shares it has had its turn. */
  private boolean isLastToShareItsSize(Tab tab) {
    return books.tabs.stream()
        .skip(books.tabs.indexOf(tab) + 1L)
        .noneMatch(later -> !later.isFinal() && later.size.equals(tab.size));
  }

  /** How much of its size the tab can fetch back out of the rollover balance. */
  private long sizeToCallBack(Tab tab, long wanted) {
    if (tab.size.rolled == 0) {
      return 0;
    }
    long lacking = Math.min(wanted, tab.reach.of(tab.size)) - books.spare(tab.size);
    // What came back to a size that has been cut would pay for the cut, and not for the tab.
    long rolled = tab.size.left < 0 ? 0 : tab.size.rolled;
    return Math.clamp(lacking, 0, Math.min(rolled, books.spare(books.rollover())));
  }

  void callBackSize(Tab tab, long wanted) {
    roll(tab.size, -sizeToCallBack(tab, Math.min(wanted, tab.headroom())));
  }

  /**
   * Takes up to that much from a soft tab's holds, and returns what it took. The last source goes
   * first, whichever span has it, since only then does a sum of calls take what each would have.
   */
  Parts unpledge(Tab tab, long amount) {
    Parts freed = books.pledges(tab.totals.holding.stream()).last(amount);
    Parts rest = freed.first(amount);
    for (Span span : tab.spans.reversed()) {
      Parts pledges = books.pledges(span);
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
      size.left -= amount;
      size.rolled += amount;
      books.rollover().left += amount;
    }
  }
}
