package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChunkMergeTest {
  private static final int KEYS = 60;
  private static final int TIMES = 10;

  /** So few keys make chunks that overlap, touch, stand alone, or are cut by a span. */
  @Test
  void itGivesTheNewestWantedRecordOfEachKeyInOrder() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      Bounds bounds = new Bounds(key(random.nextInt(10)), key(KEYS - random.nextInt(10)));
      ChunkMerge merge = new ChunkMerge(bounds);
      Map<Position, Long> expected = new TreeMap<>();
      for (int left = random.nextInt(8); left >= 0; left--) {
        byte[] chunk = randomChunk(random);
        var span = new RecordSpan(Bounds.ALL, random.nextInt(2), TIMES - random.nextInt(3));
        merge.add(chunk, List.of(span), () -> chunk);
        ExportedRecords.forEach(
            chunk,
            (key, record) -> {
              if (bounds.contains(key) && span.holds(key, record.endedAtMs())) {
                expected.merge(key, record.endedAtMs(), Math::max);
              }
            });
      }

      List<Map.Entry<Position, Long>> merged = new ArrayList<>();
      for (List<byte[]> page; !(page = merge.next(random.nextInt(1, 500))).isEmpty(); ) {
        for (byte[] chunk : page) {
          ExportedRecords.forEach(
              chunk, (key, record) -> merged.add(Map.entry(key, record.endedAtMs())));
        }
      }
      assertThat(merged).isEqualTo(List.copyOf(expected.entrySet()));
    }
  }

  private static byte[] randomChunk(SplittableRandom random) {
    List<byte[]> made = new ArrayList<>();
    SortedChunks chunks = new SortedChunks(made::add);
    chunks.beginRun(0, 1);
    int key = random.nextInt(KEYS);
    for (int left = random.nextInt(5); left >= 0; left--, key += random.nextInt(1, 4)) {
      long timeMs = random.nextInt(TIMES);
      do {
        chunks.add(key(key), timeMs, new byte[] {1});
      } while (random.nextInt(10) == 0);
    }
    chunks.flush();
    return made.getFirst();
  }

  private static Position key(int number) {
    return new Position(1, number, 0);
  }
}
