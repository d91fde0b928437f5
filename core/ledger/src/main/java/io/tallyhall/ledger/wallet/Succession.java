package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** Makes a limit's period the current one, with a size of its own or its predecessor's. */
record Succession(Books books, long nextSpan) {
  void enter(Terms terms, @Nullable CounterKey predecessor) {
    Tab old = books.findTab(predecessor).filter(Tab::isRunning).orElse(null);
    Tab tab = books.findTab(terms.key()).orElseGet(() -> newTab(terms, old));
    if (!tab.isRunning()) {
      throw new AssertionError(terms + " is over");
    }
    if (!tab.isCurrent()) {
      books.leaveCurrent(nextSpan);
      books.makeCurrent(tab);
      if (old != null) {
        share(old, tab);
      }
    } else if (terms.size() >= tab.size.amount) {
      books.pinOpenSpan();
    } else if (tab.size.left - tab.spans.getLast().paid() < tab.size.amount - terms.size()) {
      books.closeSpan(nextSpan);
    }
    boolean isCut = terms.size() < tab.size.amount;
    tab.rollover = terms.rollover();
    tab.size.rollsUpTo = 0;
    tab.size.lapsed = 0;
    tab.size.resize(terms.size());
    if (tab.soft && isCut) {
      new Settlement(books).unpledge(tab, Rules.MAX_AMOUNT);
    }
  }

  private Tab newTab(Terms terms, @Nullable Tab old) {
    return books.newTab(terms, nextSpan, old == null ? null : old.size);
  }

  private void share(Tab old, Tab tab) {
    if (!tab.size.equals(old.size)) {
      bringUsage(tab, old.size);
    }
    long endMs = tab.key.periodEndMs();
    if (new Period(tab.startMs, endMs)
        .hasBoundsOf(new Period(old.startMs, old.key.periodEndMs()))) {
      long own = tab.family;
      books.sources.stream().filter(it -> it.family == own).forEach(it -> it.family = old.family);
      books.tabs.stream().filter(it -> it.family == own).forEach(it -> it.family = old.family);
    }
  }

  /** A limit that comes back resumes its usage, which now counts against the shared size. */
  private static void bringUsage(Tab tab, Source shared) {
    for (Span span : tab.spans) {
      long part = span.parts.of(tab.size);
      span.parts.sources().remove(tab.size);
      tab.size.amount -= part;
      span.parts.add(shared, part);
      long counted = span.number == 0 ? Math.min(part, shared.takenOver) : 0;
      shared.takenOver -= counted;
      shared.left -= part - counted;
    }
    tab.size = shared;
    tab.takenForHolds = 0;
  }
}
