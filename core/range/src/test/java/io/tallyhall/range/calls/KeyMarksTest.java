package io.tallyhall.range.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyMarksTest {
  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(3_000).toArray();
    keys[0] = 0;
    KeyMarks marks = new KeyMarks(random.nextLong());
    Map<Long, Boolean> expected = new HashMap<>();
    for (int step = 0; step < 400_000; step++) {
      long mark = KeyMarks.markOf(keys[random.nextInt(keys.length)]);
      assertThat(marks.isFlagged(mark)).isEqualTo(expected.getOrDefault(mark, false));
      if (random.nextInt(100) < (step < 100_000 ? 80 : 15)) {
        boolean flag = random.nextBoolean();
        assertThat(marks.add(mark, flag)).isEqualTo(expected.putIfAbsent(mark, flag) == null);
      } else {
        marks.remove(mark);
        expected.remove(mark);
      }
    }
  }

  @Test
  void shrinksAfterABurst() {
    SplittableRandom random = new SplittableRandom(2);
    KeyMarks marks = new KeyMarks(random.nextLong());
    long[] burst = random.longs(20_000).map(KeyMarks::markOf).toArray();
    for (long mark : burst) {
      marks.add(mark, false);
    }
    for (long mark : burst) {
      marks.remove(mark);
    }
    for (int i = 0; i < 40_000; i++) {
      marks.add(burst[0], false);
      marks.remove(burst[0]);
    }

    assertThat(marks.capacity()).isEqualTo(16);
  }
}
