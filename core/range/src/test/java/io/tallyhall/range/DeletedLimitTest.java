package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a read that asks for them shows of deleted limits, in one range and in several. */
class DeletedLimitTest {
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
  private static final Request DELETE = new Request.DeleteLimit(SHOP, "tokens", null, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void itsUsageGrowsByItsOpenHoldsAndThenTurnsFinal(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    String held = rig.keyIn(ways - 1);
    rig.charge(rig.keyIn(ways / 2), 30);
    rig.reserve(held, 5, 60_000);
    rig.ask(DELETE);
    assertThat(rig.ask(new Request.ReadUsage(SHOP, null))).isEqualTo(new Answer.Usage(List.of()));
    assertThat(usageAt(rig, Rig.START_MS))
        .extracting(LimitUsage::used, LimitUsage::held, LimitUsage::closed, LimitUsage::deleted)
        .containsExactly(tuple(30L, 5L, false, true));

    rig.ask(Request.Decide.commit(SHOP, held, Amounts.NONE));
    rig.skipTo(FEBRUARY_MS);

    assertThat(usageAt(rig, Rig.START_MS))
        .extracting(LimitUsage::used, LimitUsage::closed)
        .containsExactly(tuple(35L, true));
    assertThat(usageAt(rig, FEBRUARY_MS)).isEmpty();
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void itIsReadBesideASuccessorThatDoesNotReachBackSoFar(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    rig.charge("a", 30);
    rig.ask(DELETE);
    rig.ask(
        new Request.PutLimit(
            SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MINUTE), 9, null, 0));
    rig.charge("b", 2);
    assertThat(usageAt(rig, Rig.START_MS)).extracting(LimitUsage::used).containsExactly(30L, 2L);

    rig.skipTo(FEBRUARY_MS);
    assertThat(usageAt(rig, Rig.START_MS)).extracting(LimitUsage::used).containsExactly(30L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aRecordOnItsMeterIsRefusedWholeAndLeavesItsKeyFree(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    rig.put("images", 5);
    rig.ask(new Request.DeleteLimit(SHOP, "images", null, 0));
    String key = rig.keyIn(ways - 1);
    Amounts both = Amounts.of(Map.of("images", 0L, "tokens", 70L));

    assertThat(rig.ask(Request.Decide.record(SHOP, key, both)))
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).endsWith(" images"))
        .returns(Status.NO_LIMIT, Answer::status);
    assertThat(rig.usage().used()).isZero();

    rig.ask(Request.Decide.record(SHOP, key, Rig.tokens(70)));
    assertThat(rig.usage().used()).isEqualTo(70);
  }

  private static List<LimitUsage> usageAt(Rig rig, long atMs) {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, atMs, true))).limits();
  }
}
