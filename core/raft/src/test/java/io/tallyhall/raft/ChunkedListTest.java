package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkedListTest {
  @Test
  void behavesLikeAPlainListThroughDropsAtBothEnds() {
    Random random = new Random(1);
    ChunkedList<Integer> list = new ChunkedList<>();
    List<Integer> plain = new ArrayList<>();
    for (int round = 0; round < 2_000; round++) {
      for (int left = random.nextInt(150); left > 0; left--) {
        plain.add(random.nextInt());
        list.add(plain.getLast());
      }
      int count = random.nextInt(plain.size() + 1);
      if (random.nextBoolean()) {
        list.dropFirst(count);
        plain.subList(0, count).clear();
      } else {
        list.keepFirst(count);
        plain.subList(count, plain.size()).clear();
      }
      assertThat(IntStream.range(0, list.size()).mapToObj(list::get).toList()).isEqualTo(plain);
    }
  }
}
