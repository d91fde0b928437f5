package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Memory;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RibbonFilterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 61, 62, 64, 130, 4_095, 4_096, 50_000})
  void everyKeyPassesHoweverOftenTheFilterIsFolded(int keys) {
    long[] hashes = random.longs(keys).toArray();
    hashes[0] = hashes[keys - 1];
    KeyFilter filter = build(hashes);
    for (int folds = 0; folds <= 5; folds++) {
      var folded = new RibbonFilter(Memory.PLAIN, keys, filter.bytes(), folds);
      folded.foldIn(0, filter.words);
      RibbonFilter.touch(
          LongStream.of(hashes)
              .mapToObj(_ -> new RibbonFilter[] {folded})
              .toArray(RibbonFilter[][]::new),
          hashes);
      assertThat(LongStream.of(hashes).allMatch(folded::mayHold)).isTrue();
    }
  }

  @Test
  void oneStrangerIn2048PassesForUnder12BitsAKey() {
    KeyFilter filter = build(random.longs(200_000).toArray());

    assertThat(filter.bytes() * 8).isLessThan(200_000 * 12);
    assertThat(random.longs(2_048_000).filter(filter::mayHold).count()).isBetween(880L, 1_120L);
  }

  private static KeyFilter build(long[] hashes) {
    var builder = new RibbonBuilder(Memory.PLAIN);
    builder.addAll(hashes, hashes.length);
    return builder.build();
  }
}
