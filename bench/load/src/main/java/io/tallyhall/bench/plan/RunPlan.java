package io.tallyhall.bench.plan;

import io.tallyhall.api.Labels;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.audit.Audit;
import io.tallyhall.bench.workload.Event;
import io.tallyhall.bench.workload.Group;
import io.tallyhall.bench.workload.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * What one process does in one run. Every part works out the same plan by itself.
 *
 * <p>A workspace's traffic comes from a single part, which then audits it alone and exactly. Only
 * the few workspaces that are too hot for that are shared, so little evidence has to be merged.
 */
public final class RunPlan {
  /** A workspace with more than this fraction of one part's load is sent to by all parts. */
  private static final double SHARED_ABOVE = 0.25;

  public final Workload workload;
  public final double scale;
  public final Part part;
  public final String runName;
  public final Audit audit;
  public final List<GroupPlan> groups = new ArrayList<>();

  final long periodsBeginMs;

  /** The value of a label that tells this process's rows from any others in the feed. */
  private final String sender;

  private volatile long zeroMs;

  /**
   * @param periodsBeginMs when the hourly and longer periods begin
   * @param zeroMs time zero; it matters only if {@link #needsFixedZero}
   */
  public RunPlan(
      Workload workload,
      double scale,
      Part part,
      String runName,
      long periodsBeginMs,
      long zeroMs,
      Audit audit) {
    this.workload = workload;
    this.scale = scale;
    this.part = part;
    this.runName = runName;
    sender = runName + "-" + part.number();
    this.periodsBeginMs = periodsBeginMs;
    this.zeroMs = zeroMs;
    this.audit = audit;
    SplittableRandom seeds = new SplittableRandom(workload.seed());
    List<Popularity> popularity =
        workload.groups().stream()
            .map(group -> new Popularity(group, workload.durationS(), seeds.nextLong()))
            .toList();
    double perPart =
        popularity.stream().flatMapToDouble(it -> Arrays.stream(it.expected)).sum() / part.of();
    double[] loads = new double[part.of()];
    for (int i = 0; i < popularity.size(); i++) {
      Tenant.Sender[] senders = assign(popularity.get(i).expected, perPart, loads);
      groups.add(
          new GroupPlan(
              this, workload.groups().get(i), popularity.get(i), senders, seeds.nextLong()));
    }
  }

  /**
   * Whether limits must be anchored to time zero, which then has to be chosen before they are put.
   */
  public static boolean needsFixedZero(Workload workload) {
    return workload.events().stream().anyMatch(Event.Rollover.class::isInstance)
        || workload.groups().stream()
            .flatMap(group -> group.limits().stream())
            .anyMatch(limit -> limit.period() == PeriodKind.MINUTE);
  }

  public GroupPlan group(String name) {
    return groups.stream().filter(it -> it.group.name().equals(name)).findFirst().orElseThrow();
  }

  public long sharedWorkspaces() {
    return groups.stream()
        .flatMap(group -> group.tenants.stream())
        .filter(it -> it.sender == Tenant.Sender.ALL_PARTS)
        .count();
  }

  /** Counts scale, rounded up. */
  public long scaled(long count) {
    return BigDecimal.valueOf(scale)
        .multiply(BigDecimal.valueOf(count))
        .setScale(0, RoundingMode.CEILING)
        .longValue();
  }

  /** Fixes time zero, once set-up is over. */
  public void startsAt(long epochMs) {
    zeroMs = epochMs;
  }

  /** The instant that many seconds into the run. */
  public long epochMs(double timeS) {
    return zeroMs + Math.round(timeS * 1_000);
  }

  /** A limit's first rollover is prearranged through its anchor. */
  long anchorMs(Group group, int limit) {
    return workload.events(Event.Rollover.class, group).stream()
        .filter(event -> event.limit() == limit)
        .findFirst()
        .map(event -> epochMs(event.atS()))
        .orElse(group.limits().get(limit).period() == PeriodKind.MINUTE ? zeroMs : periodsBeginMs);
  }

  private Tenant.Sender[] assign(double[] expected, double perPart, double[] loads) {
    Tenant.Sender[] senders = new Tenant.Sender[expected.length];
    for (int i = 0; i < expected.length; i++) {
      if (part.of() > 1 && expected[i] > SHARED_ABOVE * perPart) {
        senders[i] = Tenant.Sender.ALL_PARTS;
        continue;
      }
      int lightest = 0;
      for (int other = 1; other < loads.length; other++) {
        lightest = loads[other] < loads[lightest] ? other : lightest;
      }
      loads[lightest] += expected[i];
      senders[i] =
          lightest == part.number() - 1 ? Tenant.Sender.THIS_PART : Tenant.Sender.ANOTHER_PART;
    }
    return senders;
  }

  public boolean hasSent(Labels labels) {
    return sender.equals(labels.toMap().get("sender"));
  }

  Labels labelsOf(int model) {
    return Labels.of(Map.of("model", "model-" + model, "sender", sender));
  }
}
