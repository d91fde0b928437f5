package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.PlansTest.HOUR_MS;
import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.START_MS;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The room that home foresees is the room that an idle workspace then has. */
class RoomOutlookTest {
  private static final long STEP_MS = HOUR_MS / 3;
  private static final LimitSpec HOURLY = LimitSpec.of("tokens", PeriodKind.HOUR);
  private static final List<Plan> PLANS =
      List.of(
          Plan.of("prepaid", new PlanLimit("tokens", HOURLY, 0)),
          Plan.of("small", new PlanLimit("tokens", HOURLY, 100)),
          Plan.of("large", new PlanLimit("tokens", HOURLY, 900)),
          Plan.of("daily", new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.DAY), 700)),
          Plan.of("saving", new PlanLimit("tokens", HOURLY.withRollover(1_000), 400)));

  private final Rig rig = new Rig();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itAllowsForCreditRolloverAndAWaitingChange(int seed) {
    Random random = new Random(seed * 7_919L);
    PLANS.forEach(plan -> rig.ask(PlanChange.put(plan, false, 0)));
    PlansTest.put(rig, EDIT.onPlan(PLANS.get(seed % PLANS.size()).name()));
    if (seed % 2 == 1) {
      rig.split(3);
      rig.settle();
    }
    for (int call = 0; call < 6; call++) {
      rig.pass(100);
      decided(rig, randomCall(random, "call" + call));
    }
    var outlook = (Answer.Outlook) decided(rig, Request.ReadUsage.lookingAhead(SHOP));
    for (long atMs = START_MS + STEP_MS; atMs <= START_MS + 5 * HOUR_MS; atMs += STEP_MS) {
      rig.skipTo(atMs);
      rig.passWithoutRest(1_000);
      var usage = (Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, null));
      assertThat(usage.limits().getFirst().remaining())
          .as("seed %d at %d: %s", seed, atMs, outlook)
          .isEqualTo(foreseenAt(atMs, outlook));
    }
  }

  private static long foreseenAt(long atMs, Answer.Outlook outlook) {
    LimitUsage row = outlook.limits().getFirst();
    return outlook.ahead().reversed().stream()
        .filter(it -> it.fromMs() <= atMs)
        .map(RoomAhead::room)
        .findFirst()
        .orElse(atMs < row.periodEndMs() ? Math.max(0, row.room() + row.held()) : row.nextLimit());
  }

  private static Request randomCall(Random random, String key) {
    long amount = 10L * (1 + random.nextInt(50));
    long atMs = START_MS + (1 + random.nextInt(9)) * STEP_MS;
    return switch (random.nextInt(8)) {
      case 0 -> new Request.Grant(SHOP, "tokens", key, amount);
      case 1 -> new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER);
      case 2 -> new Request.Grant(SHOP, "tokens", key, amount, atMs);
      case 3 -> scheduled(EDIT.onPlan(PLANS.get(random.nextInt(PLANS.size())).name()), atMs);
      case 4 ->
          scheduled(EDIT.anchoredAt(new WorkspaceEdit.Anchor(START_MS - STEP_MS, "UTC")), atMs);
      case 5 -> Decide.reserve(SHOP, key, tokens(amount), 60_000);
      default -> Decide.record(SHOP, key, tokens(amount));
    };
  }

  private static Request scheduled(WorkspaceEdit edit, long fromMs) {
    return new WorkspaceChange(SHOP, new WorkspaceChange.Put(edit, fromMs), ChangeTerms.of(0));
  }
}
