package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefundsTest {
  private static final LimitSpec DAILY = LimitSpec.of("tokens", PeriodKind.DAY);

  private Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aKeyIsRefundedOnceAndItsRoomCanBeSpentAtOnceEverywhere(int ways) {
    start(100, ways);
    String key = rig.keyIn(ways - 1);
    rig.charge(key, 100);
    assertThat(rig.charge(rig.keyIn(ways / 2), 1).status()).isEqualTo(Status.DENIED);

    assertThat(refund(key, tokens(101)).status()).isEqualTo(Status.INVALID);
    assertThat(refund(key, Amounts.of("other", 1)).status()).isEqualTo(Status.INVALID);
    var made = (Answer.Refunded) refund(key, tokens(40));

    assertThat(rig.charge(rig.keyIn(ways / 2), 40).status()).isEqualTo(Status.ALLOWED);
    assertThat(refund(key, tokens(40)))
        .isEqualTo(
            new Answer.Refunded(tokens(40), made.decidedAtMs(), true, Map.of("tokens", 40L)));
    assertThat(List.of(refund(key, tokens(41)), refund(key, Amounts.NONE)))
        .extracting(Answer::status)
        .containsOnly(Status.MISMATCH);
    assertThat(((Answer.Allowed) rig.charge(key, 100)).replayed()).isTrue();
    assertThat(figures("tokens")).containsExactly(140L, 140L, 0L, 40L);
    rig.assertSound();
  }

  @Test
  void theAnswerWaitsForAHolderThatStillDeniesByTheOldLimit() {
    start(100, 3);
    String key = rig.keyIn(1);
    rig.charge(key, 100);
    rig.charge(rig.keyIn(2), 1);
    rig.delivers = message -> !rig.ranges.getLast().bounds.contains(message.to());

    assertThat(rig.await(rig.send(Request.Decide.refund(SHOP, key, Amounts.NONE))).status())
        .isEqualTo(Status.UNKNOWN);

    rig.delivers = _ -> true;
    rig.pass(2_000);
    assertThat(refund(key, Amounts.NONE).status()).isEqualTo(Status.REFUNDED);
    assertThat(rig.charge(rig.keyIn(2), 100).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void onlyBilledWorkIsRefunded() {
    start(100, 1);
    rig.charge("denied", 500);
    rig.reserve("idle", 5, 1_000);
    rig.reserve("stream", 5, 1_000);
    rig.ask(Request.Decide.report(SHOP, "stream", tokens(3), 1_000));
    assertThat(refund("unknown", Amounts.NONE).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(refund("denied", Amounts.NONE).status()).isEqualTo(Status.CONFLICT);
    assertThat(refund("stream", Amounts.NONE).status()).isEqualTo(Status.CONFLICT);

    rig.pass(3_000);
    rig.ask(Request.Decide.finalReport(SHOP, "stream", tokens(7)));
    assertThat(refund("idle", Amounts.NONE).status()).isEqualTo(Status.CONFLICT);
    assertThat(((Answer.Refunded) refund("stream", Amounts.NONE)).amounts()).isEqualTo(tokens(7));

    rig.ask(Request.Decide.finalReport(SHOP, "stream", tokens(9)));
    assertThat(((Answer.Refunded) refund("stream", Amounts.NONE)).replayed()).isTrue();
    assertThat(figures("tokens")).containsExactly(107L, 9L, 0L, 7L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void theRoomPaysADebtFirstAndOutlastsANewSize(int ways) {
    start(100, ways);
    String key = rig.keyIn(ways - 1);
    rig.ask(Request.Decide.record(SHOP, key, tokens(130)));

    refund(key, tokens(20));
    assertThat(figures("tokens")).containsExactly(120L, 120L, 10L, 20L);
    assertThat(rig.charge("more", 1).status()).isEqualTo(Status.DENIED);

    rig.put("tokens", 200);
    assertThat(figures("tokens")).containsExactly(220L, 130L, 0L, 20L);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLaterPeriodCountsItWithoutRoomEvenOnADeletedLimit(int ways) {
    start(100, ways);
    rig.ask(
        new Request.PutLimit(
            SHOP, "minute", LimitSpec.of("tokens", PeriodKind.MINUTE), 50, null, 77));
    rig.pass(1_000);
    String key = rig.keyIn(ways - 1);
    rig.charge(key, 10);
    rig.pass(1_000);
    rig.ask(new Request.DeleteLimit(SHOP, "minute", null, 78));
    rig.ask(new Request.PutLimit(SHOP, "later", DAILY, 50, null, 79));
    rig.pass(130_000);

    refund(key, Amounts.NONE);

    assertThat(figures("minute")).containsExactly(50L, 0L, 0L, 10L);
    assertThat(figures("later")).containsExactly(50L, 0L, 0L, 0L);
    rig.assertSound();
  }

  @Test
  void aLimitThatTheHolderHadNotHeardOfGetsNothing() {
    start(1_000, 2);
    rig.delivers = _ -> false;
    rig.send(new Request.PutLimit(SHOP, "new", DAILY, 50, null, 77));
    rig.pass(100);
    String key = rig.keyIn(1);
    rig.charge(key, 10);
    rig.pass(100);
    rig.delivers = _ -> true;
    rig.pass(1_000);

    refund(key, Amounts.NONE);

    assertThat(figures("new")).containsExactly(50L, 0L, 0L, 0L);
    assertThat(figures("tokens")).containsExactly(1_010L, 10L, 0L, 10L);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSubjectAndItsMemberGetTheirRoomBack(int ways) {
    start(1_000, ways);
    rig.ask(new Request.PutLimit(SHOP, "team", DAILY.withPer(Per.SUBJECT), 20, null, 77));
    rig.ask(new Request.PutLimit(SHOP, "user", DAILY.withPer(Per.MEMBER), 10, null, 78));
    rig.pass(1_000);
    Party ann = Party.of("team", "ann");
    rig.ask(Request.Decide.charge(SHOP, "first", tokens(10)).by(ann));

    refund("first", tokens(4));

    assertThat(rig.ask(Request.Decide.charge(SHOP, "a", tokens(5)).by(ann)).status())
        .isEqualTo(Status.DENIED);
    assertThat(rig.ask(Request.Decide.charge(SHOP, "b", tokens(4)).by(ann)).status())
        .isEqualTo(Status.ALLOWED);
    assertThat(figures(new ReadSubject(SHOP, ann.upTo(Per.SUBJECT), null), "team"))
        .containsExactly(24L, 14L, 0L, 4L);
    rig.assertSound();
  }

  @Test
  void workThatWasReportedAcrossAReplacementIsRefundedWhereItWasBilled() {
    start(100, 1);
    rig.reserve("stream", 10, 1_000);
    rig.ask(Request.Decide.finalReport(SHOP, "stream", tokens(6)));
    rig.pass(1_000);
    rig.ask(new Request.PutLimit(SHOP, "tokens", DAILY, 100, null, 77).replacing());
    rig.pass(1_000);
    rig.ask(Request.Decide.finalReport(SHOP, "stream", tokens(9)));

    refund("stream", Amounts.NONE);

    assertThat(rows()).extracting(LimitUsage::refunded).containsExactly(6L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void keysThatRaceAChangeAllLeaveTheInvoice(int ways, boolean replaces) {
    start(1_000, ways);
    rig.ask(new Request.PutLimit(SHOP, "daily", DAILY, 1_000, null, 76));
    rig.pass(1_000);
    List<String> keys = List.of(rig.keyIn(ways - 1), rig.keyIn(ways - 1));
    rig.charge(keys.getFirst(), 1);
    if (replaces) {
      rig.ask(new Request.PutLimit(SHOP, "tokens", DAILY, 1_000, null, 77).replacing());
    } else {
      rig.ask(WorkspaceChange.delete(SHOP, false, 77));
      rig.pass(1_000);
      rig.send(new Request.PutLimit(SHOP, "daily", DAILY, 1_000, null, 78));
      rig.put("tokens", 1_000);
    }
    rig.charge(keys.getLast(), 2);
    rig.pass(1_000);

    keys.forEach(key -> refund(key, Amounts.NONE));

    assertThat(rows().stream().mapToLong(LimitUsage::used).sum()).isEqualTo(6);
    assertThat(rows().stream().mapToLong(LimitUsage::refunded).sum()).isEqualTo(6);
  }

  @Test
  void itWaitsForTheUpgrade() {
    rig = Rig.withLimit(100, 1, 5);
    rig.charge("k", 1);
    assertThat(rig.await(rig.send(Request.Decide.refund(SHOP, "k", Amounts.NONE))).status())
        .isEqualTo(Status.BUSY);
  }

  private List<LimitUsage> rows() {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null, true))).limits();
  }

  private void start(long size, int ways) {
    rig = Rig.withLimit(size, ways);
    rig.pass(1_000);
  }

  private Answer refund(String key, Amounts amounts) {
    return rig.ask(Request.Decide.refund(SHOP, key, amounts));
  }

  private List<Long> figures(String limit) {
    return figures(new Request.ReadUsage(SHOP, null, true), limit);
  }

  /** Its limit, used, overage and refunded. */
  private List<Long> figures(Request read, String limit) {
    LimitUsage row =
        ((Answer.Usage) rig.ask(read))
            .limits().stream().filter(it -> it.name().equals(limit)).findAny().orElseThrow();
    return List.of(row.limit(), row.used(), row.overage(), row.refunded());
  }
}
