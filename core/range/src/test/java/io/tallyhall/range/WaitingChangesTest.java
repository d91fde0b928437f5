package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.platform.Zones;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change that waits is checked when it is scheduled, and ends as refused if it cannot be made.
 */
class WaitingChangesTest {
  private static final long BUDGET = 2 << 20;
  private static final long DUE_MS = Rig.START_MS + 3_600_000;
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final Plan MISSPELT =
      Plan.of("misspelt", new PlanLimit("tokens", MONTHLY.withCalendar("Europe/Pari", null), 5));
  private static final Plan LARGE =
      new Plan(
          "large",
          IntStream.range(0, 40)
              .mapToObj(i -> new PlanLimit("t" + i, MONTHLY.withRollover(10).withAlertAt(80), 100))
              .toList(),
          false,
          0);

  @Test
  void aPlanWithAnUnknownZoneIsRefused() {
    assertNamesTheZone(new Rig().ask(PlanChange.put(MISSPELT, true, 0)));
  }

  @Test
  void oneThatAnEarlierReleaseStoredIsGivenToNobody() {
    Rig rig = Rig.withLimit(100, 1);
    asIfUnchecked(rig, PlanChange.put(MISSPELT, true, 0));

    assertNamesTheZone(rig.ask(move(SHOP, MISSPELT, DUE_MS)));
    assertNamesTheZone(rig.ask(move(SHOP, MISSPELT, null)));
    assertThat(rig.ask(Request.Decide.charge("new", "k", tokens(1))).toString())
        .contains("BUSY", "plan", "Europe/Pari");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aWorkspaceThatIsStuckComesFreeWithTheUpgrade(int ways) {
    Rig rig = Rig.withLimit(100, ways, 8);
    asIfUnchecked(rig, PlanChange.put(MISSPELT, false, 0));
    asIfUnchecked(rig, move(SHOP, MISSPELT, DUE_MS));
    rig.skipTo(DUE_MS + 1);
    rig.pass(1_000);
    List<Answer> stuck = rig.send(Request.Decide.charge(SHOP, rig.keyIn(0), tokens(1)));
    rig.passWithoutRest(300);
    assertThat(stuck).allMatch(Answer.Retry.class::isInstance);

    rig.clusterFormat = 9;
    rig.passWithoutRest(2_000);

    for (int range = 0; range < ways; range++) {
      assertThat(decided(rig, Request.Decide.charge(SHOP, rig.keyIn(range), tokens(10))).status())
          .isEqualTo(Status.ALLOWED);
    }
    assertThat(refusalOf(rig, SHOP)).contains("Europe/Pari");
    assertThat(decided(rig, WorkspaceChange.delete(SHOP, false, 0)).status()).isEqualTo(Status.OK);
    rig.assertSound();
  }

  @Test
  void itsLimitsCountFromWhenItIsScheduledAndAreThenAllMade() {
    Rig rig = withWorkspaces(200);
    rig.budgetBytes = BUDGET;
    List<String> moving = schedule(rig, 200);
    assertThat(moving).hasSizeBetween(5, 20);

    passTheInstant(rig);

    assertThat(rig.usedBytes()).isLessThan(BUDGET);
    assertThat(rig.reservedBytes()).isZero();
    assertThat(moving).allMatch(name -> "large".equals(viewOf(rig, name).plan()));
  }

  @Test
  void holdsThatFillTheHeapsMarginStopNoChangeThatWasAdmitted() {
    Rig rig = withWorkspaces(3);
    rig.budgetBytes = BUDGET;
    List<String> moving = schedule(rig, 3);
    rig.fillWithSmallWorkspacesHolds();

    passTheInstant(rig);

    assertThat(moving).hasSize(3).allMatch(name -> "large".equals(viewOf(rig, name).plan()));
  }

  @Test
  void replacingItGivesItsRoomBack() {
    Rig rig = withWorkspaces(1);
    schedule(rig, 1);
    assertThat(rig.reservedBytes()).isPositive();
    rig.budgetBytes = 0;
    assertThat(rig.ask(WorkspaceChange.delete("w0", false, 0)).status()).isEqualTo(Status.OK);
    assertThat(rig.reservedBytes()).isZero();
  }

  @Test
  void thoseThatAnEarlierReleaseScheduledAreRefusedOnceTheHeapIsFull() {
    Rig rig = withWorkspaces(200);
    List<String> moving = schedule(rig, 200);
    rig.budgetBytes = BUDGET;

    passTheInstant(rig);

    assertThat(rig.usedBytes()).isBetween(BUDGET / 2, BUDGET * 5 / 4);
    assertThat(moving)
        .hasSize(200)
        .allMatch(
            name -> viewOf(rig, name).plan() != null || refusalOf(rig, name).contains("memory"))
        .allMatch(
            name ->
                rig.ask(Request.Decide.charge(name, "k", tokens(1))).status() == Status.ALLOWED);
  }

  private static Rig withWorkspaces(int count) {
    Rig rig = new Rig();
    rig.receiver = (_, taken) -> taken.accept(true);
    rig.ask(PlanChange.put(LARGE, false, 0));
    for (int i = 0; i < count; i++) {
      rig.ask(new Request.PutLimit("w" + i, "tokens", MONTHLY, 100, null, 0));
    }
    return rig;
  }

  /** Returns those whose change was taken. */
  private static List<String> schedule(Rig rig, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "w" + i)
        .filter(name -> rig.ask(move(name, LARGE, DUE_MS)).status() == Status.OK)
        .toList();
  }

  private static void passTheInstant(Rig rig) {
    rig.skipTo(DUE_MS + 1);
    rig.pass(3_000);
  }

  private static void asIfUnchecked(Rig rig, Request request) {
    rig.zones = _ -> ZoneOffset.UTC;
    assertThat(decided(rig, request).status()).isEqualTo(Status.OK);
    rig.zones = Zones.UTC_ONLY;
  }

  static Request move(String workspace, Plan plan, @Nullable Long fromMs) {
    var put = new WorkspaceChange.Put(WorkspaceEdit.NONE.onPlan(plan.name()), fromMs);
    return new WorkspaceChange(workspace, put, ChangeTerms.of(0));
  }

  private static WorkspaceView viewOf(Rig rig, String workspace) {
    return (WorkspaceView) decided(rig, new ReadWorkspace(workspace, true));
  }

  private static String refusalOf(Rig rig, String workspace) {
    return requireNonNull(requireNonNull(viewOf(rig, workspace).pending()).refusal());
  }

  private static void assertNamesTheZone(Answer answer) {
    assertThat(answer.status()).isEqualTo(Status.INVALID);
    assertThat(((Answer.Refused) answer).message()).contains("time_zone");
  }
}
