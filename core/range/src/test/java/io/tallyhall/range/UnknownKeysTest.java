package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.Command.Restore;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that has no record, and was first sent before the range may have lost some. */
class UnknownKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aVouchRefusesNewWorkAndBillsFinishedWorkOnce(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    long sentMs = rig.millis();
    List<Decide> records =
        List.of(
            Decide.record(SHOP, rig.keyIn(ways - 1), tokens(80)),
            Decide.record(SHOP, rig.keyIn(0), tokens(40)).by(Party.of("ann")));
    rig.pass(1_000);
    rig.ranges.forEach(UnknownKeysTest::markLoss);

    for (int copy = 0; copy < 2; copy++) {
      for (Decide record : records) {
        assertThat(PlansTest.decided(rig, record.firstSentAt(sentMs)).status())
            .isEqualTo(Status.COMMITTED);
      }
    }

    assertThat(rig.usage().used() + rig.usage().overage()).isEqualTo(120);
    assertTooOld(rig, Decide.charge(SHOP, "new", tokens(0)).firstSentAt(sentMs), "a vouch");
    rig.assertSound();
  }

  @Test
  void aRecordThatAHoldersOldDiskLostCountsOnceWhenItIsSentAgain() {
    Rig rig = Rig.withLimit(1_000_000, 2);
    rig.charge(rig.keyIn(1), 1);
    Rig.Range holder = rig.ranges.getLast();
    List<byte[]> oldDisk = Rig.imageOf(holder.machine);
    Decide record = Decide.record(SHOP, rig.keyIn(1), tokens(40)).firstSentAt(rig.millis());
    rig.ask(record);
    rig.pass(1_000);
    holder.restore(oldDisk);
    rig.forget(record.key());
    markLoss(holder);

    assertThat(PlansTest.decided(rig, record).status()).isEqualTo(Status.COMMITTED);
    assertThat(rig.usage().used() + rig.usage().overage()).isEqualTo(41);
  }

  @Test
  void tooOldNamesItsCause() {
    Rig rig = new Rig();
    Rig.Range only = rig.ranges.getFirst();
    long nowMs = rig.millis();
    for (Restore.Step step : List.of(Restore.Step.BEGIN, Restore.Step.FINISH)) {
      var command = new Restore(Bounds.ALL, 1, nowMs, step, List.of());
      ((RangeMachine) only.machine).ledger().apply(command);
    }
    rig.put("tokens", 100);
    Decide record = Decide.record(SHOP, "k", tokens(1));

    assertTooOld(rig, record.firstSentAt(nowMs - 1), "before a restore");
    assertTooOld(rig, record.firstSentAt(nowMs - Rules.MAX_TTL_MS - 1), "keys are remembered");
  }

  private static void markLoss(Rig.Range range) {
    range.machine.markLoss(OptionalLong.of(0));
    range.follower.markLoss(OptionalLong.of(0));
  }

  private static void assertTooOld(Rig rig, Decide call, String cause) {
    var refused = (Answer.Refused) rig.ask(call);
    assertThat(refused.status()).isEqualTo(Status.TOO_OLD);
    assertThat(refused.message()).contains(cause);
  }
}
