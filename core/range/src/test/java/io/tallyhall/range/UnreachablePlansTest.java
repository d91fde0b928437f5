package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.FREE;
import static io.tallyhall.range.PlansTest.monthly;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

/** Why a sign-up must wait for the range that has the plans. */
class UnreachablePlansTest {
  @Test
  void aDefaultThatWasReadEarlierAdmitsNoWorkBeyondALaterOne() {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(FREE, true, 0));
    assertThat(rig.ask(Request.Decide.check(SHOP, tokens(50))).status()).isEqualTo(Status.ALLOWED);
    rig.ask(PlanChange.put(Plan.of("small", monthly("tokens", 10)), true, 0));
    rig.delivers = _ -> false;

    assertThat(rig.charge("k", 50).status()).isEqualTo(Status.BUSY);

    rig.delivers = _ -> true;
    rig.pass(300);
    assertThat(rig.charge("k", 50).status()).isEqualTo(Status.DENIED);
  }
}
