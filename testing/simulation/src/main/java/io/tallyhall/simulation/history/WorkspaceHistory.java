package io.tallyhall.simulation.history;

import static io.tallyhall.audit.history.AuditSettings.NEVER;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.limits.SentChanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a history says of one workspace. Unlike the audit, it lets keys and changes be in doubt. */
public final class WorkspaceHistory {
  /** A limit that is put again under its name with another spec is another one. */
  public record Limit(String name, LimitSpec spec) {}

  private final String name;
  private final List<KeyOutcome> keys = new ArrayList<>();
  private final Map<Limit, SentChanges> limits = new LinkedHashMap<>();
  private final List<Exchange> grants = new ArrayList<>();

  /** {@code attempts} are in the order in which they began. */
  WorkspaceHistory(String name, List<Exchange> attempts, AuditSettings settings) {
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

  /** Every attempt of every grant. */
  public List<Exchange> grants() {
    return grants;
  }

  /** Its largest size, with every grant that was ever sent. */
  public long largestEver(Limit limit) {
    return changesOf(limit).largestSize()
        + grants.stream()
            .map(Exchange::request)
            .distinct()
            .map(Request.Grant.class::cast)
            .filter(grant -> grant.name().equals(limit.name()))
            .mapToLong(Request.Grant::amount)
            .sum();
  }

  private void addChange(List<Exchange> attempts) {
    long sentAt = attempts.getFirst().start();
    long doneAt =
        attempts.stream()
            .filter(attempt -> attempt.status() == Status.OK)
            .mapToLong(Exchange::end)
            .min()
            .orElse(NEVER);
    boolean inDoubt =
        attempts.stream().allMatch(a -> a.answer() == null || a.answer() instanceof Answer.Retry);
    if (doneAt == NEVER && !inDoubt) {
      return;
    }
    var change = (Request.LimitChange) attempts.getFirst().request();
    LimitSpec spec = change instanceof Request.PutLimit put ? put.spec() : null;
    limits.forEach(
        (limit, changes) -> {
          if (limit.name().equals(change.name()) && !limit.spec().equals(spec)) {
            changes.delete(sentAt, doneAt);
          }
        });
    if (change instanceof Request.PutLimit put) {
      limits
          .computeIfAbsent(new Limit(put.name(), put.spec()), _ -> new SentChanges())
          .put(put.size(), sentAt, doneAt);
    }
  }
}
