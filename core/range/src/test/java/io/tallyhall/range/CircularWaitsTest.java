package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.EDIT;
import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds, cuts, credit and changes of plan race with outages and the upgrade to cluster format 7.
 * Whatever they leave waiting, the workspace must work it off once its ranges are back.
 */
class CircularWaitsTest {
  private static final int STEPS = 40;
  private static final LimitSpec HARD = LimitSpec.of("tokens", PeriodKind.MINUTE);
  private static final LimitSpec CALLS = LimitSpec.of("calls", PeriodKind.MINUTE);

  private static final List<Plan> PLANS =
      List.of(
          plan("prepaid", HARD, 0, 400),
          plan("soft", HARD.withSoft(true), 0, 4_000),
          plan("small", HARD, 150, 60),
          plan("large", HARD, 3_000, 400),
          plan("saving", HARD.withRollover(700), 400, 400));

  private final List<String> story = new ArrayList<>();
  private final List<Decide> holds = new ArrayList<>();
  private Rig rig = new Rig(6);

  private static Plan plan(String name, LimitSpec spec, long size, long ofEachSubject) {
    return Plan.of(
        name,
        new PlanLimit("tokens", spec, size),
        new PlanLimit("calls", CALLS, size + 100),
        new PlanLimit("each", HARD.withPer(Per.SUBJECT), ofEachSubject));
  }

  /** Seeds 7 and 17 and the named ones have each stalled for want of another rule. */
  static IntStream seeds() {
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("seeds", 30)), IntStream.of(38, 539, 638))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyWaitEnds(int seed) {
    var random = new SplittableRandom(seed);
    start(random, seed % 5 != 0);
    int upgradeStep = seed % 3 == 0 ? 0 : STEPS - 1 - random.nextInt(12);
    for (int step = 0; step < STEPS; step++) {
      rig.clusterFormat = step < upgradeStep ? 6 : 7;
      takeStep(random, step);
    }
    assertThatAllIsWorkedOff(seed);
  }

  /** What waits for home must not use up the room of what it waits for. */
  @ParameterizedTest
  @MethodSource("seeds")
  void alsoWhereFewHoldsMayEndAtOnce(int seed) {
    var random = new SplittableRandom(seed);
    rig = new Rig(9, 1 << random.nextInt(3));
    start(random, true);
    for (int step = 0; step < 2 * STEPS; step++) {
      takeStep(random, step);
      // Long enough for a claim to be given up, if home is away.
      rig.passWithoutRest(random.nextInt(12) == 0 ? 700 : 0);
    }
    assertThatAllIsWorkedOff(seed);
  }

  private void start(SplittableRandom random, boolean split) {
    PLANS.forEach(each -> rig.ask(PlanChange.put(each, false, 0)));
    PlansTest.put(rig, EDIT.onPlan(randomPlan(random)));
    if (split) {
      rig.split(3);
      rig.settle();
    }
  }

  private void takeStep(SplittableRandom random, int step) {
    story.add("%n%d, format %d: ".formatted(rig.millis() - Rig.START_MS, rig.clusterFormat));
    story.add(random.nextInt(5) == 0 ? fault(random) : call(random, "call" + step));
    rig.passWithoutRest(1 + random.nextInt(1 << random.nextInt(8)));
  }

  private void assertThatAllIsWorkedOff(int seed) {
    rig.ranges.forEach(range -> range.frozen = false);
    rig.skipTo(rig.millis() + 3_000);
    for (int waited = 0; waited < 200 && isAnythingDue(); waited++) {
      rig.passWithoutRest(100);
    }
    assertThat(isAnythingDue()).as("seed %d: %s", seed, String.join("", story)).isFalse();
    assertThat(PlansTest.decided(rig, new Request.ReadUsage(SHOP, null)))
        .as("seed %d", seed)
        .isInstanceOf(Answer.Usage.class);
  }

  private boolean isAnythingDue() {
    LedgerState home = ledger(rig.ranges.getFirst());
    var account = Objects.requireNonNull(home.accounts().find(Position.home(SHOP), SHOP));
    return account.dueAtMs() <= rig.millis()
        || account.hasCredit()
        || account.settledVersion() < account.limitSet().version()
        || rig.ranges.stream().anyMatch(range -> ledger(range).holds().size() > 0);
  }

  private static LedgerState ledger(Rig.Range range) {
    return ((RangeMachine) range.machine).ledger().state();
  }

  private String fault(SplittableRandom random) {
    int index = random.nextInt(rig.ranges.size());
    Rig.Range range = rig.ranges.get(index);
    switch (random.nextInt(5)) {
      case 0 -> {
        range.frozen = true;
        return "range %d freezes".formatted(index);
      }
      case 1 -> {
        range.changeLeader(random.nextBoolean());
        return "range %d gets a new leader".formatted(index);
      }
      case 2 -> {
        rig.skipTo(rig.millis() + (random.nextInt(4) == 0 ? 59_000 : random.nextInt(1_500)));
        return "an outage";
      }
      default -> {
        rig.ranges.forEach(each -> each.frozen = false);
        return "all are back";
      }
    }
  }

  private String call(SplittableRandom random, String key) {
    Request request = request(random, key);
    rig.send(request);
    return request.toString();
  }

  private Request request(SplittableRandom random, String key) {
    String name = random.nextInt(4) == 0 ? "calls" : "tokens";
    long amount = 10L * (1 + random.nextInt(20));
    long soonMs = rig.millis() + 1 + random.nextInt(1 << (6 + random.nextInt(6)));
    int kind = random.nextInt(14);
    if (kind < 2) {
      return new Request.Grant(SHOP, name, key, 5 * amount, kind == 0 ? Answer.NEVER : soonMs);
    } else if (kind < 5) {
      var put = new WorkspaceChange.Put(EDIT.onPlan(randomPlan(random)), kind == 2 ? null : soonMs);
      return new WorkspaceChange(SHOP, put, ChangeTerms.of(0));
    } else if (kind == 5) {
      return new Request.TakeBack(SHOP, name, "call" + random.nextInt(STEPS / 2));
    } else if (kind < 10 || holds.isEmpty()) {
      Party party = Party.of("user" + random.nextInt(6));
      Amounts held = Amounts.of(name, amount / 4);
      Decide reserve = Decide.reserve(SHOP, key, held, soonMs - rig.millis());
      holds.add(name.equals("calls") ? reserve : reserve.by(party));
      return holds.getLast();
    }
    Decide hold = holds.get(Math.max(0, holds.size() - 1 - random.nextInt(3)));
    Amounts work = Amounts.of(hold.amounts().get("calls") > 0 ? "calls" : "tokens", amount);
    return kind < 12
        ? Decide.report(SHOP, hold.key(), work, 1)
        : Decide.commit(SHOP, hold.key(), work);
  }

  private static String randomPlan(SplittableRandom random) {
    return PLANS.get(random.nextInt(PLANS.size())).name();
  }
}
