package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores random customers with whole logs. Unless the restore names a workspace, all that callers
 * can read of it must be as in the old cluster, and so must the answers to later calls. {@code
 * -Drestore.seed} and {@code -Drestore.seeds} choose other customers.
 */
class RestoredCustomersTest {
  private static final int CUSTOMERS_A_SEED = 25;
  private static final int ROUNDS = 8;
  private static final long CLOCK_ERROR_MS = 50;
  private static final long MINUTE_MS = 60_000;

  private static final Map<String, Integer> COUNTS = new ConcurrentSkipListMap<>();

  private final List<RandomCustomer> customers = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();

  static IntStream seeds() {
    int first = Integer.getInteger("restore.seed", 0);
    return IntStream.range(first, first + Integer.getInteger("restore.seeds", 12));
  }

  @AfterAll
  static void showWhatWasCompared() {
    System.out.println("Restored customers: " + COUNTS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachIsAsItWasOrIsNamed(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    MemoryAccess old = new MemoryAccess(3, seed, random.nextLong(3_600_000));
    CustomerView before = new CustomerView(old);
    for (Plan plan : RandomCustomer.PLANS) {
      old.ask(PlanChange.put(plan, plan.equals(RandomCustomer.PLANS.getFirst()), 0));
    }
    for (int i = 0; i < CUSTOMERS_A_SEED; i++) {
      customers.add(new RandomCustomer("w" + seed + "-" + i, old, random.split()));
    }
    run(old, random, customers.subList(0, CUSTOMERS_A_SEED / 2));
    MemoryDisk folder = new MemoryDisk(random.split());
    Backup.take(old, folder, new Backup.Options(8_000_000, false, 0), random, _ -> {});
    customers.forEach(customer -> customer.note("BACKUP"));
    run(old, random, customers);
    customers.forEach(RandomCustomer::finish);

    MemoryAccess copy = new MemoryAccess(3, seed + 1, old.millis());
    CustomerView after = new CustomerView(copy);
    List<Undetermined> named = Restore.run(copy, folder, logs(), _ -> {}).undetermined();
    named.forEach(it -> COUNTS.merge(it.missing().replaceAll("step \\d+", "it"), 1, Integer::sum));
    customers.removeIf(
        it -> named.stream().anyMatch(doubt -> doubt.workspace().equals(it.workspace)));
    // One whose only calls were denied is in no log, and gets the default plan again.
    customers.removeIf(it -> it.work.isEmpty() && it.changes.isEmpty());
    COUNTS.merge("compared", customers.size(), Integer::sum);
    assertThat(customers.size())
        .as("the customers that are not named")
        .isGreaterThan(CUSTOMERS_A_SEED / 2);

    pass(RandomCustomer.LONGEST_HOLD_MS + MINUTE_MS, old, copy);
    for (RandomCustomer customer : customers) {
      awaitACalmMoment(customer, old, copy);
      long nowMs = old.cluster.clock().wallMillis();
      Map<String, Object> was = before.read(customer, nowMs);
      Map<String, Object> is = after.read(customer, nowMs);
      // An alert may come again, but only under its old id.
      after.alertsOf(customer.workspace).stream()
          .filter(alert -> !before.alertsOf(customer.workspace).contains(alert))
          .forEach(
              alert -> is.put("alert " + alert, "none of " + before.alertsOf(customer.workspace)));
      was.putAll(before.undo(customer));
      is.putAll(after.undo(customer));
      compare(customer, was, is);
    }
    assertThat(differences).withFailMessage(() -> String.join("\n", differences)).isEmpty();
  }

  private static void run(
      MemoryAccess cluster, SplittableRandom random, List<RandomCustomer> some) {
    for (int round = 0; round < ROUNDS; round++) {
      pass(random.nextLong(1_000, 25_000), cluster);
      some.forEach(RandomCustomer::step);
    }
    pass(1_000, cluster);
  }

  /** In short strides, so that nothing comes due during an outage. The clocks end alike. */
  private static void pass(long millis, MemoryAccess... clusters) {
    long endMs = Stream.of(clusters).mapToLong(MemoryAccess::millis).max().orElseThrow() + millis;
    for (MemoryAccess cluster : clusters) {
      while (cluster.millis() < endMs) {
        cluster.cluster.clock().advanceMillis(Math.min(200, endMs - cluster.millis()));
        cluster.pause(10 * MemoryAccess.STEP_MS);
      }
    }
  }

  /** No period may end between the two clusters' reads. */
  private static void awaitACalmMoment(
      RandomCustomer customer, MemoryAccess old, MemoryAccess copy) {
    do {
      pass(1_000, old, copy);
    } while (isNearABoundary(customer, old));
  }

  private static boolean isNearABoundary(RandomCustomer customer, MemoryAccess cluster) {
    long nowMs = cluster.cluster.clock().wallMillis();
    return cluster.ask(new Request.ReadUsage(customer.workspace, null, true))
            instanceof Answer.Usage usage
        && usage.limits().stream()
            .anyMatch(it -> it.periodEndMs() < nowMs + 5_000 || it.periodStartMs() > nowMs - 2_000);
  }

  private Restore.Options logs() {
    return RestoreRig.billing(customers.stream().flatMap(it -> it.work.stream()).toList())
        .withChanges(customers.stream().flatMap(it -> it.changes.stream()).toList(), CLOCK_ERROR_MS)
        .guessing();
  }

  /** A limit that came or went as a period began may have an empty row in it, or none. */
  private static boolean isOnlyAnEmptyRow(@Nullable Object was, @Nullable Object is) {
    return Stream.of(was, is)
        .allMatch(
            row -> row == null || row.toString().contains("used 0, overage 0, held 0, refunded 0"));
  }

  private void compare(RandomCustomer customer, Map<String, Object> was, Map<String, Object> is) {
    List<String> unlike =
        Stream.concat(was.keySet().stream(), is.keySet().stream())
            .distinct()
            .filter(what -> !Objects.equals(was.get(what), is.get(what)))
            .filter(what -> !isOnlyAnEmptyRow(was.get(what), is.get(what)))
            .map(
                what ->
                    "DIFFERS: %s was %s, and is %s".formatted(what, was.get(what), is.get(what)))
            .toList();
    if (!unlike.isEmpty()) {
      differences.add("The story of " + customer.workspace);
      differences.addAll(customer.story);
      differences.addAll(unlike);
    }
  }
}
