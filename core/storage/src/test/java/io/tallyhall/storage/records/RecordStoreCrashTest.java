package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random work in a random order, with a crash at a random disk call, against a plain map. */
class RecordStoreCrashTest {
  private final TreeMap<Position, String> present = new TreeMap<>();
  private final TreeMap<Position, String> flushed = new TreeMap<>();
  private final List<Position> keys = new ArrayList<>();

  @ParameterizedTest
  @MethodSource("seeds")
  void flushedRecordsSurviveEveryCrash(int seed) throws IOException {
    TestStore node = new TestStore(seed);
    for (int life = 0; life < 6; life++) {
      node.machine.disk().crashAfter(node.random.nextInt(400));
      assertThatThrownBy(() -> workUntilCrash(node)).isInstanceOf(MemoryDisk.Crash.class);
      if (node.random.nextBoolean()) {
        node.machine.kill();
        node.open();
      }
      node.restart();
      assertThat(node.store.isDamaged(Bounds.ALL)).isFalse();
      node.assertHolds(flushed);
      present.forEach((key, record) -> assertThat(node.find(key)).isIn(record, TestStore.ABSENT));
      present.keySet().retainAll(flushed.keySet());
      keys.retainAll(flushed.keySet());
    }
    node.flush();
    assertThat(node.machine.disk().openFiles()).isEqualTo(node.store.stats().files());
    assertThat(RecordFile.NAMES.list(node.machine.disk())).hasSize(node.store.stats().files());
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  private void workUntilCrash(TestStore node) {
    while (true) {
      int choice = node.random.nextInt(200);
      if (choice < 140) {
        Position key = node.anyPosition();
        keys.add(key);
        present.put(key, node.put(key, node.now() - node.random.nextLong(2 * Row.WINDOW_MS)));
      } else if (choice < 150 && !keys.isEmpty()) {
        Position key = keys.get(node.random.nextInt(keys.size()));
        node.find(key, answer -> assertThat(answer).isEqualTo(present.get(key)));
      } else if (choice == 150) {
        Map<Position, String> covered = new TreeMap<>(present);
        node.store.flush(() -> flushed.putAll(covered));
      } else if (choice == 151) {
        node.machine.advanceMillis(30_000);
      } else {
        node.machine.workers().runOne(Workers.Lane.values()[node.random.nextInt(4)]);
      }
    }
  }
}
