package io.tallyhall.ledger.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NumberColumnsTest {
  @Test
  void everyNumberReadsBackWhateverItsColumnsWidth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 0; width < 63; width++) {
      long[][] columns = {
        random.longs(41, -5, (1L << width) - 4).toArray(),
        random.longs(41, 0, 40).map(days -> days * 86_400_000).toArray(),
        random.longs(41, 0, 1L << (62 - width)).toArray()
      };

      long[] packed = NumberColumns.pack(columns);

      for (int column = 0; column < columns.length; column++) {
        for (int row = 0; row < 41; row++) {
          assertThat(NumberColumns.get(packed, column, row)).isEqualTo(columns[column][row]);
        }
      }
    }
  }
}
