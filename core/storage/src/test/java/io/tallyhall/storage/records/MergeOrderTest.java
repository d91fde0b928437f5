package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import java.io.IOException;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeOrderTest {
  /** Few distinct values in each part of a key, so that ties and repeats are the common case. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 40, 3_000})
  void repeatedAndNearlyEqualKeysAllSurviveMerging(int distinct) throws IOException {
    TestStore node = new TestStore(distinct);
    TreeMap<Position, String> records = new TreeMap<>();
    for (int i = 0; i < 6_000; i++) {
      long high =
          Long.rotateLeft(node.random.nextInt(distinct) - 1, node.random.nextBoolean() ? 0 : 52);
      Position key =
          new Position(node.random.nextInt(3) - 1, high, node.random.nextInt(distinct) - 1);
      records.put(key, node.put(key, node.now() + i));
      if (node.random.nextInt(300) == 0) {
        node.machine.workers().runAll();
      }
    }
    node.flush();
    node.machine.advanceMillis(2 * Row.WINDOW_MS);
    node.restart();
    node.assertHolds(records);
  }
}
