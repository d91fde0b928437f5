package io.tallyhall.simulation.history;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One limit's changes, which the workload makes one at a time, and its periods' accounts. */
final class LimitStory {
  /**
   * A put or delete that was made between two instants.
   *
   * @param cut the last put, up to this change, that made the limit smaller
   */
  record Change(boolean exists, long size, @Nullable Cut cut, long askedAt, long seenAt) {}

  /** A cut that was made between two instants. A delete or a raise leaves it where it stopped. */
  record Cut(long askedAt, long seenAt) {}

  final String name;
  final LimitSpec spec;
  private final LongFunction<Period> periodAt;
  private final List<Change> changes = new ArrayList<>();
  private final Map<Period, Account> accounts = new LinkedHashMap<>();

  LimitStory(String name, LimitSpec spec, LongFunction<Period> periodAt) {
    this.name = name;
    this.spec = spec;
    this.periodAt = periodAt;
  }

  /** The next change: a put of that size, or with none a delete. */
  void addChange(@Nullable Long newSize, long askedAt, long seenAt) {
    boolean exists = newSize != null;
    long size = newSize == null ? changes.getLast().size() : newSize;
    if (exists && exists() && changes.getLast().size() == size) {
      return; // It changed nothing, so an earlier cut still stands where it stopped.
    }
    Change last = changes.isEmpty() ? null : changes.getLast();
    Cut cut = last == null ? null : size < last.size() ? new Cut(askedAt, seenAt) : last.cut();
    changes.add(new Change(exists, size, cut, askedAt, seenAt));
  }

  /** Whether it exists after the changes added so far. */
  boolean exists() {
    return !changes.isEmpty() && changes.getLast().exists();
  }

  /** Takes all the attempts of one grant key; {@code done} was answered first. */
  void addGrant(List<Exchange> attempts, Exchange done, Answer.Granted first) {
    for (Exchange attempt : attempts) {
      if (attempt.answer() instanceof Answer.Granted again) {
        attempt.require(
            again.periodStartMs() == first.periodStartMs()
                && again.amount() == ((Request.Grant) attempt.request()).amount(),
            "P1",
            "a grant was made twice, or for another amount");
      }
    }
    accountFrom(first.periodStartMs(), done)
        .topUps
        .add(new Account.TopUp(first.amount(), attempts.getFirst().start(), done.end()));
  }

  /** Every change that can have been the latest at some instant of the interval. */
  List<Change> changesInForce(long from, long to) {
    List<Change> inForce = new ArrayList<>();
    for (int i = 0; i < changes.size() && changes.get(i).askedAt() < to; i++) {
      if (i + 1 == changes.size() || changes.get(i + 1).seenAt() > from) {
        inForce.add(changes.get(i));
      }
    }
    return inForce;
  }

  boolean mayBeCut(long from, long to) {
    return changes.stream()
        .map(Change::cut)
        .anyMatch(cut -> cut != null && cut.askedAt() < to && from < cut.seenAt());
  }

  boolean mayExist(long from, long to) {
    return changesInForce(from, to).stream().anyMatch(Change::exists);
  }

  boolean mustExist(long from, long to) {
    return wasPutBefore(from) && changesInForce(from, to).stream().allMatch(Change::exists);
  }

  boolean wasPutBefore(long instant) {
    return !changes.isEmpty() && changes.getFirst().seenAt() < instant;
  }

  boolean hasBoundaryAt(long epochMs) {
    return periodAt.apply(epochMs).startMs() == epochMs
        || periodAt.apply(epochMs - 1).endMs() == epochMs;
  }

  Account accountAt(long epochMs) {
    return account(periodAt.apply(epochMs));
  }

  /** Of the period that an answer names by its start; a lifetime's start may be any instant. */
  Account accountFrom(long startMs, Exchange source) {
    Period period = periodAt.apply(startMs);
    source.require(
        period.endMs() == Answer.NEVER || period.startMs() == startMs,
        "periods",
        "no period starts then");
    return account(period);
  }

  private Account account(Period period) {
    return accounts.computeIfAbsent(period, _ -> new Account(this, period));
  }

  Collection<Account> accounts() {
    return accounts.values();
  }
}
