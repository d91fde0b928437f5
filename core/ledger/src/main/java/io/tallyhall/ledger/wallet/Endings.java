package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.List;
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

  void takeBack(Source grant) {
    if (!grant.isTakenBack()) {
      boolean isLive = grant.isLive();
      end(grant::equals);
      grant.takenBack = isLive ? grant.left : 0;
    }
  }

  void endAllCredit() {
    books.sources.stream()
        .filter(it -> it.isCredit() && it.isLive())
        .toList()
        .forEach(this::takeBack);
    for (Tab tab : books.tabs) {
      tab.rollover = 0;
      tab.size.rollsUpTo = 0;
      tab.size.amount -= tab.size.rolled;
      tab.size.rolled = 0;
    }
  }

  private void end(Predicate<Source> ends) {
    List<Source> ending = books.sources.stream().filter(Source::isLive).filter(ends).toList();
    if (!ending.stream().allMatch(this::isUsedUpForGood)) {
      books.closeSpan(nextSpan);
    }
    ending.forEach(source -> source.untilSpan = books.spanNumber);
  }

  private boolean isUsedUpForGood(Source grant) {
    return grant.left == 0
        && books.spans().allMatch(span -> span.tab.isFinal() || span.parts.of(grant) == 0);
  }
}
