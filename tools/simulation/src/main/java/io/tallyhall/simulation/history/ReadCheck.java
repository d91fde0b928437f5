package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.CLOCK_ERROR;
import static io.tallyhall.simulation.history.Exchange.NEVER;
import static io.tallyhall.simulation.history.Exchange.nanos;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The promises about one workspace's reads of usage and limits: P2, P5 and P7. */
final class ReadCheck {
  private record Reading(Account account, long used, long limit, long start, long end) {}

  private final Collection<LimitStory> limits;
  private final List<Reading> readings = new ArrayList<>();

  ReadCheck(Collection<LimitStory> limits) {
    this.limits = limits;
  }

  /** Takes reads in the order in which they began. */
  void check(Exchange read) {
    for (LimitStory limit : limits) {
      switch (read.answer()) {
        case Answer.Usage usage ->
            usage.limits().stream()
                .filter(figures -> figures.name().equals(limit.name))
                .findAny()
                .ifPresentOrElse(f -> checkUsage(read, limit, f), () -> checkAbsent(read, limit));
        case Answer.Limits listed ->
            listed.limits().stream()
                .filter(one -> one.name().equals(limit.name))
                .findAny()
                .ifPresentOrElse(
                    one -> checkSize(read, limit, one), () -> checkAbsent(read, limit));
        case Answer.Refused _ -> checkAbsent(read, limit);
        case null, default -> {}
      }
    }
  }

  private static void checkAbsent(Exchange read, LimitStory limit) {
    read.require(!limit.mustExist(read.start(), read.end()), "P2", limit.name + " is missing");
  }

  private static void checkSize(Exchange read, LimitStory limit, Answer.Limit listed) {
    read.require(
        limit.changesInForce(read.start(), read.end()).stream()
            .anyMatch(change -> change.exists() && change.size() == listed.size()),
        "P2",
        limit.name + " is not as it was last put");
  }

  private void checkUsage(Exchange read, LimitStory limit, LimitUsage usage) {
    long from = read.start();
    long to = read.end();
    read.require(limit.mayExist(from, to), "P2", limit.name + " was deleted");
    Account account = limit.account(Period.startingAt(limit.spec, usage.periodStartMs(), read));
    checkPeriod(read, account.period, usage);
    long leastUsed = account.sum(spending -> spending.leastUsed(from));
    for (Reading earlier : readings) {
      if (earlier.account.equals(account) && earlier.end < from) {
        leastUsed = Math.max(leastUsed, earlier.used);
        if (!limit.mayBeCut(earlier.start, to)) {
          within(read, "P2", account, "limit", usage.limit(), earlier.limit, NEVER);
        }
      }
    }
    readings.add(new Reading(account, usage.used(), usage.limit(), from, to));
    if (usage.closed()) {
      leastUsed = Math.max(leastUsed, account.sum(spending -> spending.leastUsed(NEVER)));
    }
    long mostUsed = account.sum(spending -> spending.mostUsed(to));
    long mostHeld = account.sum(spending -> spending.mostHeld(from, to));
    long taken = usage.used() + usage.held();
    within(read, "P7", account, "used", usage.used(), leastUsed, mostUsed);
    within(read, "P7", account, "held", usage.held(), 0, mostHeld);
    within(read, "P7", account, "used + held", taken, account.leastTaken(from, to), NEVER);
    within(read, "P5", account, "used + held", taken, 0, usage.limit());
    if (existedDuring(limit, account.period)) {
      long least = account.leastLimit(from, to);
      within(read, "P2", account, "limit", usage.limit(), least, account.mostLimit(from, to));
    }
  }

  /** Of a period that ended before the limit was first put, the size means nothing. */
  private static boolean existedDuring(LimitStory limit, Period period) {
    return limit.wasPutBefore(nanos(period.endMs()) - CLOCK_ERROR);
  }

  private static void checkPeriod(Exchange read, Period period, LimitUsage usage) {
    Long atMs = ((Request.ReadUsage) read.request()).atMs();
    long earliest = atMs == null ? read.start() - CLOCK_ERROR : nanos(atMs);
    long latest = atMs == null ? read.end() + CLOCK_ERROR : nanos(atMs);
    long end = nanos(period.endMs());
    read.require(
        usage.periodEndMs() == period.endMs()
            && nanos(period.startMs()) <= latest
            && earliest < end,
        "P9",
        "the figures are of another period");
    read.require(
        !usage.closed() || end < read.end() + CLOCK_ERROR, "P9", "a running period is final");
  }

  private static void within(
      Exchange read, String rule, Account account, String what, long value, long low, long high) {
    if (value < low || value > high) {
      read.require(
          false, rule, "%s: %s is %d, not %d to %d".formatted(account, what, value, low, high));
    }
  }
}
