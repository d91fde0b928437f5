package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A split workspace with a limit for each subject, on nodes with room for few calls at once. */
class BusySubjectsTest extends ShopOnThreeNodes {
  private static final int CALLS = 1_500;
  private static final long DEADLINE_MS = 500;
  private static final long GAP_NANOS = MILLI / 2;

  private int allowed;

  @Test
  void theLoadIsCarriedIfTheKeysNameTheirSubjects() {
    assertThat(undecidedWith(SubjectKey::of)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "each such key is written in two ranges",
      withExceptions = AssertionError.class)
  void andIfTheyDoNot() {
    assertThat(undecidedWith((_, id) -> id)).isZero();
  }

  private int undecidedWith(BiFunction<Party, String, String> keys) {
    room = 8;
    start(4);
    expect(put(1_000_000_000), Status.OK);
    LimitSpec each = LimitSpec.of("tokens", PeriodKind.MONTH).withPer(Per.SUBJECT);
    expect(new Request.PutLimit(SHOP, "each", each, 10, null, 0), Status.OK);
    for (int i = 0; i < CALLS; i++) {
      Party user = Party.of("user" + i);
      caller.call(
          Request.Decide.charge(SHOP, keys.apply(user, "key" + i), tokens(1)).by(user),
          true,
          DEADLINE_MS,
          answer -> allowed += answer instanceof Answer.Allowed ? 1 : 0);
      world.runFor(GAP_NANOS);
    }
    world.runFor(DEADLINE_MS * MILLI + SECOND);
    return CALLS - allowed;
  }
}
