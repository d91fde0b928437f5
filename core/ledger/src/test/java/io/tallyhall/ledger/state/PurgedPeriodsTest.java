package io.tallyhall.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PurgedPeriodsTest {
  @Test
  void aSpanThatRelease07StoredFromBefore1970IsRead() {
    ByteWriter stored = new ByteWriter();
    new PurgedSpan(-5, 9).write(stored);
    var purged = new PurgedPeriods();

    purged.add(PurgedSpan.read(new ByteReader(stored.toArray())));

    assertThat(purged.spans()).containsExactly(new PurgedSpan(0, 9));
  }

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
