package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideHoldsTest {
  @Test
  void aPageOfHoldsOnManyMetersEndsEarlyAndSkipsNone() {
    Rig rig = new Rig();
    IntStream.range(10, 74).forEach(i -> rig.put("m" + i, 1_000));
    Amounts all = Amounts.of(64, i -> "m" + (10 + i), _ -> 1);
    List<String> keys = IntStream.range(0, 400).mapToObj(i -> "k" + i).toList();
    keys.forEach(key -> rig.ask(Request.Decide.reserve(SHOP, key, all, 60_000)));

    List<String> listed = new ArrayList<>();
    for (Position from = Position.home(SHOP); from != null; ) {
      var page = (Answer.Holds) rig.ask(new Request.ListHolds(SHOP, from, 1_000, true));
      assertThat(page.holds().size()).isBetween(1, 200);
      page.holds().forEach(hold -> listed.add(hold.key()));
      from = page.next();
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(keys);
  }
}
