package io.tallyhall.simulation.history;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.limits.SentChanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a history says of one workspace. Unlike the audit, it lets keys and changes be in doubt. */
public final class WorkspaceHistory {
  /** A limit that is put again under its name with another spec is another one. */
  public record Limit(String name, LimitSpec spec) {}

  /**
   * A PUT, DELETE or grant that was made, or may have been.
   *
   * @param acknowledged the first attempt to say so
   */
  public record Change(Request.OnWorkspace request, long sentAt, @Nullable Exchange acknowledged) {
    public long doneAt() {
      return acknowledged == null ? NEVER : acknowledged.end();
    }

    public String limitName() {
      return request instanceof Request.Grant grant
          ? grant.name()
          : ((Request.LimitChange) request).name();
    }
  }

  private final String name;
  private final long itemisesFrom;
  private final List<KeyOutcome> keys = new ArrayList<>();
  private final Map<Limit, SentChanges> limits = new LinkedHashMap<>();
  private final List<Exchange> grants = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Change> overrides = new ArrayList<>();

  /** {@code attempts} are in the order in which they began. */
  WorkspaceHistory(
      String name, List<Exchange> attempts, AuditSettings settings, long itemisesFrom) {
    this.itemisesFrom = itemisesFrom;
    this.name = name;
    Map<String, List<Exchange>> byKey = new LinkedHashMap<>();
    Map<Long, List<Exchange>> byChange = new LinkedHashMap<>();
    for (Exchange attempt : attempts) {
      switch (attempt.request()) {
        case Request.Decide decide when decide.op() != Op.CHECK ->
            byKey.computeIfAbsent(decide.key(), _ -> new ArrayList<>()).add(attempt);
        case Request.LimitChange change ->
            byChange.computeIfAbsent(change.changeId(), _ -> new ArrayList<>()).add(attempt);
        case Request.Grant _ -> grants.add(attempt);
        default -> {}
      }
    }
    byKey.values().forEach(ofKey -> keys.add(new KeyOutcome(ofKey, settings)));
    byChange.values().forEach(this::addChange);
    grants.stream()
        .collect(groupingBy(Exchange::request, LinkedHashMap::new, toList()))
        .values()
        .forEach(ofGrant -> changes.add(changeOf(ofGrant, Status.GRANTED)));
  }

  /** When it was acknowledged that the workspace itemises, if it does. */
  public long itemisesFrom() {
    return itemisesFrom;
  }

  public String name() {
    return name;
  }

  public Bounds bounds() {
    return Bounds.ofWorkspace(Position.home(name));
  }

  public List<KeyOutcome> keys() {
    return keys;
  }

  public Map<Limit, SentChanges> limits() {
    return limits;
  }

  /** Empty for a limit that was never put. */
  public SentChanges changesOf(Limit limit) {
    return limits.getOrDefault(limit, new SentChanges());
  }

  public List<Change> changes() {
    return changes;
  }

  /** In order. They are not among the {@link #changes}. */
  public List<Change> overrides() {
    return overrides;
  }

  /** The parties of that level that have a key. */
  public List<Party> partiesOf(Per level) {
    return Stream.concat(
            Stream.of(Party.NONE),
            keys.stream()
                .map(key -> key.admission == null ? Party.NONE : key.admission.party().upTo(level)))
        .filter(party -> party.level() == level)
        .distinct()
        .toList();
  }

  /** Every attempt of every grant. */
  public List<Exchange> grants() {
    return grants;
  }

  /** Its largest size, with every grant that was ever sent. */
  public long largestEver(Limit limit) {
    return overrides.stream()
            .map(it -> (SetOverride) it.request())
            .filter(it -> it.name().equals(limit.name()))
            .mapToLong(it -> requireNonNullElse(it.size(), 0L))
            .reduce(changesOf(limit).largestSize(), Math::max)
        + grants.stream()
            .map(Exchange::request)
            .distinct()
            .map(Request.Grant.class::cast)
            .filter(grant -> grant.name().equals(limit.name()))
            .mapToLong(Request.Grant::amount)
            .sum();
  }

  private static Change changeOf(List<Exchange> attempts, Status done) {
    return new Change(
        (Request.OnWorkspace) attempts.getFirst().request(),
        attempts.getFirst().start(),
        attempts.stream()
            .filter(attempt -> attempt.status() == done)
            .min(Comparator.comparingLong(Exchange::end))
            .orElse(null));
  }

  private void addChange(List<Exchange> attempts) {
    Change made = changeOf(attempts, Status.OK);
    long sentAt = made.sentAt();
    long doneAt = made.doneAt();
    boolean inDoubt =
        attempts.stream().allMatch(a -> a.answer() == null || a.answer() instanceof Answer.Retry);
    if (doneAt == NEVER && !inDoubt) {
      return;
    }
    if (made.request() instanceof SetOverride) {
      overrides.add(made);
      return;
    }
    changes.add(made);
    var change = (Request.LimitChange) attempts.getFirst().request();
    LimitSpec spec = change instanceof Request.PutLimit put ? put.spec() : null;
    limits.forEach(
        (limit, sent) -> {
          if (limit.name().equals(change.name()) && !limit.spec().equals(spec)) {
            sent.delete(sentAt, doneAt);
          }
        });
    if (change instanceof Request.PutLimit put) {
      limits
          .computeIfAbsent(new Limit(put.name(), put.spec()), _ -> new SentChanges())
          .put(put.size(), sentAt, doneAt);
    }
  }
}
