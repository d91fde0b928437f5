package io.tallyhall.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.node.Node;
import io.tallyhall.node.StateStats;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class UnequalHeapsTest {
  private static final long BUDGET = 4 << 20;

  @Test
  void everyLeaderKeepsToTheBudgetOfTheSmallestFollower() throws IOException {
    try (RehearsalCluster stage = new RehearsalCluster(new SplittableRandom(1))) {
      Node small = stage.node("d");
      small.limitState(BUDGET);
      await(stage, stage::isReady);
      List<Answer> answers = new ArrayList<>();
      for (int n = 0; n < 3_000; n++) {
        LimitSpec spec = LimitSpec.of("tokens", PeriodKind.DAY);
        stage
            .client()
            .send(
                new Request.PutLimit("w" + n, "tokens", spec, 10, null, n + 1), 300, answers::add);
        stage.step(2);
      }
      await(stage, () -> answers.size() == 3_000);

      StateStats state = small.stats().state();
      assertThat(state.usedBytes()).isBetween(BUDGET * 3 / 4, BUDGET);
      assertThat(state.items().get("workspace")).isGreaterThan(500);
      assertThat(answers).anyMatch(answer -> answer.status() == Status.BUSY);
      assertThat(stage.node("a").stats().state().refusals().get("workspace")).isPositive();

      answers.clear();
      for (int n = 0; n < 50; n++) {
        Amounts one = Amounts.of("tokens", 1);
        stage.client().send(Request.Decide.reserve("w" + n, "k", one, 60_000), 2_000, answers::add);
      }
      await(stage, () -> answers.size() == 50);
      assertThat(answers).allMatch(answer -> answer.status() == Status.ALLOWED);
    }
  }

  private static void await(RehearsalCluster stage, BooleanSupplier condition) {
    for (int steps = 0; !condition.getAsBoolean(); steps++) {
      assertThat(steps).isLessThan(10_000);
      stage.step(2);
    }
  }
}
