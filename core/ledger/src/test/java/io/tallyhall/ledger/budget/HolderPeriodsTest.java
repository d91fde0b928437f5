package io.tallyhall.ledger.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HolderPeriodsTest {
  private final Account holder =
      new Account("w", Position.MIN, HolderName.of(new Position(0, 1, 0), 0), true);

  HolderPeriodsTest() {
    holder.adopt(
        LimitSet.EMPTY.with(Limit.first(0, "t", 0, LimitSpec.of("t", PeriodKind.DAY), 0, 1, 1)));
  }

  /** A period that a holder worked out under version 1 gives way to home's, from 100 to 200. */
  @ParameterizedTest
  @CsvSource({
    "90, 190, 100, 200",
    "110, 210, 100, 200",
    "190, 200, 100, 200",
    "10, 110, 10, 100",
    "190, 290, 200, 290"
  })
  void itKeepsItsCounters(long ownStart, long ownEnd, long start, long end) {
    holder.open(0, new Period(ownStart, ownEnd), 0);
    holder.touch(0, ownStart).hold(0);

    holder.open(0, new Period(100, 200), 0);

    assertThat(holder.peek(0, 150).period()).isEqualTo(new Period(100, 200));
    assertThat(holder.peek(0, start).period()).isEqualTo(new Period(start, end));
    assertThat(holder.peek(0, start).counters().openHolds()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "300, false"})
  void aHolderKeepsAnyNumberOfPeriodsThatHomeKeeps(long homesOldestDay, boolean isKept) {
    long dayMs = 86_400_000;
    holder.periods(0).noteKeptAtHomeFrom(homesOldestDay * dayMs);

    for (long startMs = 0; startMs < 400 * dayMs; startMs += dayMs) {
      holder.open(0, new Period(startMs, startMs + dayMs), startMs);
    }

    assertThat(holder.hasPeriod(0, 1)).isEqualTo(isKept);
  }
}
