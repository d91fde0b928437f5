package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.ledger.limits.LimitSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans, and the changes of a whole workspace. */
class PlansTest {
  static final long HOUR_MS = 3_600_000;
  static final WorkspaceEdit EDIT = WorkspaceEdit.NONE;
  static final Plan FREE = Plan.of("free", monthly("tokens", 100), monthly("trials", 3));
  static final Plan PRO = Plan.of("pro", monthly("tokens", 1_000), monthly("images", 50));

  static PlanLimit monthly(String name, long size) {
    return new PlanLimit(name, LimitSpec.of(name, PeriodKind.MONTH), size);
  }

  /** The workspace is on the free plan. */
  static Rig onFree(int ways) {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(FREE, false, 0));
    rig.ask(PlanChange.put(PRO, false, 0));
    put(rig, EDIT.onPlan("free"));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  /** Resends it while it is busy, as every client does. */
  static Answer decided(Rig rig, Request request) {
    Answer answer = rig.ask(request);
    for (int tries = 0; tries < 20 && answer.status() == Status.BUSY; tries++) {
      rig.pass(20);
      answer = rig.ask(request);
    }
    return answer;
  }

  static WorkspaceView put(Rig rig, WorkspaceEdit edit) {
    return (WorkspaceView) decided(rig, WorkspaceChange.put(SHOP, edit, 0));
  }

  static WorkspaceView view(Rig rig) {
    return (WorkspaceView) rig.ask(new ReadWorkspace(SHOP, true));
  }

  static Map<String, Long> sizes(Rig rig, String workspace) {
    return ((Answer.Limits) rig.ask(new Request.ListLimits(workspace)))
        .limits().stream().collect(Collectors.toMap(Answer.Limit::name, Answer.Limit::size));
  }

  private static WorkspaceEdit anchoredOn(int day) {
    return EDIT.anchoredAt(
        new WorkspaceEdit.Anchor(Rig.START_MS + (day - 15) * 24 * HOUR_MS, "UTC"));
  }

  private static Answer schedule(Rig rig, WorkspaceEdit edit, long fromMs) {
    return rig.ask(
        new WorkspaceChange(SHOP, new WorkspaceChange.Put(edit, fromMs), ChangeTerms.of(0)));
  }

