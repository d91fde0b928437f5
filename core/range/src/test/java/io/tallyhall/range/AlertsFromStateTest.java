package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alert comes whatever made it true, and one event has one id, also across an upgrade. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class AlertsFromStateTest {
  private static final LimitSpec HOURLY = LimitSpec.of("tokens", PeriodKind.HOUR);
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec EACH = MONTHLY.withPer(Per.SUBJECT).withAlertAt(50, 80, 100);
  private static final Party ANN = Party.of("ann", "key-7");
  private static final long MINUTE_MS = 60_000;
  private static final long CENSUS_MS = 12_000;

  private final Rig rig = new Rig();
  private final Map<Position, Alert> byId = new LinkedHashMap<>();
  private final List<Alert> repeats = new ArrayList<>();
  private final int ways;
  private int told;
  private int keys;

  AlertsFromStateTest(int ways) {
    this.ways = ways;
    rig.receiver =
        (alert, taken) -> {
          Alert earlier = byId.putIfAbsent(alert.id(), alert);
          if (earlier != null && !earlier.equals(alert)) {
            repeats.add(alert);
          }
          taken.accept(true);
        };
  }

  @AfterEach
  void noIdHasTwoEvents() {
    assertThat(repeats).isEmpty();
    rig.assertSound();
  }

  @Test
  void aLowerAmountAsksForNoSecondTopUp() {
    begin(MONTHLY, 0);
    grant("payment", 1_000, Answer.NEVER);
    put(MONTHLY.withAlertBelow(100), 0);
    charge(980, Party.NONE);
    assertThat(news()).containsExactly("balance 20");

    for (long below : List.of(50L, 10L, 0L, 70L)) {
      put(MONTHLY.withAlertBelow(below), 0);
      assertThat(news()).isEmpty();
    }
    grant("small", 5, Answer.NEVER);
    assertThat(news()).containsExactly("balance 25");
  }

  @Test
  void eachReturnToASizeHasItsOwnId() {
    LimitSpec spec = MONTHLY.withAlertBelow(100);
    begin(spec, 1_000);
    charge(950, Party.NONE);
    for (int time = 0; time < 3; time++) {
      assertThat(news()).containsExactly("balance 50");
      put(spec, 5_000);
      put(spec, 1_000);
    }
  }

  @Test
  void aReturningCustomerHasNewIdsEvenWithTheSameGrantKey() {
    for (int life = 0; life < 2; life++) {
      begin(MONTHLY, 0);
      grant("welcome", 1_000, Answer.NEVER);
      put(MONTHLY.withAlertAt(80).withAlertBelow(200), 0);
      decided(rig, new Request.PutLimit(SHOP, "each", EACH, 1_500, null, 0));
      charge(900, ANN);
      assertThat(news()).containsExactlyInAnyOrder("at 80", "balance 100", "ann at 50");
      decided(rig, Decide.charge(SHOP, "large" + life, tokens(200)).by(ANN));
      assertThat(news()).containsExactly("denial of tokens");

      decided(rig, WorkspaceChange.delete(SHOP, true, 0));
      for (int day = 0; day < 4; day++) {
        rig.skipTo(rig.millis() + 26 * HOUR_MS);
        rig.pass(2_000);
      }
    }
  }

  @Test
  void aCutTakesSubjectsAndMembersOverThresholdsWithNoCall() {
    begin(EACH, 1_000);
    LimitSpec ofMembers = EACH.withPer(Per.MEMBER);
    decided(rig, new Request.PutLimit(SHOP, "members", ofMembers, 1_000, null, 0));
    charge(450, ANN);
    put(EACH, 500);
    assertThat(news()).containsExactlyInAnyOrder("ann at 50", "ann at 80");

    decided(rig, new Request.DeleteLimit(SHOP, "tokens", null, 0));
    decided(rig, new Request.PutLimit(SHOP, "members", ofMembers, 10, null, 0));
    assertThat(news())
        .containsExactlyInAnyOrder("ann/key-7 at 50", "ann/key-7 at 80", "ann/key-7 at 100");
  }

  @Test
  void aCutThatIsUndoneAtOnceIsToldToo() {
    begin(EACH, 1_000);
    charge(450, ANN);
    put(EACH, 800);
    put(EACH, 1_000);
    assertThat(news()).containsExactly("ann at 50");
    charge(50, ANN);
    assertThat(news()).containsExactly("ann at 50");
  }

  @Test
  void anOverrideAndANewListReachThresholds() {
    begin(MONTHLY.withPer(Per.SUBJECT), 1_000);
    charge(600, ANN);
    put(EACH, 1_000);
    assertThat(news()).containsExactly("ann at 50");
    decided(rig, new SetOverride(SHOP, Party.of("ann"), "tokens", 700L, 0));
    assertThat(news()).containsExactly("ann at 80");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void aNewThresholdBelowOneThatWasToldIsToldOnce(int firstFormat) {
    rig.clusterFormat = firstFormat;
    begin(MONTHLY.withAlertAt(30, 80), 1_000);
    charge(850, Party.NONE);
    news();
    rig.clusterFormat = 9;
    put(MONTHLY.withAlertAt(50, 80, 100), 1_000);
    assertThat(news()).containsExactly("at 50");

    put(MONTHLY.withAlertAt(100), 1_000);
    put(MONTHLY.withAlertAt(100), 1_200);
    put(MONTHLY.withAlertAt(30, 50, 80), 1_000);
    assertThat(news()).containsExactly("at 80");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void soIsASubjects(int firstFormat) {
    LimitSpec each = MONTHLY.withPer(Per.SUBJECT);
    rig.clusterFormat = firstFormat;
    begin(each.withAlertAt(30, 80), 1_000);
    charge(850, ANN);
    news();
    rig.clusterFormat = 9;
    put(each.withAlertAt(50, 80, 100), 1_000);
    assertThat(news()).containsExactly("ann at 50");

    put(each.withAlertAt(100), 1_000);
    put(each.withAlertAt(100), 1_200);
    put(each.withAlertAt(30, 50, 80), 1_000);
    assertThat(news()).containsExactly("ann at 80");
  }

  @Test
  void aMemberThatNoSweepCanNameIsToldWhenItIsDenied() {
    rig.clusterFormat = 8;
    begin(MONTHLY.withPer(Per.MEMBER), 1_000);
    charge(600, ANN);
    rig.clusterFormat = 9;
    put(MONTHLY.withPer(Per.MEMBER).withAlertAt(100), 500);
    decided(rig, Decide.charge(SHOP, "more", tokens(1)).by(ANN));
    assertThat(news()).containsExactly("ann/key-7 at 100");
  }

  @Test
  void aSweepOfManySubjectsOutlastsNewLeadersAndLosesNone() {
    begin(EACH, 1_000);
    IntStream.range(0, 2_000).forEach(user -> charge(450, Party.of("user" + user)));
    put(EACH, 450);
    rig.pass(100);
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.pass(3 * CENSUS_MS);
    assertThat(news()).hasSize(6_000).doesNotHaveDuplicates();
  }

  @Test
  void aThresholdThatHeldOnlyWithinAnOutageIsTold() {
    begin(HOURLY.withAlertAt(100), 0);
    grant("lasting", 500, Answer.NEVER);
    decided(rig, Decide.reserve(SHOP, "old", tokens(500), 100 * MINUTE_MS));
    passTo(61 * MINUTE_MS);
    grant("short", 1_000, START_MS + 90 * MINUTE_MS);
    charge(400, Party.NONE);
    assertThat(news()).isEmpty();

    passTo(130 * MINUTE_MS);
    assertThat(news()).contains("at 100");
  }

  @Test
  void aBalanceThatIsLowOnlyInItsPeriodsLastInstantsIsTold() {
    begin(HOURLY.withAlertBelow(100), 1_000);
    passTo(HOUR_MS - 30_000);
    rig.pass(START_MS + HOUR_MS - rig.millis() - 100);
    charge(990, Party.NONE);
    assertThat(news()).containsExactly("balance 10", "final");
  }

  @ParameterizedTest
  @ValueSource(ints = {950, 995})
  void aHoldThatEndsJustAfterItsPeriodMakesNoBalanceLow(int work) {
    begin(HOURLY.withAlertBelow(100), 1_000);
    decided(rig, Decide.reserve(SHOP, "stream", tokens(990), 2 * HOUR_MS));
    passTo(HOUR_MS - 30_000);
    rig.pass(START_MS + HOUR_MS - rig.millis() + 10);
    decided(rig, Decide.finalReport(SHOP, "stream", tokens(work)));
    assertThat(news()).containsExactly("final");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachIdlePeriodOfAnOutageTellsItsLowBalance(boolean hasCredit) {
    begin(HOURLY.withAlertBelow(100), 50);
    if (hasCredit) {
      grant("small", 5, Answer.NEVER);
    }
    news();
    passTo(190 * MINUTE_MS);
    assertThat(news()).filteredOn(it -> it.startsWith("balance")).hasSize(3);
  }

  @Test
  void soIsOneBeforeAWaitingChange() {
    LimitSpec spec = HOURLY.withAlertBelow(100);
    begin(spec, 1_000);
    rig.ask(PlanChange.put(Plan.of("next", new PlanLimit("tokens", spec, 5_000)), false, 0));
    var change = new WorkspaceChange.Put(EDIT.onPlan("next"), START_MS + 30 * MINUTE_MS);
    decided(rig, new WorkspaceChange(SHOP, change, ChangeTerms.of(0)));
    rig.pass(3 * CENSUS_MS);
    charge(990, Party.NONE);
    passTo(130 * MINUTE_MS);
    assertThat(news()).containsExactly("balance 10", "final", "final");
  }

  @Test
  void soIsOneThatAHoldsExpiryCausesInAnOutage() {
    begin(HOURLY.withAlertBelow(100), 1_000);
    decided(rig, Decide.reserve(SHOP, "stream", tokens(990), 30 * MINUTE_MS));
    decided(rig, Decide.report(SHOP, "stream", tokens(990), 1_000));
    passTo(70 * MINUTE_MS);
    assertThat(news()).containsExactly("balance 10", "final");
  }

  @Test
  void anEmptyPeriodInWhichItsLimitWasDeletedIsToldAsFinal() {
    begin(HOURLY.withAlertAt(80), 1_000);
    passTo(30 * MINUTE_MS);
    decided(rig, new Request.DeleteLimit(SHOP, "tokens", null, 0));
    passTo(150 * MINUTE_MS);
    put(HOURLY.withAlertAt(80), 1_000);
    passTo(190 * MINUTE_MS);
    assertThat(news()).containsExactly("final", "final");
  }

  @Test
  void aLimitTellsADenialThatNamesAnother() {
    begin(HOURLY.withAlertAt(1_000), 100);
    decided(rig, new Request.PutLimit(SHOP, "month", MONTHLY, 100, null, 0));
    charge(100, Party.NONE);
    Answer denied = decided(rig, Decide.charge(SHOP, "more", tokens(1)));
    // A range of a split workspace names the limit that it first knows to lack room.
    assertThat(((Answer.Denied) denied).limit())
        .isIn(ways == 1 ? List.of("month") : List.of("month", "tokens"));
    assertThat(news()).containsExactly("denial of tokens");
  }

  @Test
  void theUpgradeSendsNothingAgain() {
    rig.clusterFormat = 8;
    begin(MONTHLY, 0);
    grant("payment", 1_000, Answer.NEVER);
    put(MONTHLY.withAlertAt(50).withAlertBelow(500), 0);
    decided(rig, new Request.PutLimit(SHOP, "each", EACH, 1_000, null, 0));
    charge(300, Party.of("bob"));
    charge(600, ANN);
    assertThat(news()).containsExactlyInAnyOrder("at 50", "balance 100", "ann at 50");

    rig.clusterFormat = 9;
    charge(1, ANN);
    put(MONTHLY.withAlertAt(50).withAlertBelow(400), 0);
    assertThat(news()).isEmpty();
    decided(rig, new Request.PutLimit(SHOP, "each", EACH, 602, null, 0));
    assertThat(news()).containsExactly("ann at 80");
    decided(rig, new Request.PutLimit(SHOP, "each", EACH, 600, null, 0));
    assertThat(news()).containsExactlyInAnyOrder("ann at 100", "bob at 50");
  }

  /** The periods of an outage are worked out by the next leader's tables. */
  @ParameterizedTest
  @ValueSource(ints = {3, 39, 40, 41, 42, 43, 60})
  void finalAlertsLeaveNoSliverWhereZoneTablesDifferByASecond(int idleHours) {
    rig.zones = _ -> ZoneOffset.UTC;
    begin(HOURLY.withCalendar("Test/Zone", null).withAlertAt(80), 1_000);
    rig.zones = _ -> ZoneOffset.ofTotalSeconds(-1);
    passTo(idleHours * HOUR_MS + MINUTE_MS);
    rig.pass(CENSUS_MS);

    List<LimitUsage> rows =
        byId.values().stream()
            .map(Alert::usage)
            .sorted(Comparator.comparingLong(LimitUsage::periodStartMs))
            .toList();
    assertThat(rows.size()).isGreaterThanOrEqualTo(Math.min(idleHours, 40));
    for (int i = 1; i < rows.size(); i++) {
      long gapMs = rows.get(i).periodStartMs() - rows.get(i - 1).periodEndMs();
      // Periods that could no longer be read are passed over whole.
      assertThat(gapMs == 0 || gapMs >= HOUR_MS).as("a gap of %d ms", gapMs).isTrue();
    }
  }

  private void begin(LimitSpec spec, long size) {
    put(spec, size);
    if (rig.ranges.size() < ways) {
      rig.split(ways);
    }
    rig.pass(100);
  }

  private void put(LimitSpec spec, long size) {
    assertThat(decided(rig, new Request.PutLimit(SHOP, "tokens", spec, size, null, 0)).status())
        .isEqualTo(Status.OK);
  }

  private void grant(String key, long amount, long expiresAtMs) {
    assertThat(decided(rig, new Request.Grant(SHOP, "tokens", key, amount, expiresAtMs)).status())
        .isEqualTo(Status.GRANTED);
  }

  private void charge(long amount, Party party) {
    assertThat(decided(rig, Decide.charge(SHOP, "k" + keys++, tokens(amount)).by(party)).status())
        .isEqualTo(Status.ALLOWED);
  }

  /** Nothing runs until then. */
  private void passTo(long ms) {
    rig.skipTo(START_MS + ms);
    rig.pass(CENSUS_MS);
  }

  /** The alerts with new ids since the last call. */
  private List<String> news() {
    rig.pass(CENSUS_MS);
    List<String> fresh = byId.values().stream().skip(told).map(AlertsFromStateTest::word).toList();
    told = byId.size();
    return fresh;
  }

  private static String word(Alert alert) {
    Party party = alert.party();
    String owner =
        party.member() == null ? party.subject() : party.subject() + "/" + party.member();
    return switch (alert.type()) {
      case THRESHOLD -> (party.isNone() ? "" : owner + " ") + "at " + alert.percent();
      case LOW_BALANCE -> "balance " + alert.balance();
      case FIRST_DENIAL -> "denial of " + alert.usage().name();
      case FINAL -> "final";
    };
  }
}
