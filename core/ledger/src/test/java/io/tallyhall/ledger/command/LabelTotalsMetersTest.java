package io.tallyhall.ledger.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelTotalsMetersTest {
  @Test
  void everyMeterThatAWorkspaceMayHaveGetsItsOwnCell() {
    List<LabelTotals.Cell> cells =
        IntStream.range(0, LimitSet.MAX_LIMITS_EVER)
            .mapToObj(
                meter ->
                    new LabelTotals.Cell(ReadHistory.Step.DAY, 0, null, meter, meter + 1L, false))
            .toList();
    LabelTotals totals = new LabelTotals(Position.MIN);
    cells.forEach(totals::add);
    assertThat(totals.cells()).isEqualTo(cells);
  }
}
