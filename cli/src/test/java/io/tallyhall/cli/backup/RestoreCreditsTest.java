package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Credit through a backup and the logs since. */
class RestoreCreditsTest extends LoggedCluster {
  private static final String NAME = put(PeriodKind.MINUTE, 0).name();
  private static final Request LIST = new Request.ListGrants("acme", NAME);

  RestoreCreditsTest() throws IOException {}

  @ParameterizedTest
  @MethodSource("seeds")
  void rolloverComesOutTheSameAfterARandomHistory(int seed) throws IOException {
    Random random = new Random(seed);
    var minutely = new LimitSpec(NAME, PeriodKind.MINUTE, "UTC", rig.nowMs() - 5_000);
    change(new Request.PutLimit("acme", NAME, minutely.withRollover(450), 100, null, 0));
    int backUpAt = random.nextInt(6);
    for (int step = 0; step < 12; step++) {
      if (step == backUpAt) {
        rig.backUp(false);
      }
      switch (random.nextInt(10)) {
        case 0 ->
            changeCalmly(
                new Request.PutLimit(
                    "acme",
                    NAME,
                    minutely.withRollover(random.nextInt(3) * 200L),
                    100 + 10L * step,
                    null,
                    0));
        case 1 -> changeCalmly(new Request.Grant("acme", NAME, "g" + step, 70, Answer.NEVER));
        case 2 -> {
          changeCalmly(DELETE);
          source.pause(60_000L * random.nextInt(2));
          changeCalmly(
              new Request.PutLimit(
                  "acme", NAME, minutely.withRollover(900), 100 + 10L * step, null, 0));
        }
        case 3, 4 -> source.pause(60_000L * (1 + random.nextInt(2)));
        default -> spend(Op.CHARGE, random.nextInt(160));
      }
    }

    MemoryAccess copy = restoreNamed(billing(work).withChanges(changes));
    assertThat(copy.ask(LIST)).isEqualTo(source.ask(LIST));
    instants.add(rig.nowMs());
    instants.forEach(atMs -> assertThat(bills(copy, atMs)).isEqualTo(bills(source, atMs)));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @Test
  void creditIsGrantedMovedExpiredAndTakenBackAgain() throws IOException {
    change(
        new Request.PutLimit(
            "acme",
            NAME,
            new LimitSpec(NAME, PeriodKind.MINUTE, "UTC", rig.nowMs()),
            100,
            null,
            0));
    change(new Request.Grant("acme", NAME, "kept", 1_000, Answer.NEVER));
    change(new Request.Grant("acme", NAME, "charged back", 400, rig.nowMs() + 3_600_000));
    spend(Op.CHARGE, 130);
    rig.backUp(false);
    assertThat(restore(Restore.Options.ONLY_THE_BACKUP).ask(LIST)).isEqualTo(source.ask(LIST));

    changeCalmly(new Request.Grant("acme", NAME, "brief", 200, rig.nowMs() + 70_000));
    source.pause(60_000);
    spend(Op.CHARGE, 150);
    source.pause(15_000);
    spend(Op.CHARGE, 60);
    source.pause(1_500);
    var takeBack = new Request.TakeBack("acme", NAME, "charged back");
    assertThat(source.ask(takeBack)).isEqualTo(new Answer.TakenBack(310, false));
    List<LoggedChange> log = new ArrayList<>(changes);
    log.add(new TakeBackLine("take back", takeBack, rig.nowMs(), rig.nowMs()));
    source.pause(1_500);
    spend(Op.CHARGE, 5);

    MemoryAccess copy = restoreNamed(billing(work).withChanges(log));
    instants.forEach(atMs -> assertThat(bills(copy, atMs)).isEqualTo(bills(source, atMs)));
    assertThat(copy.ask(LIST)).isEqualTo(source.ask(LIST));
    assertThat(copy.ask(takeBack)).isEqualTo(new Answer.TakenBack(310, true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "take back, refund",
        "refund, take back",
        "expire, refund",
        "refund, expire",
        "grant, refund",
        "refund, grant",
        "take back, back up, refund",
        "refund, back up, take back"
      })
  void aRefundKeepsItsPlaceAmongTheChangesOfCredit(String steps) throws IOException {
    spend500OfCredit();
    List<LoggedChange> log = new ArrayList<>();
    for (String step : steps.split(", ", -1)) {
      switch (step) {
        case "refund" -> refund(530);
        case "take back" -> log.add(takeBack());
        case "expire" -> source.pause(25_000);
        case "grant" -> change(new Request.Grant("acme", NAME, "soon", 70, rig.nowMs() + 9_000));
        default -> rig.backUp(false);
      }
      source.pause(1_500);
    }
    spend(Op.CHARGE, 200);
    log.addAll(0, changes);
    assertThat(restoreNamed(billing(work).withChanges(log)).ask(LIST)).isEqualTo(source.ask(LIST));
    source.pause(60_000);
    spend(Op.CHARGE, 1);

    MemoryAccess copy = restoreNamed(billing(work).withChanges(log));
    instants.forEach(atMs -> assertThat(bills(copy, atMs)).isEqualTo(bills(source, atMs)));
    assertThat(copy.ask(LIST)).isEqualTo(source.ask(LIST));
  }

  @Test
  void aRefundThatRacedATakeBackLeavesThePeriodUndetermined() throws IOException {
    spend500OfCredit();
    List<LoggedChange> log = new ArrayList<>(changes);
    log.add(takeBack());
    refund(600);

    assertUndetermined(
        billing(work).withChanges(log), "how much had been used and held at take back");
  }

  @Test
  void creditThatAHoldKeptUntilItsTakeBackLeavesTheNextPeriodUndetermined() throws IOException {
    var minutely = new LimitSpec(NAME, PeriodKind.MINUTE, "UTC", rig.nowMs() - 1_000);
    change(new Request.PutLimit("acme", NAME, minutely, 100, null, 0));
    changeCalmly(new Request.Grant("acme", NAME, "bought", 500, Answer.NEVER));
    long heldAtMs = rig.nowMs();
    source.ask(Request.Decide.reserve("acme", "job", tokens(600), 600_000));
    rig.backUp(false);
    source.pause(60_000);
    spend(Op.RECORD, 400);
    WorkLine it = work.removeLast();
    work.add(
        new WorkLine(
            it.place(),
            "acme",
            it.key(),
            it.amounts(),
            it.timeMs(),
            it.op(),
            true,
            tokens(300),
            false,
            it.party(),
            it.labels()));
    source.pause(2_000);
    List<LoggedChange> log = new ArrayList<>(changes);
    log.add(takeBack());
    source.pause(2_000);
    source.ask(Request.Decide.release("acme", "job"));
    work.add(new WorkLine("release", "acme", "job", tokens(600), heldAtMs, Op.RELEASE));

    assertThat(bills(source, rig.nowMs())).containsExactly(List.of(100L, 100L, 300L));

    assertUndetermined(
        billing(work).withChanges(log), "how much had been used and held at take back");
  }

  @Test
  void aHoldThatMayHaveEndedAfterItsCreditExpiredIsNamedThoughNoLineIsSoLate() throws IOException {
    change(put(PeriodKind.YEAR, 100));
    change(new Request.Grant("acme", NAME, "brief", 500, rig.nowMs() + 30_000));
    rig.backUp(false);
    source.pause(2_000);
    work.add(new WorkLine("job", "acme", "job", tokens(400), rig.nowMs(), Op.COMMIT));
    source.ask(Request.Decide.reserve("acme", "job", tokens(100), 600_000));
    source.pause(40_000);
    source.ask(Request.Decide.commit("acme", "job", tokens(400)));

    assertThat(bills(source, rig.nowMs())).containsExactly(List.of(100L, 100L, 300L));
    assertUndetermined(billing(work).runAt(rig.nowMs()), "when credit came, expired or moved on");
  }

  private void spend500OfCredit() throws IOException {
    var minutely = new LimitSpec(NAME, PeriodKind.MINUTE, "UTC", rig.nowMs() - 1_000);
    change(new Request.PutLimit("acme", NAME, minutely.withRollover(450), 100, null, 0));
    change(new Request.Grant("acme", NAME, "bought", 2_000, rig.nowMs() + 25_000));
    rig.backUp(false);
    spend(Op.CHARGE, 600);
    source.pause(1_500);
  }

  private void refund(long amount) {
    String key = work.getLast().key();
    var answer = (Answer.Refunded) source.ask(Request.Decide.refund("acme", key, tokens(amount)));
    work.add(new WorkLine("refund", "acme", key, tokens(amount), answer.decidedAtMs(), Op.REFUND));
  }

  private TakeBackLine takeBack() {
    var takeBack = new Request.TakeBack("acme", NAME, "bought");
    long sentAtMs = rig.nowMs();
    assertThat(source.ask(takeBack)).isInstanceOf(Answer.TakenBack.class);
    return new TakeBackLine("take back", takeBack, sentAtMs, rig.nowMs());
  }
}
