package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.FREE;
import static io.tallyhall.range.PlansTest.monthly;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sign-up that cannot read the plans goes by its range's copy of the default. */
class UnreachablePlansTest {
  private static final Plan SMALL = Plan.of("small", monthly("tokens", 10));

  private final Rig rig = new Rig();

  @Test
  void aDefaultThatWasReadEarlierAdmitsNoWorkBeyondALaterOne() {
    rig.ask(PlanChange.put(FREE, true, 0));
    assertThat(rig.ask(Request.Decide.check(SHOP, tokens(50))).status()).isEqualTo(Status.ALLOWED);
    rig.ask(PlanChange.put(SMALL, true, 0));

    rig.delivers = _ -> false;

    assertThat(rig.charge("k", 50).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge("fits", 10).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aDefaultThatIsGoneIsNotGiven() {
    rig.ask(PlanChange.put(FREE, true, 0));
    rig.ask(PlanChange.put(FREE, false, 0));

    rig.delivers = _ -> false;

    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.NO_LIMIT);
  }

  @Test
  void aChangeIsNotAcknowledgedUntilEveryRangeHasIt() {
    rig.ask(PlanChange.put(FREE, true, 0));
    rig.delivers = _ -> false;

    List<Answer> answers = rig.send(PlanChange.put(SMALL, true, 0));
    rig.pass(5_000);
    assertThat(answers).extracting(Answer::status).containsExactly(Status.UNKNOWN);

    rig.delivers = _ -> true;
    rig.pass(300);
    rig.delivers = _ -> false;
    assertThat(rig.charge("k", 50).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void aRepeatedDeletionFindsThePlanGoneOnlyOnceNoRangeGivesIt() {
    rig.ask(PlanChange.put(FREE, true, 0));
    rig.delivers = _ -> false;
    rig.send(PlanChange.delete(FREE.name(), 0));
    rig.pass(5_000);

    List<Answer> answers = rig.send(PlanChange.delete(FREE.name(), 0));
    rig.pass(5_000);
    assertThat(answers).extracting(Answer::status).containsExactly(Status.UNKNOWN);

    rig.delivers = _ -> true;
    rig.pass(300);
    assertThat(rig.ask(PlanChange.delete(FREE.name(), 0)).status()).isEqualTo(Status.NOT_FOUND);
  }
}