  private static PlanView plan(Rig rig, String name) {
    return (PlanView) rig.ask(new ReadPlans(name));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aNewPlanReplacesTheLastOnesLimitsAndKeepsUsageAndOtherLimits(int ways) {
    Rig rig = onFree(ways);
    rig.put("extra", 7);
    rig.charge(rig.keyIn(ways - 1), 100);

    assertThat(put(rig, EDIT.onPlan("pro")).plan()).isEqualTo("pro");

    assertThat(sizes(rig, SHOP)).isEqualTo(Map.of("tokens", 1_000L, "images", 50L, "extra", 7L));
    assertThat(rig.charge(rig.keyIn(ways - 1), 901).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(ways - 1), 900).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aChangeCanDependOnTheVersionsOfAllLimits(int ways) {
    Rig rig = onFree(ways);
    rig.put("tokens", 500);

    assertThat(
            Stream.of(
                    Map.of("tokens", 1L, "trials", 1L),
                    Map.of("tokens", 2L),
                    Map.of("tokens", 2L, "trials", 1L))
                .map(versions -> rig.ask(suspensionAt(versions)).status()))
        .containsExactly(Status.CONFLICT, Status.CONFLICT, Status.OK);
  }

  @Test
  void thatIsNotLoggedBeforeEveryNodeReadsIt() {
    assertThat(new Rig(8).ask(suspensionAt(Map.of())).status()).isEqualTo(Status.INVALID);
  }

  private static WorkspaceChange suspensionAt(Map<String, Long> versions) {
    return new WorkspaceChange(
        SHOP,
        new WorkspaceChange.Put(EDIT.suspending(true), null),
        ChangeTerms.of(0).onlyWithLimits(versions));
  }

  @Test
  void aRefusedChangeChangesNothing() {
    Rig rig = onFree(1);
    for (int i = 2; i < LimitSet.MAX_LIVE_LIMITS; i++) {
      rig.put("own" + i, 1);
    }
    rig.ask(
        PlanChange.put(
            Plan.of("wide", monthly("a", 1), monthly("b", 1), monthly("c", 1)), false, 0));
    WorkspaceView before = view(rig);
    var stale =
        new WorkspaceChange(
            SHOP,
            new WorkspaceChange.Put(EDIT.onPlan("pro"), null),
            ChangeTerms.of(0).onlyAt(before.version() + 1));

    assertThat(rig.ask(stale).status()).isEqualTo(Status.CONFLICT);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.onPlan("wide").suspending(true), 0)).status())
        .isEqualTo(Status.INVALID);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.onPlan("typo"), 0)).status())
        .isEqualTo(Status.NOT_FOUND);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.inZone("Mars/Base"), 0)).status())
        .isEqualTo(Status.INVALID);
    assertThat(view(rig)).isEqualTo(before);
    assertThat(sizes(rig, SHOP)).containsKeys("tokens", "trials").doesNotContainKey("a");
  }

  @Test
  void aResendReplaysAndUndoesNoLaterChange() {
    Rig rig = onFree(1);
    WorkspaceChange upgrade = WorkspaceChange.put(SHOP, EDIT.onPlan("pro"), 1).withKey("k");
    PlanChange edit = PlanChange.put(Plan.of("pro", monthly("tokens", 5)), false, 1).withKey("k");
    Answer upgraded = rig.ask(upgrade);
    Answer edited = rig.ask(edit);
    put(rig, EDIT.onPlan("free"));
    rig.ask(PlanChange.put(PRO, false, 0));

    assertThat(rig.ask(upgrade)).isEqualTo(upgraded);
    assertThat(rig.ask(edit)).isEqualTo(edited);
    assertThat(rig.ask(WorkspaceChange.delete(SHOP, false, 1).withKey("k")).status())
        .isEqualTo(Status.MISMATCH);
    assertThat(view(rig).plan()).isEqualTo("free");
    assertThat(plan(rig, "pro").plan().limits()).isEqualTo(PRO.limits());
  }

  @Test
  void aLateChangeOfALimitAndOneOfItsWorkspaceDoNotUndoEachOther() {
    Rig rig = onFree(1);
    LongSupplier ticket = () -> ((Answer.Ticket) rig.ask(new Request.TakeTicket(SHOP))).number();
    var put = new Request.PutLimit(SHOP, "tokens", FREE.limits().getFirst().spec(), 5, null, 1);
    long early = ticket.getAsLong();
    rig.ask(WorkspaceChange.delete(SHOP, false, 2).withTicket(ticket.getAsLong()));
    assertThat(rig.ask(put.withTicket(early)).status()).isEqualTo(Status.BUSY);

    early = ticket.getAsLong();
    assertThat(rig.ask(put.withTicket(ticket.getAsLong())).status()).isEqualTo(Status.OK);
    assertThat(rig.ask(WorkspaceChange.delete(SHOP, false, 3).withTicket(early)).status())
        .isEqualTo(Status.BUSY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void newAnchorsTakeWhatIsUsedAndHeldOffTheLimitOnceHoweverOftenTheyChange(int ways) {
    Rig rig = onFree(ways);
    put(rig, EDIT.onPlan("pro"));
    rig.charge(rig.keyIn(ways - 1), 300);
    rig.reserve(rig.keyIn(ways / 2), 100, HOUR_MS);

    put(rig, anchoredOn(10));
    assertThat(rig.usage())
        .extracting("limit", "used", "nextLimit")
        .containsExactly(600L, 0L, 1_000L);
    rig.charge(rig.keyIn(ways - 1), 50);
    put(rig, anchoredOn(12));
    assertThat(rig.usage().remaining()).isEqualTo(550);
    rig.charge(rig.keyIn(ways - 1), 5);
    put(rig, anchoredOn(10));

    assertThat(rig.usage()).extracting("limit", "used").containsExactly(595L, 50L);
    assertThat(rig.charge(rig.keyIn(ways - 1), 546).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge(rig.keyIn(ways - 1), 545).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void aNewAnchorDoesNotTakeOverRefundedWork() {
    Rig rig = onFree(1);
    put(rig, EDIT.onPlan("pro"));
    rig.charge("k", 400);
    rig.ask(Request.Decide.refund(SHOP, "k", tokens(300)));

    put(rig, anchoredOn(10));

    assertThat(rig.usage().remaining()).isEqualTo(900);
  }

  @Test
  void aClaimThatANewAnchorOvertakesCountsOnTheNewLimit() {
    Rig rig = onFree(2);
    put(rig, EDIT.onPlan("pro"));
    // This gathers the budget, so that the next change need not wait.
    put(rig, anchoredOn(9));
    rig.pass(20);

    Request charge = Request.Decide.charge(SHOP, rig.keyIn(1), tokens(1_000));
    List<Answer> moved = rig.send(WorkspaceChange.put(SHOP, anchoredOn(10), 0));
    assertThat(decided(rig, charge).status()).isEqualTo(Status.ALLOWED);

    assertThat(rig.await(moved).status()).isEqualTo(Status.OK);
    assertThat(rig.usage().remaining()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aChangeWaitsForItsInstantInARangeThatSleeps(int ways) {
    Rig rig = onFree(ways);
    long fromMs = rig.millis() + HOUR_MS;
    schedule(rig, anchoredOn(10).onPlan("pro"), fromMs);
    put(rig, EDIT.itemising(true));
    assertThat(view(rig).plan()).isEqualTo("free");

    rig.pass(60_000);
    rig.skipTo(fromMs);
    rig.pass(1_000);

    Request images = Request.Decide.charge(SHOP, rig.keyIn(ways - 1), Amounts.of("images", 1));
    assertThat(rig.ask(images).status()).isEqualTo(Status.ALLOWED);
    assertThat(view(rig))
        .extracting("plan", "pending", "itemise")
        .containsExactly("pro", null, true);
    rig.assertSound();
  }

  @Test
  void aLaterChoiceOfAPlanCancelsTheOneThatWaits() {
    Rig rig = onFree(1);
    schedule(rig, EDIT.onPlan("pro"), rig.millis() + HOUR_MS);

    assertThat(put(rig, EDIT.onPlan("free")).pending()).isNull();
    rig.skipTo(rig.millis() + 2 * HOUR_MS);
    assertThat(view(rig).plan()).isEqualTo("free");
  }

  @Test
  void aChangeThatNoLongerFitsAtItsInstantSaysWhy() {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(PRO, false, 0));
    schedule(rig, EDIT.onPlan("pro"), rig.millis() + HOUR_MS);
    for (int i = 0; i < LimitSet.MAX_LIVE_LIMITS; i++) {
      rig.put("own" + i, 1);
    }

    rig.skipTo(rig.millis() + HOUR_MS);

    assertThat(requireNonNull(view(rig).pending()).refusal()).contains("64 limits");
    assertThat(view(rig).plan()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void firstCallsThatArriveTogetherShareOneDefaultPlan(int ways) {
    Rig rig = new Rig();
    if (ways > 1) {
      rig.split(ways);
    }
    assertThat(rig.charge("early", 1).status()).isEqualTo(Status.NO_LIMIT);
    rig.ask(PlanChange.put(PRO, true, 0));
    rig.ask(PlanChange.put(FREE, true, 0));

    List<Request.Decide> calls =
        IntStream.range(0, 30)
            .mapToObj(_ -> Request.Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(10)))
            .toList();
    calls.forEach(rig::send);

    assertThat(calls)
        .map(call -> decided(rig, call).status())
        .filteredOn(Status.ALLOWED::equals)
        .hasSize(10);
    assertThat(view(rig)).extracting("plan", "version").containsExactly("free", 1_000_000L);
    rig.assertSound();
  }

  @Test
  void onlyWorkThatThePlanCapsBringsTheDefaultPlan() {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(FREE, true, 0));

    rig.ask(Request.Decide.check(SHOP, tokens(1)));
    rig.ask(Request.Decide.charge(SHOP, "lost", tokens(1)).asFinishOnly());
    Answer typo =
        rig.ask(Request.Decide.charge(SHOP, "k", Amounts.of(Map.of("tokens", 1L, "typo", 1L))));

    assertThat(((Answer.Refused) typo).meter()).isEqualTo("typo");
    assertThat(rig.ask(new ReadWorkspace(SHOP, true)).status()).isEqualTo(Status.NOT_FOUND);

    rig.put("own", 1);
    rig.ask(new Request.DeleteLimit(SHOP, "own", null, 0));
    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.NO_LIMIT);
  }

  @Test
  void aCheckAnswersAsTheFirstCallWould() {
    Rig rig = new Rig();
    assertThat(rig.ask(Request.Decide.check(SHOP, tokens(1))).status()).isEqualTo(Status.NO_LIMIT);
    rig.ask(PlanChange.put(FREE, true, 0));

    assertThat(rig.ask(Request.Decide.check(SHOP, tokens(100))).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.ask(Request.Decide.check(SHOP, Amounts.of("typo", 1))).status())
        .isEqualTo(Status.NO_LIMIT);
    assertACheckIsDeniedAsTheFirstCallIs(rig);
  }

  @Test
  void anInvalidFirstCallBringsNoPlan() {
    Rig rig = new Rig();
    var streams = new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.CONCURRENT), 5);
    rig.ask(PlanChange.put(Plan.of("free", streams), true, 0));

    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.INVALID);
    assertThat(rig.ask(new Request.ListLimits(SHOP)).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(rig.reserve("k", 1, 1_000).status()).isEqualTo(Status.ALLOWED);
  }

  /** The call waits a millisecond after the plan that it brings, and the rig ticks by 10. */
  private static void assertACheckIsDeniedAsTheFirstCallIs(Rig rig) {
    var checked = (Answer.Denied) rig.ask(Request.Decide.check(SHOP, tokens(101)));
    assertThat(checked.decidedAtMs()).isEqualTo(rig.millis());
    var charged = (Answer.Denied) rig.charge("k", 101);
    assertThat(charged.decidedAtMs())
        .isEqualTo(rig.millis())
        .isLessThanOrEqualTo(checked.decidedAtMs() + 10);
    assertThat(checked).usingRecursiveComparison().ignoringFields("decidedAtMs").isEqualTo(charged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckBeforeTheFirstCallObeysTheWorkspacesSettings(boolean suspended) {
    Rig rig = new Rig();
    var anchor = new WorkspaceEdit.Anchor(Rig.START_MS - 1_000, "UTC");
    rig.ask(WorkspaceChange.put(SHOP, new WorkspaceEdit(null, anchor, null, null, suspended), 0));
    rig.ask(PlanChange.put(FREE, true, 0));

    assertACheckIsDeniedAsTheFirstCallIs(rig);
  }

  @Test
  void aFirstCallIsBusyWhileThePlansCannotBeReadAndAnUpgradeAllowsNoCopies() {
    Rig rig = new Rig(7);
    rig.ask(PlanChange.put(FREE, true, 0));
    rig.delivers = _ -> false;

    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.BUSY);
    assertThat(rig.send(Request.Decide.check(SHOP, tokens(1))))
        .as("at once, so that no resend is still waiting at its deadline")
        .extracting(Answer::status)
        .containsExactly(Status.BUSY);

    rig.delivers = _ -> true;
    rig.pass(300);
    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void anEditChangesNoWorkspaceUntilItIsAppliedAndThenAll() {
    Rig rig = onFree(4);
    List<String> others = IntStream.range(0, 700).mapToObj(i -> "w" + i).toList();
    others.forEach(name -> rig.ask(WorkspaceChange.put(name, EDIT.onPlan("free"), 0)));
    rig.ask(WorkspaceChange.put("paying", EDIT.onPlan("pro"), 0));
    rig.ask(PlanChange.put(Plan.of("free", monthly("tokens", 10)), false, 0));
    assertThat(sizes(rig, SHOP)).containsEntry("tokens", 100L);

    rig.ranges.get(2).frozen = true;
    rig.ask(PlanChange.apply("free", 0));
    rig.pass(2_000);
    assertThat(plan(rig, "free").applying()).as("while a holder has not obeyed").isTrue();
    rig.ranges.get(2).frozen = false;
    rig.pass(2_000);

    assertThat(plan(rig, "free")).extracting("applying", "skipped").containsExactly(false, 0L);
    assertThat(rig.charge(rig.keyIn(2), 11).status()).isEqualTo(Status.DENIED);
    assertThat(others)
        .allSatisfy(name -> assertThat(sizes(rig, name)).isEqualTo(Map.of("tokens", 10L)));
    assertThat(sizes(rig, "paying")).containsEntry("tokens", 1_000L);
    rig.assertSound();
  }

  @Test
  void aWorkspaceDoesNotGetAVersionThatAnApplyHasPassed() {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(FREE, false, 0));
    List<Rig.SentMessage> late = new ArrayList<>();
    rig.delivers =
        sent ->
            !new String(sent.message(), StandardCharsets.UTF_8).contains("trials")
                || !late.add(sent);
    List<Answer> joined = rig.send(WorkspaceChange.put(SHOP, EDIT.onPlan("free"), 0));
    rig.settle();

    rig.ask(PlanChange.put(Plan.of("free", monthly("tokens", 10)), false, 0));
    rig.ask(PlanChange.apply("free", 0));
    rig.pass(50);
    assertThat(plan(rig, "free").applying()).isFalse();
    assertThat(late).isNotEmpty().allSatisfy(rig::deliver);

    assertThat(rig.await(joined).status()).isEqualTo(Status.OK);
    assertThat(sizes(rig, SHOP)).isEqualTo(Map.of("tokens", 10L));
  }

  @Test
  void deletedLimitsDoNotCountAgainstThoseAWorkspaceMayHave() {
    Rig rig = new Rig();
    for (int i = 0; i < 600; i++) {
      assertThat(rig.put("l" + i, 1).status()).isEqualTo(Status.OK);
      rig.ask(new Request.DeleteLimit(SHOP, "l" + i, null, 0));
    }
    rig.assertSound();
  }

  @Test
  void nothingNewIsLoggedBeforeEveryNodeIsUpgraded() {
    Rig rig = new Rig(5);

    assertThat(rig.ask(PlanChange.put(FREE, true, 0)).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.suspending(true), 0)).status())
        .isEqualTo(Status.BUSY);
    rig.delivers = _ -> false;
    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.NO_LIMIT);
  }
}
