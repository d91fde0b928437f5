package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever passes the gate without a confirmed time must not be decided by the old one. */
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
  void aLateCommitThatHasJustPassedWhenTheGateClosesIsNotJudgedByTheLastEntrysTime() {
    Rig rig = Rig.withLimit(100, 1);
    Rig.Range range = rig.ranges.getFirst();
    rig.ask(Request.Decide.reserve(SHOP, "key", tokens(5), 1_000));
    rig.skipTo(rig.millis() + 8_000);
    List<Answer> answers = new ArrayList<>();

    rig.start(Request.Decide.commit(SHOP, "key", tokens(5)), answers);
    range.confirmedUntilMs = 0;
    range.roundTripMs = 100;
    rig.pass(50);
    range.confirmedUntilMs = rig.millis();

    assertThat(rig.await(answers).status()).isEqualTo(Status.EXPIRED);
    assertThat(rig.balance(0).used()).isZero();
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
