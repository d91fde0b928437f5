package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.Lane;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.stats.Waits;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a plan's workspaces: limits, then shards, then what was spent beforehand. */
final class SetUp {
  private static final int SPLITS_AT_ONCE = 8;
  private static final String PLAN = "bench";

  private final RunPlan plan;
  private final TargetCluster cluster;
  private final Generator generator;
  private final PrintStream out;
  private final long beganMs = System.currentTimeMillis();
  private final LongAdder historyCharged = new LongAdder();

  SetUp(RunPlan plan, TargetCluster cluster, Generator generator, PrintStream out) {
    this.plan = plan;
    this.cluster = cluster;
    this.generator = generator;
    this.out = out;
  }

  void run() throws IOException, InterruptedException {
    putLimits();
    for (GroupPlan group : plan.groups) {
      if (group.group.defaultPlan()) {
        giveDefaultPlan(group);
      }
      if (group.group.shards() > 0) {
        // Every part pins a shared workspace, or its history could split it first.
        split(cluster, group, group.ours(), group.group.shards(), 0);
      }
    }
    generator.runForTenants(this::spend);
    if (plan.groups.stream().anyMatch(group -> group.group.history() > 0)) {
      chargeHistory();
    }
    generator.runForTenants((_, group, tenant) -> itemise(group, tenant));
    generator.connect();
  }

  private static Stream<UnmeasuredCall> itemise(GroupPlan group, Tenant tenant) {
    if (group.group.labels() == 0) {
      return Stream.of();
    }
    Request put = WorkspaceChange.put(tenant.workspace(), WorkspaceEdit.NONE.itemising(true), -1);
    return Stream.of(UnmeasuredCall.expecting(Status.OK, put, (_, _, _) -> {}));
  }

  /**
   * Tells the audit of this part's history, which other parts can count on from {@code heardAt}.
   */
  void noteHistory(long heardAt) {
    generator.runForTenants(
        (lane, group, tenant) -> {
          Map<String, Long> history = new TreeMap<>();
          group
              .historyAmounts
              .toMap()
              .forEach((meter, amount) -> history.put(meter, amount * group.ownHistory(tenant)));
          lane.recorder.spentBy(
              tenant.audited,
              Amounts.of(history),
              beganMs,
              tenant.sender == Tenant.Sender.ALL_PARTS ? heardAt : -AuditSettings.NEVER);
          return Stream.of();
        });
  }

  /** Splits the workspaces that this part keeps. */
  static void split(TargetCluster cluster, GroupPlan group, int ways, double stallS)
      throws IOException, InterruptedException {
    split(cluster, group, group.tenants.stream().filter(group::keeps).toList(), ways, stallS);
  }

  /** A spread that the file fixes is pinned, so that only events change it. */
  private static void split(
      TargetCluster cluster, GroupPlan group, List<Tenant> tenants, int ways, double stallS)
      throws IOException, InterruptedException {
    List<Callable<Boolean>> splits = new ArrayList<>();
    for (Tenant tenant : tenants) {
      Map<String, Object> body =
          new HashMap<>(Map.of("workspace", tenant.workspace(), "ways", ways));
      if (group.group.shards() > 0) {
        body.put("pin", true);
      }
      if (group.group.servers() > 0) {
        body.put("servers", Math.min(ways, group.group.servers()));
      }
      if (stallS > 0) {
        body.put("stall_ms", Math.round(stallS * 1_000));
      }
      splits.add(
          () -> {
            cluster.post("/v1/admin/split", body);
            return true;
          });
    }
    int atOnce = stallS > 0 ? Math.max(1, splits.size()) : SPLITS_AT_ONCE;
    try (ExecutorService threads =
        Executors.newFixedThreadPool(atOnce, Thread.ofVirtual().factory())) {
      for (Future<Boolean> split : threads.invokeAll(splits)) {
        if (split.state() == Future.State.FAILED) {
          throw new IOException(split.exceptionNow().getMessage(), split.exceptionNow());
        }
      }
    }
  }

  /** A call's wait runs from its first send, so it leaves out the time spent queued here. */
  private void putLimits() {
    List<Waits> byLane = Stream.generate(Waits::new).limit(generator.laneCount()).toList();
    long began = System.nanoTime();
    generator.runForTenants(
        (lane, group, tenant) -> putLimits(group, tenant, byLane.get(lane.index)));
    long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
    Waits waits = new Waits();
    byLane.forEach(waits::add);
    out.printf(
        Locale.ROOT,
        "put %,d limits in %d ms; p50 %.1f ms, p99 %.1f ms%n",
        waits.decided(),
        tookMs,
        waits.percentileMs(50),
        waits.percentileMs(99));
  }

  /** Parts that share a workspace all send the same requests, which take effect once. */
  private Stream<UnmeasuredCall> putLimits(GroupPlan group, Tenant tenant, Waits waits) {
    List<UnmeasuredCall> puts = notePuts(group, tenant, waits).toList();
    return group.group.defaultPlan() ? Stream.of() : puts.stream();
  }

