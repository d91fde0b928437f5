package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Ends grants and periods. What an ended grant has paid or pledged stays as it is. */
record Endings(Books books, long nextSpan) {
  static long dueAtMs(Books books) {
    return books.tabs.stream()
        .filter(Tab::isRunning)
        .mapToLong(tab -> tab.key.periodEndMs())
        .reduce(books.creditEndsAtMs(), Math::min);
  }

  void applyNextDue() {
    long atMs = dueAtMs(books);
    if (atMs == Answer.NEVER) {
      throw new AssertionError("nothing is due");
    }
    end(source -> source.expiresAtMs == atMs);
    for (Tab tab : List.copyOf(books.tabs)) {
      if (tab.isRunning() && tab.key.periodEndMs() == atMs) {
        if (tab.isCurrent()) {
          tab.size.rollsUpTo = tab.rollover;
          books.leaveCurrent(nextSpan);
          tab.size.rollsAtMost = tab.size.rolled + Math.max(0, tab.rollover - books.rolledOver());
        }
        tab.stage = Tab.Stage.OVER;
      }
    }
  }

  /** Returns the last of their ends, or 0. */
  static long endReplacedPeriods(Books books, long throughMs) {
    long lastMs = 0;
    for (Tab tab : books.tabs) {
      if (tab.stage == Tab.Stage.REPLACED && tab.key.periodEndMs() <= throughMs) {
        tab.stage = Tab.Stage.OVER;
        lastMs = Math.max(lastMs, tab.key.periodEndMs());
      }
    }
    return lastMs;
  }

  void takeBack(Source grant) {
    if (!grant.isTakenBack()) {
      boolean isLive = grant.isLive();
      end(grant::equals);
      grant.takenBack = isLive ? grant.left : 0;
    }
  }

  void endAllCredit() {
    Set<Source> paying = payingSources();
    boolean hasClosed = false;
    for (Source credit : books.sources) {
      if (credit.isCredit() && credit.isLive()) {
        if (!hasClosed && !isUsedUpForGood(credit, paying)) {
          books.closeSpan(nextSpan);
          hasClosed = true;
        }
        credit.untilSpan = books.spanNumber;
        credit.takenBack = credit.left;
      }
    }
    for (Tab tab : books.tabs) {
      tab.rollover = 0;
      tab.size.rollsUpTo = 0;
      tab.size.amount -= tab.size.rolled;
      tab.size.rolled = 0;
    }
  }

  private void end(Predicate<Source> ends) {
    List<Source> ending = books.sources.stream().filter(Source::isLive).filter(ends).toList();
    Set<Source> paying = ending.isEmpty() ? Set.of() : payingSources();
    if (!ending.stream().allMatch(grant -> isUsedUpForGood(grant, paying))) {
      books.closeSpan(nextSpan);
    }
    ending.forEach(source -> source.untilSpan = books.spanNumber);
  }

  private static boolean isUsedUpForGood(Source grant, Set<Source> paying) {
    return grant.left == 0 && !paying.contains(grant);
  }

  /** Those that have a part in a period which is not final. */
  private Set<Source> payingSources() {
    Set<Source> paying = new HashSet<>();
    books
        .spans()
        .filter(span -> !span.tab.isFinal())
        .forEach(
            span ->
                span.parts.forEach(
                    (source, part) -> {
                      if (part != 0) {
                        paying.add(source);
                      }
                    }));
    return paying;
  }
}
