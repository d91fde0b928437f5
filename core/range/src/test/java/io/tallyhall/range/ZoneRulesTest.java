package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone rules change, or differ between leaders, and what was logged stays as it was. */
class ZoneRulesTest {
  private static final String ZONE = "Test/Zone";

  private final Rig rig = new Rig();

  @ParameterizedTest
  @CsvSource({
    "1, -7, 2027-03-01T07:00:00Z",
    "1, -9, 2027-03-01T09:00:00Z",
    "4, -7, 2027-03-01T07:00:00Z",
    "4, -9, 2027-03-01T09:00:00Z"
  })
  void aPeriodStartsAtTheStoredEndOfTheLast(int ways, int newOffset, String februaryEnd) {
    putAtMinusEight(PeriodKind.MONTH, ways);
    rig.charge(rig.keyIn(ways - 1), 100);
    useOffset(newOffset);

    skipTo("2027-02-01T07:59:00Z");
    assertThat(rig.charge(rig.keyIn(ways - 1), 1).status()).isEqualTo(Status.DENIED);
    skipTo("2027-02-01T08:01:00Z");
    assertThat(rig.charge(rig.keyIn(ways - 1), 60).status()).isEqualTo(Status.ALLOWED);
    skipTo("2027-02-10T00:00:00Z");
    assertThat(rig.charge(rig.keyIn(0), 41).status()).isEqualTo(Status.DENIED);

    assertPeriod(rig.usage(), "2027-02-01T08:00:00Z", februaryEnd, 60);
    assertPeriod(
        usageAt("2027-02-01T07:30:00Z"), "2027-01-01T08:00:00Z", "2027-02-01T08:00:00Z", 100);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void periodsThatWereSkippedAreReadAsTilesAndThenNeverChange(int ways) {
    putAtMinusEight(PeriodKind.DAY, ways);
    useOffset(-7);
    skipTo("2027-01-18T12:00:00Z");
    rig.charge(rig.keyIn(ways - 1), 5);
    useOffset(-9);

    LimitUsage first = usageAt("2027-01-15T08:30:00Z");
    LimitUsage last = usageAt("2027-01-18T06:30:00Z");
    useOffset(-8);
    assertPeriod(first, "2027-01-15T08:00:00Z", "2027-01-16T09:00:00Z", 0);
    assertPeriod(
        usageAt("2027-01-17T08:30:00Z"), "2027-01-16T09:00:00Z", "2027-01-17T09:00:00Z", 0);
    assertPeriod(last, "2027-01-17T09:00:00Z", "2027-01-18T07:00:00Z", 0);
    assertThat(usageAt("2027-01-16T08:30:00Z")).isEqualTo(first);
    rig.assertSound();
  }

  @Test
  void aReplacedLimitsLastPeriodKeepsItsBoundsForEachSubject() {
    readSubjectsAroundNewRules(1);
  }

  @Test
  void alsoInARangeThatIsSplitOffLater() {
    readSubjectsAroundNewRules(4);
  }

  private void readSubjectsAroundNewRules(int ways) {
    useOffset(-8);
    var daily = new LimitSpec("tokens", PeriodKind.DAY, ZONE, null, Per.SUBJECT);
    rig.ask(new Request.PutLimit(Rig.SHOP, "tokens", daily, 100, null, 0));
    List<Party> users = IntStream.range(0, 8).mapToObj(i -> Party.of("user" + i)).toList();
    users.forEach(
        it ->
            PlansTest.decided(
                rig, Request.Decide.charge(Rig.SHOP, it.toString(), Rig.tokens(5)).by(it)));
    long atMs = rig.millis();
    rig.skipTo(atMs + 86_400_000);
    Function<Party, Answer> read =
        it -> PlansTest.decided(rig, new ReadSubject(Rig.SHOP, it, atMs));
    read.apply(users.getFirst());
    LimitSpec inUtc = daily.withCalendar("UTC", null);
    rig.ask(new Request.PutLimit(Rig.SHOP, "tokens", inUtc, 100, null, 0).replacing());
    List<Answer> before = users.stream().map(read).toList();
    assertThat(((Answer.Usage) before.getFirst()).limits()).anyMatch(row -> row.used() == 5);
    if (ways > 1) {
      rig.split(ways);
    }
    useOffset(-9);

    assertThat(users.stream().map(read)).containsExactlyElementsOf(before);
  }

  @Test
  void aReplayedDenialKeepsItsResetAfterItsPeriodIsForgotten() {
    putAtMinusEight(PeriodKind.MINUTE, 1);
    var denied = (Answer.Denied) rig.charge("late", 101);
    rig.zones = _ -> ZoneOffset.ofTotalSeconds(20);
    for (int minute = 0; minute < 50; minute++) {
      rig.skipTo(rig.millis() + 60_000);
      rig.charge("k" + minute, 1);
    }
    assertThat(rig.charge("late", 101))
        .isEqualTo(new Answer.Denied(denied.decidedAtMs(), "tokens", Rig.START_MS + 60_000, true));
  }

  @Test
  void aHoldThatASplitHandsOverIsSettledInThePeriodThatAdmittedIt() {
    String key = Rig.withLimit(100, 2).keyIn(1);
    putAtMinusEight(PeriodKind.DAY, 1);
    skipTo("2027-01-15T07:30:00Z");
    rig.reserve(key, 10, 7_200_000);
    useOffset(-7);
    skipTo("2027-01-15T08:30:00Z");
    rig.charge("next", 1);
    rig.split(2);
    rig.settle();

    assertThat(rig.ask(Decide.commit(SHOP, key, tokens(30))).status()).isEqualTo(Status.COMMITTED);
    LimitUsage admitted = usageAt("2027-01-15T07:30:00Z");
    assertPeriod(admitted, "2027-01-14T08:00:00Z", "2027-01-15T08:00:00Z", 30);
    assertThat(admitted.closed()).isTrue();
    assertThat(rig.usage().used()).isEqualTo(1);
    rig.assertSound();
  }

  @Test
  void aLeaderThatLacksTheZoneRefusesANewLimitAsInvalid() {
    assertThat(put(PeriodKind.DAY, 100))
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("time_zone"));
    assertThat(rig.charge("a", 1).status()).isEqualTo(Status.NO_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLeaderThatLacksTheZoneServesStoredPeriodsAndOpensNone(int ways) {
    putAtMinusEight(PeriodKind.DAY, ways);
    rig.zones = _ -> null;
    rig.ranges.getFirst().changeLeader(true);
    assertThat(rig.charge(rig.keyIn(ways - 1), 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(put(PeriodKind.DAY, 200).status()).isEqualTo(Status.OK);

    skipTo("2027-01-15T09:00:00Z");
    String key = rig.keyIn(ways - 1);
    assertThat(rig.charge(key, 1).status()).isEqualTo(Status.BUSY);
    assertThat(rig.charge(rig.keyIn(0), 1).toString()).contains("BUSY", ZONE);
    assertThat(put(PeriodKind.DAY, 300).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(new Request.Grant(SHOP, "tokens", "g", 1)).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(Decide.check(SHOP, tokens(1))).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(new Request.ReadUsage(SHOP, null)).status()).isEqualTo(Status.BUSY);
    assertThat(usageAt("2027-01-15T07:00:00Z").used()).isEqualTo(10);

    useOffset(-8);
    assertThat(rig.charge(key, 200).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void theFirstChargeAfterAnIdleYearTakesOneEntry() {
    putAtMinusEight(PeriodKind.MINUTE, 1);
    skipTo("2028-01-15T00:00:30Z");
    rig.entriesLogged = 0;

    assertThat(rig.charge("a", 100).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.entriesLogged).isEqualTo(1);
    assertPeriod(rig.usage(), "2028-01-15T00:00:00Z", "2028-01-15T00:01:00Z", 100);
  }

  @Test
  void aChargeOfNothingAtAnIdleHolderLearnsThePeriodFromHome() {
    putAtMinusEight(PeriodKind.DAY, 4);
    skipTo("2027-01-20T00:00:00Z");
    assertThat(rig.charge(rig.keyIn(3), 0).status()).isEqualTo(Status.ALLOWED);
  }

  private void putAtMinusEight(PeriodKind period, int ways) {
    useOffset(-8);
    assertThat(put(period, 100).status()).isEqualTo(Status.OK);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
  }

  private Answer put(PeriodKind period, long size) {
    var spec = new LimitSpec("tokens", period, ZONE, null);
    return rig.ask(new Request.PutLimit(SHOP, "tokens", spec, size, null, 0));
  }

  private void useOffset(int hours) {
    rig.zones = _ -> ZoneOffset.ofHours(hours);
  }

  private void skipTo(String instant) {
    rig.skipTo(ms(instant));
  }

  private LimitUsage usageAt(String instant) {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, ms(instant)))).limits().getFirst();
  }

  private static void assertPeriod(LimitUsage usage, String start, String end, long used) {
    assertThat(Instant.ofEpochMilli(usage.periodStartMs())).hasToString(start);
    assertThat(Instant.ofEpochMilli(usage.periodEndMs())).hasToString(end);
    assertThat(usage.used()).isEqualTo(used);
  }

  private static long ms(String instant) {
    return Instant.parse(instant).toEpochMilli();
  }
}
