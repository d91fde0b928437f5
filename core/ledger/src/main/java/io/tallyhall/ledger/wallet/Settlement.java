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

  private final Books books;

  /** Whether room has come free since the oldest debt last had its turn. */
  private boolean hasFreed;

  Settlement(Books books) {
    this.books = books;
  }

  void run() {
    List<Tab> tabs = books.tabs.stream().filter(tab -> !tab.isFinal()).toList();
    Map<Source, Tab> lastBySize = new HashMap<>();
    tabs.forEach(tab -> lastBySize.put(tab.size, tab));
    if (books.isOpenSpanPinned()) {
      settleAll(tabs.stream().filter(tab -> !tab.isCurrent()).toList(), lastBySize);
      // Or an older debt would take what the open span lets go, before grants that pay sooner.
      tabs.stream().filter(Tab::isCurrent).forEach(this::relieveBySize);
      books.unpinOpenSpan();
    }
    settleAll(tabs, lastBySize);
    Set<Source> sizesInUse = new HashSet<>();
    for (Tab tab : books.tabs) {
      if (tab.isRunning() || tab.holds() > 0) {
        sizesInUse.add(tab.size);
      }
    }
    for (Tab tab : tabs) {
      tab.dropEmptySpans();
      boolean waits = tab.holds() > 0 || (tab.awaitedHolds > 0 && mayYetBePaid(tab, sizesInUse));
      if (!waits) {
        tab.awaitedHolds = 0;
        tab.stage = tab.isRunning() ? tab.stage : Tab.Stage.FINAL;
      }
    }
  }

  /**
   * A size gets more only from the tabs that share it, or back from the balance unless it is cut.
   */
  private static boolean mayYetBePaid(Tab tab, Set<Source> sizesInUse) {
    boolean isSpentForGood =
        (tab.size.left < 0 || tab.size.rolled == 0) && !sizesInUse.contains(tab.size);
    return tab.mayCallBack()
        && (!isSpentForGood || tab.reach.hasAny(it -> it.isLive() && !it.isSize()));
  }

  private void settleAll(List<Tab> tabs, Map<Source, Tab> lastBySize) {
    List<Figures> before;
    do {
      before = figures(tabs);
      List<Tab> debtors = new ArrayList<>();
      for (Tab tab : tabs) {
        settle(tab, debtors);
        // A size rolls over only after every tab that shares it has had its turn.
        rollOver(tab.size, tab.equals(lastBySize.get(tab.size)));
      }
    } while (!before.equals(figures(tabs)));
  }

  private static List<Figures> figures(List<Tab> tabs) {
    return tabs.stream()
        .map(tab -> new Figures(tab.size.left, tab.size.rolled, tab.debt()))
        .toList();
  }

  /** {@code debtors} are the earlier tabs that have had their turn and still have a debt. */
  private void settle(Tab tab, List<Tab> debtors) {
    Source size = tab.size;
    if (tab.soft
        && tab.isCurrent()
        && size.left < 0
        && books.pledges(tab.totals.holding.stream()).of(size) > 0) {
      // A soft limit's cut stops at what is used, whatever is held.
      unpledge(tab, Rules.MAX_AMOUNT);
    }
    relieveBySize(tab);
    if (hasFreed) {
      // The grants that this has freed pay the oldest debt first.
      hasFreed = false;
      debtors.forEach(this::repay);
      debtors.removeIf(debtor -> debtor.debt() <= 0);
    }
    if (tab.debt() > 0) {
      repay(tab);
    }
    if (tab.debt() > 0) {
      debtors.add(tab);
    }
  }

  private void rollOver(Source size, boolean hasHadAllTurns) {
    size.lapsed = Math.min(size.lapsed, Math.max(0, size.left));
    if (size.rollsUpTo > 0 && size.left > size.lapsed && hasHadAllTurns) {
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
    long before = size.left;
    new Relief(size, tab.isCurrent() ? size.left : books.roomInSize(tab), tab.spans).apply();
    hasFreed |= size.left != before;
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
    hasFreed |= !freed.sources().isEmpty();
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
      hasFreed = true;
      size.left -= amount;
      size.rolled += amount;
      books.rollover().left += amount;
    }
  }
}
