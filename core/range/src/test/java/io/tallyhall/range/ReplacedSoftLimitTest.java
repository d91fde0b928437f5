package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static io.tallyhall.range.SoftLimitTest.SOFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Home hears of a soft limit's holds only once it gathers the budget. No answer may show that. */
class ReplacedSoftLimitTest {
  private static final LimitSpec HARD = SOFT.withSoft(false);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSoftLimitThatReturnsDoesNotTakeOverItsOwnHolds(int ways) {
    Rig rig = onSoftPlan(ways);
    List<String> holds = hold(rig, 50);
    moveTo(rig, "big");
    moveTo(rig, "soft");
    holds.forEach(key -> rig.ask(Decide.commit(SHOP, key, tokens(50))));

    assertThat(rig.usage()).extracting("limit", "used").containsExactly(500L, 400L);
    rig.assertSound();
  }

  @Test
  void norDoesOneThatReturnsAtASetTime() {
    Rig rig = onSoftPlan(4);
    hold(rig, 50);
    moveTo(rig, "big");
    var later = new WorkspaceChange.Put(EDIT.onPlan("soft"), rig.millis() + 1_000);
    decided(rig, new WorkspaceChange(SHOP, later, ChangeTerms.of(0)));
    rig.pass(3_000);

    assertThat(rig.usage()).extracting("limit", "held").containsExactly(500L, 400L);
  }

  @Test
  void itDoesNotReturnUntilEveryRangeIsCounted() {
    Rig rig = onSoftPlan(4);
    hold(rig, 50);
    moveTo(rig, "big");
    rig.ranges.get(2).frozen = true;
    // The old leader still knows both budgets exactly.
    rig.ranges.getFirst().changeLeader(true);
    assertThat(rig.ask(WorkspaceChange.put(SHOP, EDIT.onPlan("soft"), 0)).status())
        .isEqualTo(Status.BUSY);

    rig.ranges.get(2).frozen = false;
    assertThat(rig.usage().limit()).isEqualTo(4_600);
    moveTo(rig, "soft");
    assertThat(rig.usage().limit()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void creditThatItsHoldsGaveBackCanBeSpentAtOnce(int range) {
    Rig rig = justAfterHoldsGaveCreditBack();

    assertThat(rig.charge(rig.keyIn(range), 5_400).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.charge(rig.keyIn(range), 101).status()).isEqualTo(Status.DENIED);
    rig.assertSound();
  }

  @Test
  void aCheckSeesThatCreditAtOnce() {
    assertThat(justAfterHoldsGaveCreditBack().ask(Decide.check(SHOP, tokens(5_400))).status())
        .isEqualTo(Status.ALLOWED);
  }

  @Test
  void aReadSeesThatCreditAtOnce() {
    assertThat(justAfterHoldsGaveCreditBack().usage().limit()).isEqualTo(5_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anUnspentGrantBesideSpentCreditIsNotWaitedFor(int ways) {
    Rig rig = onSoftPlan(ways);
    rig.ask(new Request.Grant(SHOP, "tokens", "paid", 500, Answer.NEVER));
    rig.charge("work", 600);
    rig.ask(new Request.Grant(SHOP, "tokens", "plain", 40));
    moveTo(rig, "big");

    assertThat(rig.usage().limit()).isEqualTo(4_940);
  }

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSplitWorkspaceAnswersAsAnUnsplitOneDoes(int seed) {
    List<String> unsplit = answersToRandomCalls(1, seed);
    List<String> split = answersToRandomCalls(4, seed);
    for (int i = 0; i < unsplit.size(); i++) {
      assertThat(split.get(i)).as("after %s", unsplit.subList(0, i)).isEqualTo(unsplit.get(i));
    }
  }

  private static List<String> answersToRandomCalls(int ways, int seed) {
    Random random = new Random(seed);
    Rig rig = onSoftPlan(ways);
    List<String> open = new ArrayList<>();
    List<String> answers = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      String key = "call" + step;
      long amount = 10 + 10L * random.nextInt(30);
      int kind = random.nextInt(10);
      String plan = List.of("soft", "soft", "hard", "big").get(random.nextInt(4));
      long anchorMs = Rig.START_MS - (1 + random.nextInt(2)) * 24 * HOUR_MS;
      Request request =
          switch (kind) {
            case 0 -> Decide.charge(SHOP, key, tokens(amount));
            case 1, 2, 3 -> {
              open.add(key);
              yield Decide.reserve(SHOP, key, tokens(amount), HOUR_MS);
            }
            case 4 -> Decide.release(SHOP, open.isEmpty() ? key : open.removeFirst());
            case 5 -> Decide.commit(SHOP, open.isEmpty() ? key : open.removeFirst(), tokens(10));
            case 6 -> new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER);
            case 7 ->
                WorkspaceChange.put(
                    SHOP, EDIT.anchoredAt(new WorkspaceEdit.Anchor(anchorMs, "UTC")), 0);
            default -> WorkspaceChange.put(SHOP, EDIT.onPlan(plan), 0);
          };
      Status status = decided(rig, request).status();
      rig.pass(10);
      LimitUsage row = rig.usage();
      answers.add(
          "%n%s: %s %s"
              .formatted(
                  List.of(kind, amount, plan, anchorMs),
                  status,
                  List.of(row.limit(), row.used(), row.held(), row.overage())));
    }
    rig.assertSound();
    return answers;
  }

  /** Until then, home has had all the grounds that it needs to deny. No time passes. */
  private static Rig justAfterHoldsGaveCreditBack() {
    Rig rig = onSoftPlan(4);
    rig.ask(new Request.Grant(SHOP, "tokens", "paid", 500, Answer.NEVER));
    List<String> holds = hold(rig, 100);
    moveTo(rig, "big");
    rig.pass(10);
    assertThat(rig.charge(rig.keyIn(3), 4_900).status()).isEqualTo(Status.DENIED);
    assertThat(rig.usage().limit()).isEqualTo(4_700);
    holds.forEach(key -> rig.ask(Decide.release(SHOP, key)));
    return rig;
  }

  private static Rig onSoftPlan(int ways) {
    Rig rig = new Rig();
    rig.ask(PlanChange.put(Plan.of("soft", new PlanLimit("tokens", SOFT, 500)), false, 0));
    rig.ask(PlanChange.put(Plan.of("hard", new PlanLimit("tokens", HARD, 700)), false, 0));
    rig.ask(PlanChange.put(Plan.of("big", new PlanLimit("tokens", HARD, 5_000)), false, 0));
    moveTo(rig, "soft");
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  /** Eight holds, over all ranges. */
  private static List<String> hold(Rig rig, long each) {
    List<String> keys =
        IntStream.range(0, 8).mapToObj(i -> rig.keyIn(i % rig.ranges.size())).toList();
    keys.forEach(key -> rig.reserve(key, each, HOUR_MS));
    return keys;
  }

  private static void moveTo(Rig rig, String plan) {
    PlansTest.put(rig, EDIT.onPlan(plan));
  }
}
