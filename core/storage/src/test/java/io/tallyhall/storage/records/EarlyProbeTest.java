package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.KeyRecords;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The files change between a probe of their filters and the look-up that relies on it. */
class EarlyProbeTest {
  private final TestStore test = new TestStore(1);

  EarlyProbeTest() throws IOException {}

  @Test
  void aProbeRulesOutNewKeysAndNoFiledOne() {
    TreeMap<Position, String> filed = test.putMany(500);
    test.flush();
    Position[] positions = new Position[2 * filed.size()];
    int count = 0;
    for (Position position : filed.keySet()) {
      positions[count++] = position;
      positions[count++] = test.anyPosition();
    }
    long[] results = new long[count];
    test.store.probeFiles(positions, count, results);

    int ruledOut = 0;
    for (int i = 0; i < count; i += 2) {
      assertThat(results[i]).isEqualTo(KeyRecords.NOTHING_RULED_OUT);
      ruledOut += results[i + 1] == KeyRecords.NOTHING_RULED_OUT ? 0 : 1;
    }
    assertThat(ruledOut).isGreaterThan(480);
  }

  @Test
  void aRecordThatIsFiledAndMergedAfterTheProbeIsFound() {
    test.putMany(100);
    test.flush();
    Position position = test.anyPosition();
    String record = test.put(position, test.now());
    long ruledOut = probe(position);

    test.flush();
    assertThat(test.find(position, ruledOut)).isEqualTo(record);
    test.putMany(3_000);
    test.flush();
    assertThat(test.store.stats().files()).as("after merges").isLessThan(40);
    assertThat(test.find(position, ruledOut)).isEqualTo(record);
  }

  @Test
  void aRecordThatIsImportedAfterTheProbeIsFound() throws IOException {
    TestStore source = new TestStore(2);
    Map.Entry<Position, String> record = source.putMany(50).firstEntry();
    long ruledOut = probe(record.getKey());

    test.importAll(Bounds.ALL, source.export(Bounds.ALL));
    assertThat(test.find(record.getKey(), ruledOut)).isEqualTo(record.getValue());
  }

  @Test
  void filtersThatWereFreedRuleNothingOut() throws IOException {
    FileBatch batch = new FileBatch(test.machine.environment(), 96);
    batch.begin(1, 0, 100_000).add(new Row());
    KeyFilter filter = batch.finish().getFirst().filter;
    LiveFiles filters = LiveFiles.NONE.replacing(Set.of(), batch.finish(), 7);
    Position[] positions = {test.anyPosition()};
    long[] results = new long[1];
    filters.probe(positions, 1, results);
    assertThat(results).containsExactly(7);

    filter.free();
    filters.probe(positions, 1, results);
    assertThat(results).containsExactly(KeyRecords.NOTHING_RULED_OUT);
  }

  private long probe(Position position) {
    long[] result = new long[1];
    test.store.probeFiles(new Position[] {position}, 1, result);
    assertThat(result[0]).isNotEqualTo(KeyRecords.NOTHING_RULED_OUT);
    return result[0];
  }
}
