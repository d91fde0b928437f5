package io.tallyhall.bench.plan;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.audit.limits.AuditedWorkspace;
import io.tallyhall.bench.workload.Group;
import io.tallyhall.bench.workload.KeyShapes;
import io.tallyhall.bench.workload.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A group as this process runs it. Each limit has a meter of its own, so that each can be spent
 * beforehand by itself; a request names all of them.
 */
public final class GroupPlan {
  /** Caps the history of a group whose own limits would forget it within a minute. */
  public static final String HISTORY_METER = "history";

  public final Group group;
  public final List<Tenant> tenants = new ArrayList<>();
  public final List<LimitSpec> specs = new ArrayList<>();
  public final Amounts historyAmounts;
  public final Parties parties;

  private final RunPlan plan;
  private final String keyHead;
  private final double stretchS;
  private final Weights[] traffic;
  private final int[] hottest;
  private final Weights history;
  private final Labels[] labels;

  GroupPlan(RunPlan plan, Group group, Popularity popularity, Tenant.Sender[] senders, long seed) {
    this.plan = plan;
    this.group = group;
    keyHead = group.keys().head();
    parties = new Parties(group.subjects());
    labels = IntStream.range(0, group.labels()).mapToObj(plan::labelsOf).toArray(Labels[]::new);
    stretchS = popularity.stretchS;
    hottest = popularity.hottest();
    Map<String, Long> historyMeters = new TreeMap<>();
    for (int i = 0; i < group.limits().size(); i++) {
      Group.Limit limit = group.limits().get(i);
      String meter =
          (limit.unit() == Group.Unit.REQUEST ? "requests" : "tokens") + (i == 0 ? "" : i);
      specs.add(
          new LimitSpec(meter, limit.period(), "UTC", plan.anchorMs(group, i), limit.level())
              .withSliding(limit.sliding())
              .withSoft(limit.soft())
              .withAlertAt(limit.percentages()));
      if (limit.period() != PeriodKind.MINUTE && specs.getLast().takesGrants()) {
        historyMeters.put(meter, 1L);
      }
    }
    if (historyMeters.isEmpty() && group.history() > 0) {
      historyMeters.put(HISTORY_METER, 1L);
      specs.add(LimitSpec.of(HISTORY_METER, PeriodKind.LIFETIME));
    }
    historyAmounts = Amounts.of(historyMeters);
    addTenants(popularity, senders, new SplittableRandom(seed));
    history =
        new Weights(tenants.stream().mapToDouble(tenant -> (double) ownHistory(tenant)).toArray());
    traffic = Arrays.stream(popularity.weights).map(this::ours).toArray(Weights[]::new);
  }

  /** The fraction of the group's arrivals that this process sends at that time. */
  public double share(double timeS) {
    return trafficAt(timeS).total();
  }

  public Tenant pick(double timeS, RandomGenerator random) {
    return tenants.get(trafficAt(timeS).pick(random));
  }

  public Tenant hottest(double timeS) {
    return tenants.get(hottest[stretchAt(timeS)]);
  }

  /** The fraction of the group's history that this process charges and replays. */
  public double historyShare() {
    return history.total() / Math.max(1, plan.scaled(group.history()));
  }

  /** How many keys of a workspace's history this process charges. */
  public long ownHistory(Tenant tenant) {
    return switch (tenant.sender) {
      case THIS_PART -> tenant.history;
      case ALL_PARTS -> Math.ceilDiv(tenant.history - plan.part.number() + 1, plan.part.of());
      case ANOTHER_PART -> 0;
    };
  }

  public Tenant pickByHistory(RandomGenerator random) {
    return tenants.get(history.pick(random));
  }

  /** The workspaces that this process sends to and audits. */
  public List<Tenant> ours() {
    return tenants.stream().filter(it -> it.sender != Tenant.Sender.ANOTHER_PART).toList();
  }

  /** Whether this process does for the workspace what must be done once. */
  public boolean keeps(Tenant tenant) {
    return tenant.sender == Tenant.Sender.THIS_PART
        || (tenant.sender == Tenant.Sender.ALL_PARTS && plan.part.first());
  }

  /** What a request of that amount costs, with {@code more} added on every meter. */
  public Amounts amounts(long amount, long more) {
    List<Group.Limit> limits = group.limits();
    if (limits.size() == 1) {
      return Amounts.of(specs.getFirst().meter(), limits.getFirst().cost(amount) + more);
    }
    Map<String, Long> byMeter = new TreeMap<>();
    for (int i = 0; i < limits.size(); i++) {
      byMeter.put(specs.get(i).meter(), limits.get(i).cost(amount) + more);
    }
    return Amounts.of(byMeter);
  }

