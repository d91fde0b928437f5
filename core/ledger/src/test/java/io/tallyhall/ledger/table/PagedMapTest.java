package io.tallyhall.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void behavesLikeATreeMapThroughFreezesAndCuts(int seed) {
    Random random = new Random(seed);
    PagedMap<Long> map = new PagedMap<>();
    TreeMap<Position, Long> plain = new TreeMap<>();
    Map<PagedMap<Long>, List<Long>> setAside = new LinkedHashMap<>();
    for (int step = 0; step < 40_000; step++) {
      Position key =
          new Position(random.nextInt(5) - 2, random.nextInt(400) - 200, random.nextInt(2));
      map.warm(new Position[] {key}, 1, Long::longValue);
      assertThat(map.get(key)).isEqualTo(plain.get(key));
      assertThat(map.size()).isEqualTo(plain.size());
      int choice = random.nextInt(2_000);
      if (choice == 0) {
        setAside.put(map.freeze(), List.copyOf(plain.values()));
      } else if (choice == 1) {
        setAside.put(map.cutAt(key), List.copyOf(plain.tailMap(key).values()));
        plain.tailMap(key).clear();
      } else if (choice < 20) {
        long time = random.nextInt(1_000);
        List<Long> due = new ArrayList<>();
        map.scanDue(time, due::add);
        assertThat(due).isEqualTo(plain.values().stream().filter(value -> value <= time).toList());
      } else if (choice < (step / 10_000 % 2 == 0 ? 600 : 1_950)) {
        map.remove(key);
        plain.remove(key);
      } else {
        long value = random.nextInt(20_000);
        map.put(key, value, value);
        plain.put(key, value);
      }
    }
    setAside.put(map, List.copyOf(plain.values()));
    setAside.forEach(
        (view, expected) -> {
          List<Long> values = new ArrayList<>();
          view.scan(Position.MIN, values::add);
          assertThat(values).isEqualTo(expected);
        });
  }
}
