package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RandomRestores.pass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanView;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.PlanLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Salvages a random customer who has lost one range and kept the others, with whole logs. */
class SalvagedCustomersTest {
  private enum Loss {
    HOME,

    /** Its children have some of the keys that it counted. */
    SLICE_THAT_SPLIT,

    /** The folder has its keys. */
    SLICE_AND_ITS_IMAGE
  }

  private static final long CLOCK_ERROR_MS = 50;
  private static final long SALVAGE_MS = 8_000;
  private static final RandomRestores COMPARED = new RandomRestores();

  private final RestoreRig rig = new RestoreRig(6);
  private final MemoryAccess old = rig.source;

  SalvagedCustomersTest() throws IOException {}

  static Stream<Arguments> seeds() {
    return Stream.of(Loss.values())
        .flatMap(
            loss ->
                RandomRestores.seeds(
                        loss == Loss.HOME ? IntStream.of(22, 23, 46, 48, 59) : IntStream.empty())
                    .mapToObj(seed -> Arguments.of(loss, seed)));
  }

  @AfterAll
  static void showWhatWasCompared() {
    COMPARED.show();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachBillAndBalanceIsAsItWasOrIsNamed(Loss loss, int seed) throws IOException {
    var random = new SplittableRandom(seed);
    long startMs = rig.nowMs();
    List<LoggedChange> changes = putPlans();
    var customer = new RandomCustomer("w", old, random.split(), seed % 2 == 1, false);
    if (loss != Loss.HOME) {
      customer.refundOften();
    }
    live(customer, random, 2 + random.nextInt(8));
    rig.splitOnto("w", old.names.subList(0, 3), old.names.subList(3, 6));
    customer.note("SPLIT");
    live(customer, random, 8);
    if (loss == Loss.SLICE_THAT_SPLIT) {
      rig.splitSecondRangeAway("w", old.names.subList(0, 3), old.names.subList(3, 6));
    } else if (loss == Loss.SLICE_AND_ITS_IMAGE) {
      rig.backUp(false);
      rig.damageImageOf("w", 1);
    }
    customer.finish();
    awaitACalmStretch(customer);
    long endMs = rig.nowMs();
    var was = new CustomerView(old).readBills(customer, startMs, endMs, List.of());
    (loss == Loss.HOME ? old.names.subList(0, 3) : old.names.subList(3, 6)).forEach(old::cutPower);
    rig.backUp(true);
    changes.addAll(customer.changes);
    changes.add(new LoggedChange.OfFormat(8, 1));
    MemoryAccess copy = rig.newCluster(0);

    var logs = RestoreRig.billing(customer.work).withChanges(changes, CLOCK_ERROR_MS).guessing();
    List<Undetermined> named = rig.restore(copy, logs).undetermined();

    COMPARED.count(
        named.isEmpty() ? "alike" : named.getFirst().missing().replaceAll("step \\d+", "it"));
    String story = String.join("\n", customer.story);
    var is = new CustomerView(copy).readBills(customer, startMs, endMs, named);

    if (!named.isEmpty()) {
      was.keySet().retainAll(is.keySet());
    }
    assertThat(is).as("%s", story).containsExactlyInAnyOrderEntriesOf(was);
  }

  private List<LoggedChange> putPlans() {
    List<LoggedChange> lines = new ArrayList<>();
    for (Plan plan : RandomCustomer.PLANS) {
      long sentAtMs = rig.nowMs();
      PlanChange put = PlanChange.put(plan, lines.isEmpty(), 0);
      long version = ((PlanView) old.ask(put)).plan().version();
      lines.add(new PlanLine(plan.name(), put, sentAtMs, rig.nowMs(), version));
    }
    return lines;
  }

  private void live(RandomCustomer customer, SplittableRandom random, int steps) {
    for (int step = 0; step < steps; step++) {
      pass(random.nextLong(1_000, 25_000), old);
      customer.step();
    }
  }

  /** No period may end during the salvage. Each minute has its ends at the same seconds. */
  private void awaitACalmStretch(RandomCustomer customer) {
    long calmMs = 0;
    for (int second = 0; second < 120 && calmMs < SALVAGE_MS; second++) {
      pass(1_000, old);
      calmMs = customer.isNearABoundary() ? 0 : calmMs + 1_000;
    }
    pass(61_000 - calmMs, old);
  }
}
