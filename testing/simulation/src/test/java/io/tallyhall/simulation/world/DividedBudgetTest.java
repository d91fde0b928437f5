package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.ShopOnThreeNodes.SHOP;
import static io.tallyhall.simulation.world.ShopOnThreeNodes.put;
import static io.tallyhall.simulation.world.ShopOnThreeNodes.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two clusters with 1,000 tokens each of one budget, as docs/regions.md describes. */
class DividedBudgetTest {
  private static final class Region extends ShopOnThreeNodes {
    Region() {
      start(1);
    }

    long limit() {
      List<Answer> answers = new ArrayList<>();
      caller.call(new Request.ReadUsage(SHOP, null), true, FORWARDER_TIMEOUT_MS, answers::add);
      assertThat(world.runUntil(() -> !answers.isEmpty(), patienceNanos)).isTrue();
      return ((Answer.Usage) answers.getFirst()).limits().getFirst().limit();
    }
  }

  private final Region giver = new Region();
  private final Region taker = new Region();

  @Test
  void whatACutFreesCanBeSpentElsewhereAndNoMore() {
    giver.expect(Decide.charge(SHOP, "a", tokens(300)), Status.ALLOWED);
    giver.expect(Decide.reserve(SHOP, "b", tokens(400), 60_000), Status.ALLOWED);
    taker.expect(Decide.charge(SHOP, "c", tokens(1_001)), Status.DENIED);

    giver.expect(put(500), Status.OK);
    taker.expect(put(2_000 - giver.limit()), Status.OK);

    giver.expect(Decide.commit(SHOP, "b", tokens(400)), Status.COMMITTED);
    taker.expect(Decide.charge(SHOP, "d", tokens(1_300)), Status.ALLOWED);
    giver.expect(Decide.charge(SHOP, "e", tokens(1)), Status.DENIED);
    taker.expect(Decide.charge(SHOP, "f", tokens(1)), Status.DENIED);
  }

  @Test
  void eachClusterKnowsOnlyItsOwnKeys() {
    giver.expect(Decide.charge(SHOP, "a", tokens(300)), Status.ALLOWED);
    taker.expect(Decide.lookup(SHOP, "a"), Status.NOT_FOUND);
  }
}