  /** The same key always gets the same labels. */
  public Request.Decide labelled(Request.Decide request) {
    return labels.length == 0
        ? request
        : request.labelled(labels[Math.floorMod(request.key().hashCode(), labels.length)]);
  }

  /** One of this process's own, by an index below {@link #ownHistory}. */
  public String historyKey(Tenant tenant, long index) {
    Part part = tenant.sender == Tenant.Sender.ALL_PARTS ? plan.part : Part.WHOLE;
    return key(tenant, index * part.of() + part.number() - 1, plan.periodsBeginMs);
  }

  /** A fresh key; {@code unique} is above any history's numbers, and never given twice. */
  public String newKey(Tenant tenant, long unique, long epochMs) {
    if (group.keys().shape() != KeyShapes.Shape.SEQUENTIAL) {
      return key(tenant, unique, epochMs);
    }
    long count = tenant.sequence.getAndIncrement();
    boolean shared = tenant.sender == Tenant.Sender.ALL_PARTS;
    long next = shared ? count * plan.part.of() + plan.part.number() - 1 : count;
    return key(tenant, tenant.history + next, epochMs);
  }

  private String key(Tenant tenant, long number, long epochMs) {
    String tail = group.keys().tail(tenant.keySeed, number, epochMs);
    return keyHead.isEmpty() ? tail : keyHead + tail;
  }

  private Weights trafficAt(double timeS) {
    return traffic[stretchAt(timeS)];
  }

  private int stretchAt(double timeS) {
    return Math.min(traffic.length - 1, (int) (timeS / stretchS));
  }

  private Weights ours(double[] weights) {
    double[] ours = new double[weights.length];
    Arrays.setAll(
        ours,
        i ->
            switch (tenants.get(i).sender) {
              case THIS_PART -> weights[i];
              case ALL_PARTS -> weights[i] / plan.part.of();
              case ANOTHER_PART -> 0;
            });
    return new Weights(ours);
  }

  private void addTenants(Popularity popularity, Tenant.Sender[] senders, RandomGenerator seeds) {
    Group.Holds holds = group.holds();
    double spending =
        group.mix().charge()
            + group.mix().record()
            + (holds == null ? 0 : group.mix().reserve() * holds.commit());
    double meanAmount = group.amount().mean();
    long totalHistory = plan.scaled(group.history());
    double weightSoFar = 0;
    long historySoFar = 0;
    for (int i = 0; i < group.count(); i++) {
      weightSoFar += popularity.weights[0][i];
      long through =
          i == group.count() - 1 ? totalHistory : (long) (Math.min(1, weightSoFar) * totalHistory);
      long[] sizes = new long[specs.size()];
      long[] spent = new long[specs.size()];
      double requests = popularity.expected[i] * plan.scale * spending;
      for (int j = 0; j < specs.size(); j++) {
        if (j < group.limits().size()) {
          Group.Limit limit = group.limits().get(j);
          sizes[j] =
              size(limit, limit.unit() == Group.Unit.REQUEST ? requests : requests * meanAmount);
          spent[j] = limit.period() == PeriodKind.MINUTE ? 0 : Math.round(sizes[j] * limit.used());
        }
        long grown = sizes[j] + historyAmounts.get(specs.get(j).meter()) * (through - historySoFar);
        sizes[j] = Math.min(grown, Rules.MAX_AMOUNT);
      }
      String workspace = "%s-%s-%d".formatted(plan.runName, group.name(), i);
      AuditedWorkspace audited =
          plan.audit.workspace(workspace, group.name(), senders[i] == Tenant.Sender.ALL_PARTS);
      if (group.subjects() != null) {
        audited.follow(parties.followed());
      }
      tenants.add(
          new Tenant(audited, senders[i], through - historySoFar, sizes, spent, seeds.nextLong()));
      historySoFar = through;
    }
  }

  private long size(Group.Limit limit, double demand) {
    Long size = limit.size();
    if (size != null) {
      return size;
    }
    double covering = Math.ceil(requireNonNull(limit.cover()) * demand / (1 - limit.used()));
    if (covering > Rules.MAX_AMOUNT) {
      throw new IllegalArgumentException(
          group.name() + ": cover and used make a limit above 2^53 - 1");
    }
    return (long) covering;
  }
}
