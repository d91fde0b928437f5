package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A workspace under audit, and what was done to its limits. A change must be noted before the
 * answers that depend on it. Changes may come from any thread. A limit may be replaced only by one
 * on the same meter whose periods never start at the same instants.
 */
public final class AuditedWorkspace {
  /** Says where a limit's periods lie. */
  @FunctionalInterface
  public interface PeriodSource {
    LongFunction<AuditedPeriod> of(String workspace, String limit, LimitSpec spec);
  }

  final int id;
  final String label;
  final boolean shared;
  final List<AuditedLimit> limits = new CopyOnWriteArrayList<>();

  private final String name;
  private final PeriodSource periods;

  /** By limit name, whatever the spec, so a replacement leaves no gap in these. */
  private final Map<String, SentChanges> changesByName = new ConcurrentHashMap<>(2);

  public AuditedWorkspace(int id, String name, String label, boolean shared, PeriodSource periods) {
    this.id = id;
    this.name = name;
    this.label = label;
    this.shared = shared;
    this.periods = periods;
  }

  public String name() {
    return name;
  }

  /** Notes that a limit is being created or resized. */
  public SentChange put(String limitName, LimitSpec spec, long size, long sentAt) {
    return put(limitName, spec, size, sentAt, NEVER);
  }

  /** Notes that a limit was created, resized or replaced. */
  public synchronized SentChange put(
      String limitName, LimitSpec spec, long size, long sentAt, long acknowledgedAt) {
    AuditedLimit limit = null;
    for (AuditedLimit namesake : named(limitName)) {
      if (namesake.spec().equals(spec)) {
        limit = namesake;
      } else {
        namesake.changes().delete(sentAt, acknowledgedAt);
      }
    }
    if (limit == null) {
      limit =
          new AuditedLimit(
              limits.size(),
              limitName,
              spec,
              periods.of(name, limitName, spec),
              new SentChanges(),
              new ArrayList<>());
      limits.add(limit);
    }
    SentChange change = SentChange.of(size, false, sentAt, acknowledgedAt);
    limit.changes().all.add(change);
    changesByName.computeIfAbsent(limitName, _ -> new SentChanges()).all.add(change);
    return change;
  }

  public synchronized void delete(String limitName, long sentAt, long acknowledgedAt) {
    named(limitName).forEach(limit -> limit.changes().delete(sentAt, acknowledgedAt));
    requireNonNull(changesByName.get(limitName)).delete(sentAt, acknowledgedAt);
  }

  /** Notes a grant. Returns false if it names a period that no such limit has. */
  public synchronized boolean grant(
      String limitName, Answer.Granted granted, long sentAt, long acknowledgedAt) {
    AuditedLimit limit = named(limitName, granted.periodStartMs());
    if (limit == null || !limit.startsPeriodAt(granted.periodStartMs())) {
      return false;
    }
    SentChange grant = SentChange.of(granted.amount(), false, sentAt, acknowledgedAt);
    grant.periodStartMs = limit.periodAt(granted.periodStartMs()).startMs();
    limit.grants().add(grant);
    return true;
  }

  List<String> limitNames() {
    return limits.stream().map(AuditedLimit::name).distinct().toList();
  }

  List<AuditedLimit> named(String limitName) {
    return limits.stream().filter(limit -> limit.name().equals(limitName)).toList();
  }

  /** The one whose periods have that boundary, or else the first; null if there is none. */
  @Nullable AuditedLimit named(String limitName, long boundaryMs) {
    AuditedLimit found = null;
    for (AuditedLimit limit : limits) {
      if (limit.name().equals(limitName) && (found == null || limit.hasBoundaryAt(boundaryMs))) {
        found = limit;
      }
    }
    return found;
  }

  boolean nameMustExist(String limitName, long from, long to) {
    return requireNonNull(changesByName.get(limitName)).mustExist(from, to);
  }
}
