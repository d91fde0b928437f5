package io.tallyhall.simulation.history;

import static io.tallyhall.simulation.history.Exchange.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The promises about one workspace's budget: P5 and P8. */
final class BudgetCheck {
  private final LimitStories stories;
  private final Collection<LimitStory> limits;

  BudgetCheck(LimitStories stories) {
    this.stories = stories;
    this.limits = stories.all();
  }

  /** Enters an allowed key in the account of every limit that may have applied to it. */
  void enter(KeyStory key) {
    if (key.decision != Status.ALLOWED) {
      return;
    }
    Amounts amounts = requireNonNull(key.admission).amounts();
    for (String meter : amounts.toMap().keySet()) {
      List<LimitStory> applying =
          on(meter).filter(limit -> limit.mayExist(key.askedAt, key.decisionSeenAt)).toList();
      key.require(!applying.isEmpty(), "P5", "allowed on a meter that no limit caps");
      for (LimitStory limit : applying) {
        boolean sure = applying.size() == 1 || limit.mustExist(key.askedAt, key.decisionSeenAt);
        Spending spending = spending(key, meter, sure);
        limit
            .accountAt(requireNonNull(key.decidedAtMs))
            .spendings
            .put(key, applying.size() == 1 ? spending.usingExactly(spending.usedLow()) : spending);
      }
    }
  }

  /**
   * Once every key is entered. A shortfall needs a limit that was full with just what the answer
   * says, and a limit that had room for all the work took all of it.
   */
  void placeShortfall(KeyStory key) {
    for (String meter : key.reported().toMap().keySet()) {
      long reported = key.reported().get(meter);
      long fitted = requireNonNull(key.committed).get(meter);
      if (fitted == reported) {
        continue;
      }
      List<Account> accounts =
          on(meter)
              .map(limit -> limit.accountAt(requireNonNull(key.decidedAtMs)))
              .filter(account -> account.spendings.containsKey(key))
              .toList();
      List<Account> tightest =
          accounts.stream().filter(account -> account.mayBeFullWith(key, fitted)).toList();
      key.require(
          !tightest.isEmpty(), "P8", "a shortfall on " + meter + " while every limit had room");
      for (Account account : accounts) {
        if (tightest.equals(List.of(account))) {
          account.tookExactly(key, fitted);
        } else if (!account.mayBeFullWith(key, reported - 1)) {
          account.tookExactly(key, reported);
        }
      }
    }
  }

  void checkNoLimitWasExceeded() {
    for (LimitStory limit : limits) {
      for (Account account : limit.accounts()) {
        for (Spending spending : account.spendings.values()) {
          checkWithinLimit(account, spending.allowedAt() + 1);
          if (spending.usedLow() > spending.amount()) {
            checkWithinLimit(account, spending.useSeenAt() + 1);
          }
        }
      }
    }
  }

  /** Denials and {@code no_limit} each need a reason. */
  void checkRefusals(KeyStory key) {
    for (Exchange attempt : key.attempts) {
      switch (attempt.answer()) {
        case Answer.Denied denied -> checkDenial(attempt, denied, key.askedAt, key.decisionSeenAt);
        case null, default -> checkNoLimit(attempt);
      }
    }
  }

  /** Judges the answer to a {@code check} call. */
  void checkVerdict(Exchange attempt) {
    switch (attempt.answer()) {
      case Answer.Denied denied -> checkDenial(attempt, denied, attempt.start(), attempt.end());
      case Answer.Allowed allowed -> checkWouldFit(attempt, allowed.decidedAtMs());
      case null, default -> checkNoLimit(attempt);
    }
  }

  private static Spending spending(KeyStory key, String meter, boolean sure) {
    long amount = requireNonNull(key.admission).amounts().get(meter);
    if (!key.isHold()) {
      long fitted = key.isRecord() ? requireNonNull(key.committed).get(meter) : amount;
      return Spending.atOnce(sure, amount, fitted, key.askedAt, key.decisionSeenAt);
    }
    long reported = key.reported().get(meter);
    return new Spending(
        sure,
        amount,
        key.askedAt,
        key.decisionSeenAt,
        key.surelyOpenUntil(),
        key.possiblyOpenUntil(),
        reported,
        key.committed == null ? 0 : key.committed.get(meter),
        reported,
        key.commitAskedAt,
        key.committed == null ? NEVER : key.endingSeenAt);
  }

  private static void checkWithinLimit(Account account, long at) {
    long taken = account.leastTaken(at, at);
    long limit = account.mostLimit(at, at);
    if (taken > limit) {
      throw new Violation(
          "P5",
          "%s: at least %d of at most %d was used or held at %s"
              .formatted(account, taken, limit, Instant.EPOCH.plusNanos(at)));
    }
  }

  private void checkDenial(Exchange attempt, Answer.Denied denied, long from, long to) {
    LimitStory limit = stories.named(denied.limit(), denied.resetsAtMs());
    attempt.require(limit != null && limit.mayExist(from, to), "P8", "there was no such limit");
    Account account = requireNonNull(limit).accountAt(denied.decidedAtMs());
    attempt.require(
        denied.resetsAtMs() == account.period.endMs(), "P8", "resets_at is of another period");
    long amount = KeyStory.request(attempt).amounts().get(limit.spec.meter());
    long taken = account.mostTaken(from, to);
    long size = account.leastLimit(from, to);
    if (amount == 0 || taken + amount <= size) {
      attempt.require(
          false,
          "P8",
          "%s: denied with at most %d of at least %d taken".formatted(account, taken, size));
    }
  }

  private void checkWouldFit(Exchange attempt, long atMs) {
    attempt.require(attempt.spans(atMs), "P9", "decided_at is not when the check was made");
    Amounts amounts = KeyStory.request(attempt).amounts();
    long from = attempt.start();
    long to = attempt.end();
    for (LimitStory limit : limits) {
      Account account = limit.accountAt(atMs);
      long amount = amounts.get(limit.spec.meter());
      attempt.require(
          amount == 0
              || !limit.mustExist(from, to)
              || account.leastTaken(from, to) + amount <= account.mostLimit(from, to),
          "P7",
          "the amount could not have fitted under " + limit.name);
    }
  }

  private void checkNoLimit(Exchange attempt) {
    if (attempt.status() == Status.NO_LIMIT) {
      attempt.require(
          KeyStory.request(attempt).amounts().toMap().keySet().stream()
              .anyMatch(
                  m ->
                      on(m)
                          .noneMatch(
                              l -> stories.nameMustExist(l.name, attempt.start(), attempt.end()))),
          "P2",
          "every meter had an acknowledged limit");
    }
  }

  private Stream<LimitStory> on(String meter) {
    return limits.stream().filter(limit -> limit.spec.meter().equals(meter));
  }
}
