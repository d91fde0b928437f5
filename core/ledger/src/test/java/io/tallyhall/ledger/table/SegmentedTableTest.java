package io.tallyhall.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedTableTest {
  private record Item(Position key, long due, int padding) {
    void putInto(SegmentedTable table) {
      ByteWriter value = new ByteWriter();
      key.write(value);
      table.put(key, value.varint(due).bytes(new byte[padding]), due);
    }

    static Item read(ByteReader in) {
      Item item = new Item(Position.read(in), in.varint(), in.bytes().length);
      assertThat(in.remaining()).isZero();
      return item;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void behavesLikeATreeMapThroughFreezesAndCuts(int seed) {
    Random random = new Random(seed);
    SegmentedTable table = new SegmentedTable();
    TreeMap<Position, Item> plain = new TreeMap<>();
    Map<SegmentedTable, List<Item>> setAside = new LinkedHashMap<>();
    List<Map.Entry<FrozenTable, List<Item>>> frozen = new ArrayList<>();
    for (int step = 0; step < 60_000; step++) {
      Position key = someKey(random, seed % 2 == 1);
      long mayHave = table.prefetch(new Position[] {Position.MAX, key}, step % 2, 2);
      assertThat(!plain.containsKey(key) || (mayHave & 2) != 0).isTrue();
      ByteReader found = table.get(key);
      assertThat(found == null ? null : Item.read(found)).isEqualTo(plain.get(key));
      assertThat(table.size()).isEqualTo(plain.size());
      int choice = random.nextInt(4_000);
      if (choice == 0) {
        frozen.add(Map.entry(table.freeze(), List.copyOf(plain.values())));
      } else if (choice == 1) {
        setAside.put(table.cutAt(key), List.copyOf(plain.tailMap(key).values()));
        plain.tailMap(key).clear();
      } else if (choice < 4 && !frozen.isEmpty()) {
        checkFrozen(frozen.remove(random.nextInt(frozen.size())));
      } else if (choice < 20) {
        checkDue(table, plain, Bounds.ofWorkspace(key), random.nextInt(1_000));
      } else if (choice < 24) {
        assertThat(listed(table, key)).isEqualTo(List.copyOf(plain.tailMap(key).values()));
      } else if (choice < (step / 15_000 % 2 == 0 ? 1_200 : 3_950)) {
        table.remove(key);
        plain.remove(key);
      } else {
        int most = random.nextInt(50) == 0 ? (16 << 10) - 40 : 40 * seed * seed;
        Item item = new Item(key, random.nextInt(20_000), random.nextInt(most));
        item.putInto(table);
        plain.put(key, item);
      }
    }
    frozen.forEach(SegmentedTableTest::checkFrozen);
    setAside.put(table, List.copyOf(plain.values()));
    setAside.forEach((view, items) -> assertThat(listed(view, Position.MIN)).isEqualTo(items));
  }

  @Test
  void valuesLargerThanASegmentComeAndGoBesideSmallOnes() {
    Random random = new Random(1);
    SegmentedTable table = new SegmentedTable();
    TreeMap<Position, Item> plain = new TreeMap<>();
    int[] lengths = {0, 100, 66_000, 200_000, SegmentedTable.MAX_VALUE_BYTES - 40};
    for (int step = 0; step < 300; step++) {
      Position key = new Position(random.nextInt(3), 0, random.nextInt(3));
      Item item = new Item(key, step, lengths[random.nextInt(lengths.length)]);
      item.putInto(table);
      plain.put(key, item);
      assertThat(listed(table, Position.MIN)).isEqualTo(List.copyOf(plain.values()));
      assertThat(plain.keySet()).allMatch(it -> table.get(it) != null);
    }
  }

  @Test
  void itsMemoryFollowsItsValues() {
    Random random = new Random(1);
    SegmentedTable table = new SegmentedTable();
    List<Position> keys = new ArrayList<>();
    for (int i = 0; i < 50_000; i++) {
      // One workspace has half of them, and the others have ten each.
      long workspace = i % 2 == 0 ? 0 : 1 + i / 20;
      keys.add(new Position(workspace, random.nextLong(), random.nextLong()));
      new Item(keys.getLast(), 0, 64).putInto(table);
    }
    assertThat(table.allocatedBytes()).isBetween(table.heapBytes() * 6 / 10, table.heapBytes());
    assertThat(table.heapBytesWithin(Bounds.ofWorkspace(Position.MIN)))
        .isBetween(table.heapBytes() / 3, table.heapBytes() * 2 / 3);
    assertThat(keys)
        .filteredOn(key -> key.workspace() != 0)
        .allMatch(key -> table.heapBytesWithin(Bounds.ofWorkspace(key)) == 0);

    long whole = table.heapBytes();
    SegmentedTable upper = table.cutAt(new Position(1, 0, 0));
    assertThat(table.heapBytes() + upper.heapBytes()).isBetween(whole - 1, whole + 200);
    keys.subList(100, keys.size())
        .forEach(key -> (key.workspace() == 0 ? table : upper).remove(key));
    assertThat(table.allocatedBytes() + upper.allocatedBytes()).isLessThan(100_000);
  }

  @Test
  void aLargeTableStaysInOrderAndTellsItsWorkspacesApart() {
    Random random = new Random(1);
    SegmentedTable table = new SegmentedTable();
    TreeMap<Position, Item> plain = new TreeMap<>();
    for (int i = 0; i < 100_000; i++) {
      // The first workspace comes first, and so has smaller segments than the second.
      var key = new Position(i < 20_000 ? 1 : -1, random.nextLong(), random.nextLong());
      plain.computeIfAbsent(key, _ -> new Item(key, 0, 800)).putInto(table);
    }

    assertThat(table.heapBytesWithin(Bounds.ofWorkspace(plain.firstKey())))
        .isBetween(table.heapBytes() * 19 / 100, table.heapBytes() * 21 / 100);
    assertThat(table.allocatedBytes()).isLessThan(table.heapBytes());
    checkFrozen(Map.entry(table.freeze(), List.copyOf(plain.values())));
  }

  @Test
  void rowsAreReusedOnlyOnceEveryViewOfThemHasBeenRead() {
    SegmentedTable table = new SegmentedTable();
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      items.add(new Item(new Position(0, i, i), 0, 64));
      items.getLast().putInto(table);
    }
    long allocatedBytes = table.allocatedBytes();
    for (int round = 0; round < 100; round++) {
      var older = Map.entry(table.freeze(), List.copyOf(items));
      replaceOldest(table, items);
      var newer = Map.entry(table.freeze(), List.copyOf(items));
      replaceOldest(table, items);
      checkFrozen(newer);
      replaceOldest(table, items);
      replaceOldest(table, items);
      checkFrozen(older);
    }
    assertThat(table.allocatedBytes())
        .as("a rewrite would have resized it")
        .isEqualTo(allocatedBytes);
  }

  @Test
  void aViewIsReadOnce() {
    FrozenTable view = new SegmentedTable().freeze();
    view.read(_ -> {});
    assertThatThrownBy(() -> view.read(_ -> {})).hasMessageContaining("twice");
  }

  private static void replaceOldest(SegmentedTable table, List<Item> items) {
    table.remove(items.removeFirst().key());
    long next = items.getLast().key().keyHigh() + 1;
    items.add(new Item(new Position(0, next, next), 0, 64));
    items.getLast().putInto(table);
  }

  private static void checkFrozen(Map.Entry<FrozenTable, List<Item>> frozen) {
    List<Item> items = new ArrayList<>();
    frozen.getKey().read(value -> items.add(Item.read(value)));
    assertThat(items).isEqualTo(frozen.getValue());
  }

  /** With few tags, many keys share a slot's tag and its place. */
  private static Position someKey(Random random, boolean fewTags) {
    Position key =
        new Position(random.nextInt(5) - 2, random.nextInt(600) - 300, random.nextInt(2));
    return fewTags
        ? key
        : new Position(key.workspace(), key.keyHigh(), key.hashCode() * 0x9e3779b97f4a7c15L >> 20);
  }

  private static void checkDue(
      SegmentedTable table, TreeMap<Position, Item> plain, Bounds workspace, long time) {
    assertThat(table.hasDue(workspace, time / 20))
        .isEqualTo(
            plain.values().stream()
                .anyMatch(item -> item.due() <= time / 20 && workspace.contains(item.key())));
    List<Position> due = new ArrayList<>();
    table.scanDue(time, due::add);
    assertThat(due.stream().sorted().toList())
        .isEqualTo(
            plain.values().stream().filter(item -> item.due() <= time).map(Item::key).toList());
    assertThat(plain.values()).allMatch(item -> item.due() >= table.soonest());
  }

  private static List<Item> listed(SegmentedTable table, Position first) {
    List<Item> items = new ArrayList<>();
    table.scan(first, value -> items.add(Item.read(value)));
    return items;
  }
}