  /** Each workspace gets its limits with a first charge, of nothing. */
  private void giveDefaultPlan(GroupPlan wanted) {
    Tenant any = wanted.tenants.getFirst();
    List<PlanLimit> limits =
        IntStream.range(0, wanted.specs.size())
            .mapToObj(
                i -> new PlanLimit(wanted.specs.get(i).meter(), wanted.specs.get(i), any.sizes[i]))
            .toList();
    changePlan(PlanChange.put(new Plan(PLAN, limits, false, 0), true, 0));
    Amounts nothing =
        Amounts.of(
            limits.stream()
                .filter(limit -> limit.spec().isPooled())
                .findFirst()
                .orElseThrow()
                .name(),
            0);
    LongAdder charged = new LongAdder();
    long began = System.nanoTime();
    generator.runForTenants(
        (_, group, tenant) ->
            group.equals(wanted)
                ? Stream.of(
                    UnmeasuredCall.expecting(
                        Status.ALLOWED,
                        Decide.charge(tenant.workspace(), "first", nothing),
                        (_, _, _) -> charged.increment()))
                : Stream.of());
    out.printf(
        Locale.ROOT,
        "gave %,d workspaces the default plan in %d ms%n",
        charged.sum(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
  }

  private void changePlan(PlanChange change) {
    AtomicBoolean sent = new AtomicBoolean();
    generator.runForTenants(
        (_, _, _) ->
            sent.getAndSet(true)
                ? Stream.of()
                : Stream.of(UnmeasuredCall.expecting(Status.OK, change, (_, _, _) -> {})));
  }

  /** Tells the audit of each limit. */
  private Stream<UnmeasuredCall> notePuts(GroupPlan group, Tenant tenant, Waits waits) {
    return IntStream.range(0, group.specs.size())
        .mapToObj(
            i -> {
              LimitSpec spec = group.specs.get(i);
              tenant
                  .audited
                  .put(spec.meter(), spec, tenant.sizes[i], -AuditSettings.NEVER)
                  .acknowledge(-AuditSettings.NEVER);
              Request put =
                  new Request.PutLimit(
                      tenant.workspace(), spec.meter(), spec, tenant.sizes[i], null, i + 1L);
              return UnmeasuredCall.expecting(
                  Status.OK, put, (_, sentAt, now) -> waits.record(now - sentAt));
            });
  }

  private Stream<UnmeasuredCall> spend(Lane lane, GroupPlan group, Tenant tenant) {
    Map<String, Long> spent = new TreeMap<>();
    for (int i = 0; i < group.specs.size(); i++) {
      String meter = group.specs.get(i).meter();

      if (tenant.spent[i] > 0) {
        spent.put(meter, tenant.spent[i]);
      }
    }
    if (group.keeps(tenant)) {
      // It falls in the period that is current now; the closing reads hold the cluster to that.
      lane.recorder.spentBefore(tenant.audited, Amounts.of(spent), System.currentTimeMillis());
    }
    if (spent.isEmpty()) {
      return Stream.of();
    }
    Request charge = Decide.charge(tenant.workspace(), "spent beforehand", Amounts.of(spent));
    return Stream.of(UnmeasuredCall.expecting(Status.ALLOWED, charge, (_, _, _) -> {}));
  }

  private void chargeHistory() {
    long began = System.nanoTime();
    try (var ticker = Executors.newSingleThreadScheduledExecutor()) {
      Runnable report =
          () ->
              out.printf(
                  Locale.ROOT,
                  "charged %,d keys of history in %.1f s%n",
                  historyCharged.sum(),
                  (System.nanoTime() - began) / 1e9);
      var _ = ticker.scheduleAtFixedRate(report, 5, 5, TimeUnit.SECONDS);
      generator.run(HistoryCharges::new);
      report.run();
    }
  }

  /** One lane's share of every workspace's history, made one key at a time. */
  private final class HistoryCharges implements Iterator<UnmeasuredCall> {
    private final Lane lane;
    private final Iterator<Map.Entry<GroupPlan, Tenant>> workspaces =
        plan.groups.stream()
            .flatMap(group -> group.ours().stream().map(tenant -> Map.entry(group, tenant)))
            .iterator();
    private Map.@Nullable Entry<GroupPlan, Tenant> current;
    private long next;

    private long end;

    HistoryCharges(Lane lane) {
      this.lane = lane;
    }

    @Override
    public boolean hasNext() {
      while (next >= end && workspaces.hasNext()) {
        current = workspaces.next();
        next = lane.index;
        end = current.getKey().ownHistory(current.getValue());
      }
      return next < end;
    }

    @Override
    public UnmeasuredCall next() {
      GroupPlan group = requireNonNull(current).getKey();
      Tenant tenant = current.getValue();
      Request charge =
          Decide.charge(tenant.workspace(), group.historyKey(tenant, next), group.historyAmounts);
      next += generator.laneCount();
      return UnmeasuredCall.expecting(
          Status.ALLOWED, charge, (_, _, _) -> historyCharged.increment());
    }
  }
}
