package io.tallyhall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.PurgedSpan;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PurgedPeriodsTest {
  @Test
  void itStaysBoundedAndForgetsNoEnd() {
    var purged = new PurgedPeriods();
    long[] endsMs = new SplittableRandom(1).longs(1_000, 1, 1_000_000).toArray();
    for (long endMs : endsMs) {
      purged.add(new PurgedSpan(endMs, endMs));
    }

    assertThat(purged.spans()).hasSize(PurgedPeriods.MOST_SPANS);
    for (long endMs : endsMs) {
      assertThat(purged.spans()).anyMatch(it -> it.fromMs() <= endMs && endMs <= it.throughMs());
    }
  }
}
