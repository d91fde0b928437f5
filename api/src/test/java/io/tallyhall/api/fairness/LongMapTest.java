package io.tallyhall.api.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongMapTest {
  @Test
  void agreesWithAHashMap() {
    Random random = new Random(1);
    long[] keys = random.longs(300).toArray();
    keys[0] = 0;
    String[] values = {"a", "b"};
    LongMap<String> map = new LongMap<>();
    Map<Long, String> oracle = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      long key = keys[random.nextInt(keys.length)];
      String value = values[random.nextInt(values.length)];
      assertThat(map.get(key)).isEqualTo(oracle.get(key));
      if (random.nextInt(3) == 0) {
        assertThat(map.put(key, value)).isEqualTo(oracle.put(key, value));
      } else {
        map.remove(key, value);
        oracle.remove(key, value);
      }
    }
  }
}
