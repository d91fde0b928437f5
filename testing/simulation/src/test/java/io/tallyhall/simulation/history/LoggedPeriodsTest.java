package io.tallyhall.simulation.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.audit.limits.AuditedPeriod;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.ZoneTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedPeriodsTest {
  private static final LimitSpec SPEC =
      new LimitSpec("m", PeriodKind.MINUTE, ZoneTable.withMidnightAt(10_000), null);

  private final LoggedPeriods periods = new LoggedPeriods();

  @BeforeEach
  void addOne() {
    periods.add("w", "l", SPEC, new AuditedPeriod(10_000, 72_000));
  }

  @Test
  void answersAreJudgedByTheStoredBoundary() {
    periods.add("w", "l", SPEC, new AuditedPeriod(72_000, 128_000));
    periods.add("w", "l", SPEC, new AuditedPeriod(190_000, 250_000));
    assertThat(periods.at("w", "l", SPEC, 71_000)).isEqualTo(new AuditedPeriod(10_000, 72_000));
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 70000, overlaps",
    "70000, 130000, overlaps",
    "73000, 130000, does not meet",
    "72000, 73000, follows no node",
    "72000, 190000, follows no node"
  })
  void periodsThatDoNotTileAreCaught(long startMs, long endMs, String problem) {
    assertThatThrownBy(() -> periods.add("w", "l", SPEC, new AuditedPeriod(startMs, endMs)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining(problem);
  }
}
