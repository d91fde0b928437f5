package io.tallyhall.audit.limits;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.SetOverride;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace under audit, and what was done to its limits. A change must be noted before the
 * answers that depend on it. Changes may come from any thread. A limit may be replaced only by one
 * on the same meter whose periods never start at the same instants.
 *
 * <p>A limit for each subject or member is audited as one limit for each party that is followed. A
 * view is a workspace that has only the limits which one party meets or reads.
 */
public final class AuditedWorkspace {
  /** Says where a limit's periods lie. */
  @FunctionalInterface
  public interface PeriodSource {
    LongFunction<AuditedPeriod> of(String workspace, String limit, LimitSpec spec);
  }

  /** The subject and member that stand for all that are not followed. */
  private static final String OTHERS = "all others";

  final int id;
  final String label;
  final boolean shared;
  final List<AuditedLimit> limits = new CopyOnWriteArrayList<>();

  private final String name;
  private final PeriodSource periods;
  private static final Party UNFOLLOWED = Party.of(OTHERS, OTHERS);

  /** By limit name, whatever the spec, so a replacement leaves no gap in these. */
  private Map<String, SentChanges> changesByName = new ConcurrentHashMap<>(2);

  private Set<Party> followed = Set.of();
  private final Map<List<Party>, AuditedWorkspace> views = new ConcurrentHashMap<>();

  /** By a limit's index. */
  private final Map<Integer, Long> overrides = new HashMap<>();

  private final Map<String, Long> sizes = new HashMap<>();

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

  /**
   * Must come before the first limit for each subject or member, in the same order in every
   * process.
   */
  public void follow(Collection<Party> parties) {
    followed = new LinkedHashSet<>(followed);
    Stream.concat(Stream.of(UNFOLLOWED), parties.stream())
        .forEach(party -> followed.addAll(List.of(party.upTo(Per.SUBJECT), party)));
  }

  /** The view with the limits that a request of that party meets. */
  public AuditedWorkspace metBy(Party party) {
    return view(party, true);
  }

  /** The view with the limits that a read of that party's usage shows. */
  public AuditedWorkspace readBy(Party party) {
    return view(party, false);
  }

  /** The view that has each limit once. */
  public AuditedWorkspace asListed() {
    return followed.isEmpty() ? this : metBy(UNFOLLOWED);
  }

  private AuditedWorkspace view(Party party, boolean withWiderLevels) {
    if (followed.isEmpty()) {
      return this;
    }
    Stream<Party> levels =
        withWiderLevels ? Stream.of(Per.values()).map(party::upTo) : Stream.of(party);
    return views.computeIfAbsent(levels.map(this::counterOf).toList(), this::newView);
  }

  private Party counterOf(Party party) {
    return party.isNone() || followed.contains(party) ? party : UNFOLLOWED.upTo(party.level());
  }

  private AuditedWorkspace newView(List<Party> parties) {
    var view = new AuditedWorkspace(id, name, label, shared, periods);
    view.changesByName = changesByName;
    for (AuditedLimit limit : limits) {
      if (parties.contains(limit.party())) {
        view.limits.add(limit);
      }
    }
    return view;
  }

  /** Notes that a limit is being created or resized. */
  public SentChange put(String limitName, LimitSpec spec, long size, long sentAt) {
    return put(limitName, spec, size, sentAt, NEVER);
  }

  /** Notes that a limit was created, resized or replaced. */
  public synchronized SentChange put(
      String limitName, LimitSpec spec, long size, long sentAt, long acknowledgedAt) {
    if (named(limitName).stream().noneMatch(namesake -> namesake.spec().equals(spec))) {
      add(limitName, spec);
    }
    SentChange change = SentChange.of(size, false, sentAt, acknowledgedAt);
    Map<Party, Long> inherited = new HashMap<>();
    for (AuditedLimit namesake : named(limitName)) {
      if (!namesake.spec().equals(spec)) {
        namesake.changes().delete(sentAt, acknowledgedAt);
        Long override = overrides.remove(namesake.index());
        if (override != null
            && spec.equals(
                namesake
                    .spec()
                    .withCalendar(spec.timeZone(), spec.anchorMs())
                    .withSoft(spec.soft()))) {
          inherited.put(namesake.party(), override);
        }
      }
    }
    for (AuditedLimit limit : named(limitName)) {
      if (limit.spec().equals(spec)) {
        Long override = overrides.computeIfAbsent(limit.index(), _ -> inherited.get(limit.party()));
        limit
            .changes()
            .all
            .add(
                override == null ? change : SentChange.of(override, false, sentAt, acknowledgedAt));
      }
    }
    sizes.put(limitName, size);
    changesByName.computeIfAbsent(limitName, _ -> new SentChanges()).all.add(change);
    return change;
  }

  private void add(String limitName, LimitSpec spec) {
    for (Party party : spec.isPooled() ? Set.of(Party.NONE) : followed) {
      if (party.level() == spec.per()) {
        limits.add(
            new AuditedLimit(
                limits.size(),
                limitName,
                spec,
                periods.of(name, limitName, spec),
                new SentChanges(),
                new ArrayList<>(),
                party,
                !OTHERS.equals(party.subject())));
      }
    }
    views.clear();
  }

  /**
   * Notes that an override of the limit with that spec was set or ended, after all earlier changes.
   */
  public synchronized void override(
      SetOverride change, LimitSpec spec, long sentAt, long acknowledgedAt) {
    for (AuditedLimit limit : named(change.name())) {
      if (limit.spec().equals(spec) && limit.party().equals(change.party())) {
        overrides.compute(limit.index(), (_, _) -> change.size());
        limit
            .changes()
            .put(
                requireNonNullElse(change.size(), requireNonNull(sizes.get(change.name()))),
                sentAt,
                acknowledgedAt);
      }
    }
  }

  public synchronized void delete(String limitName, long sentAt, long acknowledgedAt) {
    named(limitName).forEach(limit -> limit.changes().delete(sentAt, acknowledgedAt));
    named(limitName).forEach(limit -> overrides.remove(limit.index()));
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

  /** Notes a refund of work with no subject, whose limits have all stood since before it. */
  public synchronized void refund(
      Amounts amounts, long billedAtMs, long refundedAtMs, long sentAt, long acknowledgedAt) {
    for (AuditedLimit limit : limits) {
      long startMs = limit.periodAt(refundedAtMs).startMs();
      if (limit.spec().keepsWork() && limit.periodAt(billedAtMs).startMs() == startMs) {
        grant(
            limit.name(),
            new Answer.Granted(amounts.get(limit.spec().meter()), startMs, false),
            sentAt,
            acknowledgedAt);
      }
    }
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
