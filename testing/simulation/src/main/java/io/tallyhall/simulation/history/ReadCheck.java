package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.CLOCK_ERROR;
import static io.tallyhall.simulation.history.Exchange.NEVER;
import static io.tallyhall.simulation.history.Exchange.nanos;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The promises about one workspace's reads of usage and limits: P2, P5 and P7. */
final class ReadCheck {
  private record Reading(
      Account account, long used, long overage, long limit, long start, long end) {}

  private final LimitStories limits;
  private final List<Reading> readings = new ArrayList<>();

  ReadCheck(LimitStories limits) {
    this.limits = limits;
  }

  /** Takes reads in the order in which they began. */
  void check(Exchange read) {
    for (String name : limits.names()) {
      switch (read.answer()) {
        case Answer.Usage usage ->
            checkRows(
                read,
                name,
                usage.limits().stream().filter(row -> row.name().equals(name)).toList());
        case Answer.Limits listed -> {
          List<Answer.Limit> found =
              listed.limits().stream().filter(one -> one.name().equals(name)).toList();
          checkCount(read, name, found.size());
          found.forEach(one -> checkSize(read, one));
        }
        case Answer.Refused _ -> checkCount(read, name, 0);
        case null, default -> {}
      }
    }
  }

  private void checkCount(Exchange read, String name, long live) {
    read.require(
        live > 0 || !limits.nameMustExist(name, read.start(), read.end()),
        "P2",
        name + " is missing");
    read.require(live <= 1, "P2", name + " is there twice");
  }

  private void checkSize(Exchange read, Answer.Limit listed) {
    read.require(
        limits.named(listed.name()).stream()
            .filter(limit -> limit.spec.equals(listed.spec()))
            .flatMap(limit -> limit.changesInForce(read.start(), read.end()).stream())
            .anyMatch(change -> change.exists() && change.size() == listed.size()),
        "P2",
        listed.name() + " is not as it was last put");
  }

  private void checkRows(Exchange read, String name, List<LimitUsage> rows) {
    checkCount(read, name, rows.stream().filter(row -> !row.deleted()).count());
    rows.forEach(
        row -> checkUsage(read, requireNonNull(limits.named(name, row.periodStartMs())), row));
    Request.ReadUsage request = (Request.ReadUsage) read.request();
    if (request.includeDeleted() && request.atMs() != null) {
      checkNoWorkFellBetween(read, name, request.atMs(), rows);
    }
  }

  /** Work that came while a limit was being replaced is on the old one or on the new one. */
  private void checkNoWorkFellBetween(
      Exchange read, String name, long atMs, List<LimitUsage> rows) {
    List<Account> accounts =
        limits.named(name).stream().map(limit -> limit.accountAt(atMs)).toList();
    Map<KeyStory, Long> counted = new HashMap<>();
    for (Account account : accounts) {
      account.spendings.forEach(
          (key, spending) -> {
            boolean onOneOfThem =
                limits.nameMustExist(name, key.askedAt, key.decisionSeenAt)
                    && accounts.stream().allMatch(each -> each.spendings.containsKey(key));
            if (spending.useSeenAt() < read.start() && (spending.sure() || onOneOfThem)) {
              counted.put(key, spending.reported());
            }
          });
    }
    long least = counted.values().stream().mapToLong(Long::longValue).sum();
    long work = rows.stream().mapToLong(row -> row.used() + row.overage()).sum();
    within(read, "P7", accounts.getFirst(), "the work under this name", work, least, NEVER);
  }

  private void checkUsage(Exchange read, LimitStory limit, LimitUsage usage) {
    long from = read.start();
    long to = read.end();
    read.require(usage.deleted() || limit.mayExist(from, to), "P2", limit.name + " was deleted");
    read.require(!usage.deleted() || !limit.mustExist(from, to), "P2", limit.name + " is live");
    Account account = limit.accountFrom(usage.periodStartMs(), read);
    checkPeriod(read, account.period, usage);
    long leastUsed = account.sum(spending -> spending.leastUsed(from));
    long leastOverage = 0;
    for (Reading earlier : readings) {
      if (earlier.account.equals(account) && earlier.end < from) {
        leastUsed = Math.max(leastUsed, earlier.used);
        leastOverage = Math.max(leastOverage, earlier.overage);
        if (!limit.mayBeCut(earlier.start, to)) {
          within(read, "P2", account, "limit", usage.limit(), earlier.limit, NEVER);
        }
      }
    }
    readings.add(new Reading(account, usage.used(), usage.overage(), usage.limit(), from, to));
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
    within(read, "P7", account, "overage", usage.overage(), leastOverage, NEVER);
    within(
        read,
        "P7",
        account,
        "used + overage",
        usage.used() + usage.overage(),
        account.sum(spending -> spending.leastReported(usage.closed() ? NEVER : from)),
        account.sum(spending -> spending.mostReported(to)));
    if (!usage.deleted() && existedDuring(limit, account.period)) {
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
