package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RandomRestores.pass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Op;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores random customers with their logs. Unless the restore names a workspace, all that callers
 * can read of it must be as in the old cluster, and so must the answers to later calls. Of one that
 * it names, the other periods must be so.
 */
class RestoredCustomersTest {
  private static final int CUSTOMERS_A_SEED = 25;
  private static final int ROUNDS = 8;

  /** From this seed on, the customers are busy, and four times as many. */
  private static final int BUSY = 100_000;

  /** From this seed on, and as far beyond {@link #BUSY}, large holds are in no log. */
  private static final int HIDING = 50_000;

  /**
   * From this seed up to {@link #HIDING}, customers work while the backup runs, some PUTs have no
   * version, and some limits come without their times.
   */
  private static final int AWKWARD = 20_000;

  /** Over all the usual seeds. A restore that names everything would pass otherwise. */
  private static final double LEAST_EXACT_SHARE = 0.42;

  private static final long MINUTE_MS = 60_000;

  private static final RandomRestores COMPARED = new RandomRestores();

  private final List<RandomCustomer> customers = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();
  private long backedUpMs;
  private boolean isAwkward;

  static IntStream seeds() {
    return RandomRestores.seeds(
        IntStream.of(
            15,
            25,
            26,
            28,
            39,
            45,
            53,
            1_019,
            1_175,
            2_017,
            2_066,
            2_087,
            3_068,
            3_070,
            4_059,
            4_135,
            4_168,
            AWKWARD,
            AWKWARD + 1,
            AWKWARD + 2,
            AWKWARD + 3,
            HIDING,
            HIDING + 1,
            HIDING + 18,
            BUSY));
  }

