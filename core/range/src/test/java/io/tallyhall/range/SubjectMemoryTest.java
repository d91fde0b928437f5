package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A row counts at its full size from the start, since no charge on it may be refused later. */
class SubjectMemoryTest {
  private static final long BUDGET = 1 << 20;
  private static final long DAY_MS = 86_400_000;
  private static final LimitSpec DAILY = LimitSpec.of("tokens", PeriodKind.DAY);

  private final Rig rig = new Rig();
  private int keys;

  @ParameterizedTest
  @CsvSource({"1, SUBJECT", "4, SUBJECT", "1, MEMBER"})
  void aNewLimitMustFitAllTheRowsThatItWillLengthen(int ways, Per level) {
    begin(DAILY.withPer(level), ways);
    assertThat(chargeUsers(1_000)).isEqualTo(1_000);
    int limits = 1;
    while (limits < 64 && put("daily" + limits, DAILY.withPer(level)).status() == Status.OK) {
      limits++;
    }
    assertThat(limits).isBetween(2, 10);

    for (int day = 0; day < 3; day++) {
      rig.skipTo(rig.millis() + DAY_MS);
      assertThat(chargeUsers(1_000)).isEqualTo(1_000);
    }
    assertLeavesRoomForOthers();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aNewRowMustFitItsFullWindow(int ways) {
    begin(LimitSpec.of("tokens", PeriodKind.HOUR).withSliding(true).withPer(Per.SUBJECT), ways);
    int users = chargeUsers(3_000);
    assertThat(users).isBetween(400, 1_000);

    for (int slot = 0; slot < 50; slot++) {
      rig.skipTo(rig.millis() + 72_000);
      assertThat(chargeUsers(users)).isEqualTo(users);
    }
    assertLeavesRoomForOthers();
  }

  /** The manual gives a million to a budget of 244 MiB. */
  @Test
  void oneLimitStillLeavesRoomForAsManySubjects() {
    begin(DAILY.withPer(Per.SUBJECT), 1);
    assertThat(chargeUsers(10_000)).isGreaterThan(1_000_000 / 244 * 95 / 100);
  }

  @Test
  void whatIsReservedFollowsSplitsMergesImagesAndDeletions() {
    begin(DAILY.withPer(Per.SUBJECT), 1);
    chargeUsers(500);
    put("second", DAILY.withPer(Per.SUBJECT));
    long reserved = rig.reservedBytes();
    assertThat(reserved).isGreaterThan(500 * 40);

    rig.split(2);
    rig.pass(500);
    assertThat(rig.reservedBytes()).isEqualTo(reserved);
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.pass(500);
    assertThat(rig.reservedBytes()).isEqualTo(reserved);
    rig.merge();
    assertThat(rig.reservedBytes()).isEqualTo(reserved);
    decided(rig, new Request.DeleteLimit(SHOP, "second", null, 0));
    assertThat(rig.reservedBytes()).isLessThan(reserved / 3);
  }

  @Test
  void rowsThatAnEarlierReleaseAdmittedStopNoHoldAndEndNoNode() {
    begin(DAILY.withPer(Per.SUBJECT), 1);
    chargeUsers(3_000);
    rig.budgetBytes = 1L << 30;
    for (int i = 1; i < 64; i++) {
      put("daily" + i, DAILY.withPer(Per.SUBJECT));
    }
    rig.budgetBytes = BUDGET;
    rig.pass(20);
    assertThat(rig.ask(Decide.reserve("other", "k", tokens(1), DAY_MS)).status())
        .isEqualTo(Status.ALLOWED);

    assertThat(chargeUsers(3_000)).isBetween(300, 2_000);
    assertThat(rig.usedBytes()).isLessThan(BUDGET * 5 / 4);
    assertThat(rig.ask(Decide.reserve("other", "l", tokens(1), DAY_MS)).status())
        .isEqualTo(Status.ALLOWED);
  }

  @Test
  void holdsThatFillTheHeapsMarginStopNoKnownSubject() {
    begin(LimitSpec.of("tokens", PeriodKind.HOUR).withSliding(true).withPer(Per.SUBJECT), 1);
    int users = chargeUsers(3_000);
    rig.fillWithSmallWorkspacesHolds();

    assertThat(chargeUsers(users)).isEqualTo(users);
  }

  @Test
  void aNewLimitMustFitBesideThoseOfAChangeThatWaits() {
    LimitSpec sliding =
        LimitSpec.of("tokens", PeriodKind.HOUR).withSliding(true).withPer(Per.SUBJECT);
    begin(DAILY.withPer(Per.SUBJECT), 1);
    chargeUsers(500);
    Plan plan = Plan.of("rated", new PlanLimit("rate", sliding, 100));
    decided(rig, PlanChange.put(plan, false, 0));
    assertThat(decided(rig, WaitingChangesTest.move(SHOP, plan, rig.millis() + DAY_MS)).status())
        .isEqualTo(Status.OK);

    assertThat(put("own", sliding).toString()).contains("BUSY", "memory");
  }

  @Test
  void theUpgradeLengthensNoRowOfAMemberWithoutAlerts() {
    upgradeMembersOf(DAILY.withPer(Per.MEMBER));
  }

  @Test
  @ExpectedToFail(
      value = "its alerts need its subject's name, whose length no old row tells",
      withExceptions = AssertionError.class)
  void norOfOneWithAlerts() {
    upgradeMembersOf(DAILY.withPer(Per.MEMBER).withAlertAt(80));
  }

  private void upgradeMembersOf(LimitSpec spec) {
    Rig old = new Rig(8);
    old.ask(new Request.PutLimit(SHOP, "tokens", spec, 100, null, 0));
    List<Party> members =
        IntStream.range(0, 500).mapToObj(i -> Party.of("s".repeat(250), "m" + i)).toList();
    members.forEach(it -> decided(old, Decide.charge(SHOP, "k" + keys++, tokens(1)).by(it)));
    long before = old.usedBytes();
    old.clusterFormat = 9;
    old.pass(2_000);

    assertThat(members)
        .map(it -> decided(old, Decide.charge(SHOP, "k" + keys++, tokens(1)).by(it)).status())
        .containsOnly(Status.ALLOWED);
    assertThat(old.usedBytes()).isLessThan(before * 11 / 10);
  }

  private void begin(LimitSpec spec, int ways) {
    rig.budgetBytes = BUDGET;
    rig.ask(new Request.PutLimit("other", "tokens", DAILY, 1_000, null, 0));
    put("tokens", spec);
    if (ways > 1) {
      rig.split(ways);
      rig.pass(500);
    }
  }

  private Answer put(String name, LimitSpec spec) {
    return rig.ask(new Request.PutLimit(SHOP, name, spec, 1L << 40, null, 0));
  }

  /** Returns how many were allowed before the first was refused. */
  private int chargeUsers(int most) {
    for (int user = 0; user < most; user++) {
      Party party = Party.of("user" + user, "m");
      Answer answer =
          rig.ask(
              Decide.charge(SHOP, SubjectKey.of(party, "k" + keys++), tokens(100_000)).by(party));
      if (answer.status() != Status.ALLOWED) {
        assertThat(answer.toString()).contains("BUSY", "memory");
        return user;
      }
    }
    return most;
  }

  private void assertLeavesRoomForOthers() {
    assertThat(rig.usedBytes()).isLessThan(BUDGET * 55 / 100);
    assertThat(rig.ask(new Request.PutLimit("new", "tokens", DAILY, 1, null, 0)).status())
        .isEqualTo(Status.OK);
    rig.assertSound();
  }
}
