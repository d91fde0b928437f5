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
  private record Item(Position key, int step) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void behavesLikeATreeMapThroughFreezesAndCuts(int seed) {
    Random random = new Random(seed);
    PagedMap<Item> map = new PagedMap<>(Item::key);
    TreeMap<Position, Item> plain = new TreeMap<>();
    Map<PagedMap<Item>, List<Item>> setAside = new LinkedHashMap<>();
    for (int step = 0; step < 40_000; step++) {
      Position key =
          new Position(random.nextInt(5) - 2, random.nextInt(400) - 200, random.nextInt(2));
      // Odd seeds give a page a few tags, which all its keys share, and even ones many.
      key =
          seed % 2 == 1
              ? key
              : new Position(key.workspace(), key.keyHigh(), key.hashCode() * 0x9e3779b97f4a7c15L);
      assertThat(map.get(key)).isEqualTo(plain.get(key));
      assertThat(map.size()).isEqualTo(plain.size());
      int choice = random.nextInt(2_000);
      if (choice == 0) {
        setAside.put(map.freeze(), List.copyOf(plain.values()));
      } else if (choice == 1) {
        setAside.put(map.cutAt(key), List.copyOf(plain.tailMap(key).values()));
        plain.tailMap(key).clear();
      } else {
        Item item = new Item(key, step);
        map.put(item);
        plain.put(key, item);
      }
    }
    setAside.put(map, List.copyOf(plain.values()));
    setAside.forEach(
        (view, expected) -> {
          List<Item> values = new ArrayList<>();
          view.scan(Position.MIN, values::add);
          assertThat(values).isEqualTo(expected);
        });
  }
}