  @AfterAll
  static void enoughWereExact() {
    COMPARED.show();
    assertThat(COMPARED.shareOf("alike"))
        .isGreaterThan(RandomRestores.areUsual() ? LEAST_EXACT_SHARE : 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachIsAsItWasOrIsNamed(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    MemoryAccess old = new MemoryAccess(3, seed, random.nextLong(3_600_000));
    long startMs = old.cluster.clock().wallMillis();
    CustomerView before = new CustomerView(old);
    for (Plan plan : RandomCustomer.PLANS) {
      old.ask(PlanChange.put(plan, plan.equals(RandomCustomer.PLANS.getFirst()), 0));
    }
    int count = CUSTOMERS_A_SEED * (seed >= BUSY ? 4 : 1);
    int rounds = ROUNDS * (seed >= BUSY ? 2 : 1);
    isAwkward = seed >= AWKWARD && seed < HIDING;
    for (int i = 0; i < count; i++) {
      customers.add(
          new RandomCustomer("w" + seed + "-" + i, old, random.split(), seed >= BUSY, isAwkward));
    }
    run(old, random, rounds, customers.subList(0, count / 2));
    customers
        .subList(0, 3)
        .forEach(it -> old.admin(new AdminRequest.Split(it.workspace, 3, null, 0)));
    MemoryDisk folder = new MemoryDisk(random.split());
    List<RandomCustomer> full = isAwkward ? workDuringTheBackup(old, random) : List.of();
    Backup.take(old, folder, new Backup.Options(8_000_000, false, 0), random, _ -> {});
    old.onCall = (_, _) -> {};
    customers.forEach(RandomCustomer::noteBackup);
    backedUpMs = old.cluster.clock().wallMillis();
    boolean hidesHolds = seed % BUSY >= HIDING;
    if (hidesHolds) {
      customers.forEach(RandomCustomer::hideHolds);
    }
    run(old, random, hidesHolds ? rounds / 2 : rounds, customers);
    customers.forEach(RandomCustomer::finish);
    customers.addAll(full);
    if (isAwkward) {
      customers.add(new RandomCustomer("late", old, new SplittableRandom(seed), false, false));
      customers.getLast().beginWithItsOwnLimit();
    }
    if (hidesHolds) {
      pass(random.nextLong(MINUTE_MS), old);
      customers.forEach(RandomCustomer::releaseHiddenHolds);
    }

    List<String> sent =
        customers.stream().flatMap(it -> before.alertsOf(it.workspace).stream()).toList();
    MemoryAccess copy = new MemoryAccess(3, seed + 1, old.millis());
    CustomerView after = new CustomerView(copy);
    Restore.Result result =
        Restore.run(copy, folder, logs().runAt(copy.cluster.clock().wallMillis()), _ -> {});
    assertThat(result.leftOut()).isEmpty();
    List<Undetermined> named = result.undetermined();
    Map<RandomCustomer, List<Undetermined>> inDoubt = new LinkedHashMap<>();
    for (RandomCustomer customer : List.copyOf(customers)) {
      List<Undetermined> doubts =
          named.stream().filter(it -> it.workspace().equals(customer.workspace)).toList();
      COMPARED.count(
          doubts.isEmpty() ? "alike" : doubts.getFirst().missing().replaceAll("step \\d+", "it"));
      if (!doubts.isEmpty()) {
        customers.remove(customer);
        customer.note("NAMED " + doubts);
        inDoubt.put(customer, doubts);
      }
    }
    assertThat(customers.size()).as("the customers that are not named").isPositive();

    pass(RandomCustomer.LONGEST_HOLD_MS + MINUTE_MS, old, copy);
    for (RandomCustomer customer : customers) {
      awaitACalmMoment(customer, old, copy);
      long nowMs = old.cluster.clock().wallMillis();
      Map<String, Object> was = before.read(customer, startMs, nowMs);
      Map<String, Object> is = after.read(customer, startMs, nowMs);
      // An alert may come again, but only under its old id.
      after.alertsOf(customer.workspace).stream()
          .filter(alert -> before.lacks(alert, customer))
          .forEach(
              alert -> is.put("alert " + alert, "none of " + before.alertsOf(customer.workspace)));
      before.alertsOf(customer.workspace).stream()
          .filter(alert -> !sent.contains(alert) && after.lacks(alert, customer))
          .forEach(alert -> was.put("alert " + alert, "sent"));
      awaitACalmMoment(customer, old, copy);
      was.putAll(before.undo(customer));
      is.putAll(after.undo(customer));
      compare(customer, was, is);
    }
    inDoubt.forEach(
        (customer, doubts) -> {
          awaitACalmMoment(customer, old, copy);
          long nowMs = old.cluster.clock().wallMillis();
          compare(
              customer,
              before.readBills(customer, startMs, nowMs, doubts),
              after.readBills(customer, startMs, nowMs, doubts));
        });
    assertThat(differences).withFailMessage(() -> String.join("\n", differences)).isEmpty();
  }

  /** Returns more customers, who are at their limits and do nothing after the backup. */
  private List<RandomCustomer> workDuringTheBackup(MemoryAccess old, SplittableRandom random) {
    List<RandomCustomer> full = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      full.add(new RandomCustomer("full-" + i, old, random.split(), false, false));
      old.ask(
          new WorkspaceChange(
              "full-" + i,
              new WorkspaceChange.Put(WorkspaceEdit.NONE.onPlan("large"), null),
              ChangeTerms.of(0)));
      old.admin(new AdminRequest.Split("full-" + i, 4, true, 0));
      full.getLast().fillWithHolds();
    }
    old.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position at)) {
            full.stream()
                .filter(it -> Position.home(it.workspace).equals(at.firstOfWorkspace()))
                .forEach(RandomCustomer::passRoomOn);
            customers.get(random.nextInt(3)).step();
          }
        };
    return full;
  }

  private static void run(
      MemoryAccess cluster, SplittableRandom random, int rounds, List<RandomCustomer> some) {
    for (int round = 0; round < rounds; round++) {
      pass(random.nextLong(1_000, 25_000L * ROUNDS / rounds), cluster);
      some.forEach(RandomCustomer::step);
    }
    pass(1_000, cluster);
  }

  /** No period may end between the two clusters' reads. */
  private static void awaitACalmMoment(
      RandomCustomer customer, MemoryAccess old, MemoryAccess copy) {
    do {
      pass(500, old, copy);
    } while (customer.isNearABoundary());
  }

  private Restore.Options logs() {
    List<RandomCustomer> undated =
        customers.stream().filter(RandomCustomer::onlyAddsLimits).toList();
    return new Restore.Options(
            customers.stream().flatMap(this::workOf).toList(),
            undated.stream()
                .flatMap(it -> RestoreRig.limitRows(it.cluster, it.workspace).stream())
                .toList(),
            false,
            Zones.UTC_ONLY)
        .withChanges(
            customers.stream()
                .filter(it -> !undated.contains(it))
                .flatMap(it -> it.changes.stream())
                .toList(),
            RandomCustomer.CLOCK_ERROR_MS)
        .guessing();
  }

  /** Every other customer logs no later hold that billed nothing, except as its first call. */
  private Stream<WorkLine> workOf(RandomCustomer customer) {
    long firstMs = customer.work.stream().mapToLong(WorkLine::timeMs).min().orElse(0);
    long loggedUntilMs =
        customers.indexOf(customer) % 2 == 0 ? Long.MAX_VALUE : Math.max(firstMs, backedUpMs);
    // A release voids its key's reports, so it is logged if they are.
    List<String> reported =
        customer.work.stream().filter(it -> it.op() == Op.REPORT).map(WorkLine::key).toList();
    return customer.work.stream()
        .filter(
            it ->
                it.op() != Op.RELEASE
                    || it.timeMs() <= loggedUntilMs
                    || reported.contains(it.key()));
  }

  private void compare(RandomCustomer customer, Map<String, Object> was, Map<String, Object> is) {
    List<String> unlike =
        Stream.concat(was.keySet().stream(), is.keySet().stream())
            .distinct()
            .filter(what -> !Objects.equals(was.get(what), is.get(what)))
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
