package io.tallyhall.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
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
  /** So large that the pages' own bytes stay below it. */
  private static final int ITEM_BYTES = 1 << 24;

  private record Item(Position key, long due) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void behavesLikeATreeMapThroughFreezesAndCuts(int seed) {
    Random random = new Random(seed);
    PagedMap<Item> map = new PagedMap<>(Item::key, _ -> ITEM_BYTES);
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
      map.warm(new Position[] {key}, 1, Item::due);
      assertThat(map.get(key)).isEqualTo(plain.get(key));
      assertThat(map.size()).isEqualTo(plain.size());
      assertThat(map.heapBytes() / ITEM_BYTES).isEqualTo(plain.size());
      int choice = random.nextInt(2_000);
      if (choice == 0) {
        setAside.put(map.freeze(), List.copyOf(plain.values()));
      } else if (choice == 1) {
        setAside.put(map.cutAt(key), List.copyOf(plain.tailMap(key).values()));
        plain.tailMap(key).clear();
      } else if (choice < 20) {
        long time = random.nextInt(1_000);
        Bounds workspace = Bounds.ofWorkspace(key);
        assertThat(map.hasDue(workspace, time / 20))
            .isEqualTo(
                plain.values().stream()
                    .anyMatch(item -> item.due() <= time / 20 && workspace.contains(item.key())));
        List<Item> due = new ArrayList<>();
        map.scanDue(time, due::add);
        assertThat(due)
            .isEqualTo(plain.values().stream().filter(item -> item.due() <= time).toList());
      } else if (choice < (step / 10_000 % 2 == 0 ? 600 : 1_950)) {
        map.remove(key);
        plain.remove(key);
      } else {
        Item item = new Item(key, random.nextInt(20_000));
        map.put(key, item, item.due());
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
