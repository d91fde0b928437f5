package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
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
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What goes on when a change of a workspace replaces a limit, in one range and in four. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class ReplacedLimitTest {
  private static final LimitSpec HARD = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final LimitSpec SOFT = HARD.withSoft(true);
  private static final LimitSpec LIFETIME = LimitSpec.of("tokens", PeriodKind.LIFETIME);
  private static final LimitSpec EACH = HARD.withPer(Per.SUBJECT);
  private static final WorkspaceEdit ON_THE_5TH = anchor("2026-01-05T00:00:00Z");
  private static final long FEBRUARY_MS = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
  private static final long HOUR_MS = PlansTest.HOUR_MS;
  private static final Party ANN = Party.of("ann");

  private final int ways;
  private final List<Alert> received = new ArrayList<>();
  private Rig rig = new Rig();
  private int names;

  ReplacedLimitTest(int ways) {
    this.ways = ways;
    rig.zones = ZoneId::of;
    rig.receiver = (alert, taken) -> taken.accept(received.add(alert));
  }

  @AfterEach
  void replicasAgree() {
    rig.assertSound();
  }

  @Test
  void aWorkspaceThatReturnsWithANewAnchorGoesOnFromItsUsage() {
    move(HARD, 1_000, EDIT);
    charge(900);
    decided(rig, WorkspaceChange.delete(SHOP, false, 0));
    move(HARD, 1_000, ON_THE_5TH);

    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @Test
  void periodsOfAnotherLengthShareNoSize() {
    move(LIFETIME, 1_000, EDIT.inZone("Europe/Paris"));
    charge(900);
    move(HARD, 1_000, ON_THE_5TH);
    assertThat(rig.usage().remaining()).isEqualTo(1_000);
    charge(800);
    move(SOFT.withEvery(3), 1_000, EDIT);
    assertThat(rig.usage().remaining()).isEqualTo(1_000);
    move(SOFT, 1_000, EDIT);
    assertThat(rig.usage().remaining()).isEqualTo(200);
    move(LIFETIME, 1_000, EDIT);
    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @Test
  void entriesOfFormat6KeepTheirRule() {
    rig = new Rig(6);
    move(LIFETIME, 1_000, EDIT);
    charge(900);
    move(HARD, 1_000, ON_THE_5TH);
    grant("g", 500);
    move(SOFT, 1_000, EDIT);

    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachAnchorMovesEveryLimitByItsOwnOffset(boolean byPlan) {
    if (byPlan) {
      move(HARD, 1_000, EDIT);
    } else {
      rig = Rig.withLimit(1_000, ways);
      rig.zones = ZoneId::of;
    }
    charge(900);
    PlansTest.put(rig, anchor("2026-01-30T00:00:00+09:00"));
    PlansTest.put(rig, anchor("2026-02-28T20:00:00Z"));

    assertThat(Instant.ofEpochMilli(rig.usage().periodEndMs())).isEqualTo("2027-01-28T20:00:00Z");
    assertThat(rig.usage().remaining()).isEqualTo(100);
  }

  @Test
  void aPlainGrantStaysWholeWhileItsPeriodDoes() {
    move(HARD, 1_000, EDIT);
    grant("g", 500);
    charge(1_200);
    move(SOFT, 2_000, EDIT);

    assertThat(rig.usage().remaining()).isEqualTo(1_300);
    assertThat(decided(rig, new Request.ListGrants(SHOP, "tokens")))
        .isEqualTo(new Answer.Balances(List.of(new Answer.Balance("g", 500, FEBRUARY_MS, 300))));
    assertThat(((Answer.Grants) decided(rig, new Request.FindGrants(SHOP, "g"))).grants())
        .extracting(Answer.Grant::amount)
        .containsExactly(500L);
    assertThat(decided(rig, new Request.TakeBack(SHOP, "tokens", "g")))
        .extracting("amount")
        .isEqualTo(300L);
    assertThat(rig.usage().remaining()).isEqualTo(1_000);

    grant("h", 50);
    PlansTest.put(rig, ON_THE_5TH);
    assertThat(rig.usage().remaining()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noChangeWithinOnePeriodMakesOrLosesRoom(int seed) {
    Random random = new Random(seed);
    move(HARD, 1_000, EDIT);
    long room = 1_000;
    for (int step = 0; step < 40; step++) {
      long amount = 1 + random.nextInt(400);
      if (random.nextInt(3) == 0) {
        grant("g" + random.nextLong(), amount);
        room += amount;
      } else if (amount <= room) {
        charge(amount);
        room -= amount;
      }
      move(
          HARD.withSoft(random.nextBoolean()),
          1_000,
          EDIT.inZone(random.nextBoolean() ? "Europe/London" : "Europe/Lisbon"));

      assertThat(rig.usage().remaining()).as("step %d", step).isEqualTo(room);
    }
    var all = (Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, null, true, null));
    assertThat(all.limits()).extracting(LimitUsage::overage).containsOnly(0L);
  }

  @Test
  void aSubjectsCounterGoesOnWithItsHoldsAndRefunds() {
    move(EACH.withSoft(true), 1_000, EDIT);
    byAnn(Request.Decide.charge(SHOP, "used", tokens(600)));
    byAnn(Request.Decide.reserve(SHOP, "held", tokens(300), HOUR_MS));
    move(EACH, 1_000, EDIT);
    PlansTest.put(rig, ON_THE_5TH);

    assertThat(ofAnn()).extracting("limit", "used", "held").containsExactly(1_000L, 600L, 300L);
    assertThat(byAnn(Request.Decide.charge(SHOP, "a", tokens(101)))).isEqualTo(Status.DENIED);
    assertThat(byAnn(Request.Decide.charge(SHOP, "b", tokens(100)))).isEqualTo(Status.ALLOWED);
    decided(rig, Request.Decide.commit(SHOP, "held", tokens(350)));
    assertThat(ofAnn()).extracting("used", "held", "overage").containsExactly(1_000L, 0L, 50L);
    decided(rig, Request.Decide.refund(SHOP, "used", Amounts.NONE));
    assertThat(ofAnn().remaining()).isEqualTo(550);

    rig.skipTo(FEBRUARY_MS + HOUR_MS);
    assertThat(ofAnn().remaining()).isEqualTo(550);
    rig.skipTo(FEBRUARY_MS + 5 * 24 * HOUR_MS);
    assertThat(ofAnn().remaining()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSubjectSpendsNothingTwiceWhateverTheOrderOfChanges(int seed) {
    Random random = new Random(seed);
    move(EACH, 1_000, EDIT);
    long used = 0;
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(4)) {
        case 0 -> decided(rig, WorkspaceChange.delete(SHOP, false, 0));
        case 1 -> rig.ranges.forEach(range -> range.changeLeader(true));
        default -> {
          byAnn(Request.Decide.charge(SHOP, "k" + step, tokens(20)));
          used += 20;
        }
      }
      move(
          EACH.withSoft(random.nextBoolean()),
          1_000,
          anchor("2026-01-0%dT00:00:00Z".formatted(1 + random.nextInt(3))));

      assertThat(ofAnn().used()).as("step %d", step).isEqualTo(used);
    }
  }

  @Test
  void alertsGoOnWhileThePeriodDoes() {
    move(HARD.withAlertAt(50, 80), 1_000, EDIT);
    charge(600);
    rig.charge(rig.keyIn(ways - 1), 500);
    assertTold("THRESHOLD 50", "FIRST_DENIAL 0");
    move(SOFT.withAlertAt(50, 80), 1_000, EDIT);
    charge(199);
    assertTold();
    charge(1);
    assertTold("THRESHOLD 80");
    move(HARD.withAlertAt(50, 80), 1_000, EDIT);
    rig.charge(rig.keyIn(ways - 1), 500);
    assertTold();
    charge(200);
    rig.charge(rig.keyIn(ways - 1), 1);
    assertTold("FIRST_DENIAL 0");

    rig.skipTo(FEBRUARY_MS);
    assertTold("FINAL 0", "FINAL 0");
  }

  @Test
  void aThresholdThatLeavesTheListAndReturnsIsNotToldAgain() {
    move(HARD.withAlertAt(50, 80), 1_000, EDIT);
    charge(900);
    assertTold("THRESHOLD 50", "THRESHOLD 80");
    move(HARD.withAlertAt(100), 1_500, EDIT);
    assertTold();
    move(HARD.withAlertAt(50, 80), 1_500, EDIT);
    assertTold();
    charge(300);
    assertTold("THRESHOLD 80");
  }

  @Test
  void aPeriodIsJudgedByTheListThatStoodAtItsEnd() {
    move(SOFT.withAlertAt(100), 1_000, EDIT);
    rig.skipTo(FEBRUARY_MS - 60_000);
    rig.reserve("stream", 1_400, HOUR_MS);
    var downgrade = new WorkspaceChange.Put(EDIT.onPlan(plan(SOFT, 1_000)), FEBRUARY_MS);
    decided(rig, new WorkspaceChange(SHOP, downgrade, ChangeTerms.of(0)));
    rig.skipTo(FEBRUARY_MS);
    assertTold();
    decided(rig, Request.Decide.commit(SHOP, "stream", tokens(1_400)));

    assertTold("THRESHOLD 100", "FINAL 0");
  }

  @Test
  void theRowOfARefundOnAReplacedLimitIsToldAsFinal() {
    move(HARD.withAlertAt(100), 1_000, EDIT);
    rig.skipTo(FEBRUARY_MS - 60_000);
    rig.charge("k", 70);
    rig.pass(10);
    move(HARD, 1_000, ON_THE_5TH);
    rig.skipTo(FEBRUARY_MS);
    assertTold("FINAL 0");
    decided(rig, Request.Decide.refund(SHOP, "k", Amounts.NONE));
    rig.skipTo(FEBRUARY_MS + 28 * 24 * HOUR_MS);
    rig.pass(9_500);

    assertThat(received).extracting(alert -> alert.usage().refunded()).containsExactly(70L);
  }

  private static WorkspaceEdit anchor(String time) {
    return EDIT.anchoredAt(WorkspaceEdit.Anchor.of(OffsetDateTime.parse(time)));
  }

  private String plan(LimitSpec spec, long size) {
    String name = "plan" + names++;
    rig.ask(PlanChange.put(Plan.of(name, new PlanLimit("tokens", spec, size)), false, 0));
    return name;
  }

  private void move(LimitSpec spec, long size, WorkspaceEdit edit) {
    PlansTest.put(rig, edit.onPlan(plan(spec, size)));
    if (rig.ranges.size() < ways) {
      rig.split(ways);
      rig.settle();
    }
  }

  private void charge(long amount) {
    var charge = Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(amount));
    assertThat(decided(rig, charge).status()).isEqualTo(Status.ALLOWED);
  }

  private void grant(String key, long amount) {
    assertThat(decided(rig, new Request.Grant(SHOP, "tokens", key, amount)).status())
        .isEqualTo(Status.GRANTED);
  }

  private Status byAnn(Request.Decide request) {
    return decided(rig, request.by(ANN)).status();
  }

  private LimitUsage ofAnn() {
    return ((Answer.Usage) decided(rig, new ReadSubject(SHOP, ANN, null))).limits().getFirst();
  }

  private void assertTold(String... expected) {
    rig.pass(9_500);
    assertThat(received).extracting(it -> it.type() + " " + it.percent()).containsExactly(expected);
    received.clear();
  }
}
