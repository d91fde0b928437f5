package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A resend passes the gate because it has a record, so it must never be decided anew. */
class TimeGateTest {
  @Test
  void aCallThatHasARecordButNeedsTheTimeIsNotLateForHavingWaited() {
    Rig rig = Rig.withLimit(100, 1);
    rig.ask(Request.Decide.reserve(SHOP, "key", tokens(5), 1_000));
    rig.pass(2_000);
    rig.ranges.getFirst().confirmedUntilMs = rig.millis();
    rig.ranges.getFirst().roundTripMs = 3_000;
    rig.deadlineNanos = rig.nanos() + Duration.ofSeconds(2).toNanos();

    List<Answer> answers = rig.send(Request.Decide.report(SHOP, "key", tokens(3), 1_000));
    rig.pass(2_900);
    assertThat(answers).isEmpty();
    rig.pass(200);

    assertThat(answers).singleElement().isNotInstanceOf(Answer.Retry.class);
    assertThat(rig.balance(0).used()).isEqualTo(3);
  }

  @Test
  void aRecordThatExpiresAsItIsReadIsStillReplayed() {
    Rig rig = Rig.withLimit(100, 1);
    var first = (Answer.Allowed) rig.charge("key", 1);
    rig.ranges.getFirst().confirmedUntilMs = rig.millis();
    rig.skipTo(rig.millis() + Duration.ofDays(2).toMillis());
    rig.slowDisk = true;
    List<Answer> answers = rig.send(Request.Decide.charge(SHOP, "key", tokens(1)));

    rig.forget("key");
    rig.slowDisk = false;
    rig.diskReads.forEach(Runnable::run);

    assertThat(((Answer.Allowed) rig.await(answers)).decidedAtMs()).isEqualTo(first.decidedAtMs());
    assertThat(rig.balance(0).used()).isEqualTo(1);
  }
}
