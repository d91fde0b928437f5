package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.ledger.Plans;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.StoredPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The old cluster's plans over time: the backup's, and then those of the log of changes. */
final class PlanHistory {
  /** A plan that was the default, or was being applied, at some time between those instants. */
  record Span(String place, Plan plan, long fromMs, long throughMs) {}

  private final Plans last = new Plans();
  private final List<Plan> editions = new ArrayList<>();
  private final List<Span> defaults = new ArrayList<>();
  private final List<Span> applies = new ArrayList<>();

  /**
   * @param imageMs the time of the image that has {@code imaged}; 0 if that is lost
   */
  PlanHistory(Plans imaged, long imageMs, MergeInput input, MergeReport report) {
    List<PlanLine> lines =
        input.changes().stream()
            .filter(PlanLine.class::isInstance)
            .map(PlanLine.class::cast)
            .sorted(Comparator.comparingLong(PlanLine::timeMs))
            .toList();
    imaged.items().forEach(last::add);
    for (PlanLine line : lines) {
      if (line.request().action() instanceof PlanChange.Put put) {
        editions.add(put.content().withVersion(line.version()));
      }
    }
    for (StoredPlan stored : imaged.all()) {
      editions.add(stored.plan());
      Plan applied = stored.applied();
      if (applied != null) {
        editions.add(applied);
        if (lines.stream()
            .noneMatch(
                line ->
                    line.request().action() == PlanChange.Verb.APPLY
                        && line.version() == applied.version())) {
          applies.add(
              new Span(
                  "the apply of " + applied.name(),
                  applied,
                  0,
                  stored.run() == 0 ? imageMs : input.timeMs()));
        }
      }
    }
    noteDefault(0, 0);
    for (PlanLine line : lines) {
      report.attempt(
          line.place(),
          () -> replay(line, line.timeMs() + input.clockErrorMs() >= imageMs, report));
    }
    applies.sort(Comparator.comparingLong(Span::throughMs));
    last.applyAgain();
  }

  List<RestoreItem.OfPlan> items() {
    return last.items();
  }

  /** In the order in which they ended. */
  List<Span> applies() {
    return applies;
  }

  /** Those that may have been the default at some time in between, oldest first. */
  List<Span> defaultsBetween(long fromMs, long throughMs) {
    return defaults.stream()
        .filter(span -> span.fromMs <= throughMs && span.throughMs >= fromMs)
        .toList();
  }

  /** Throws {@link InvalidRequestException} if neither the backup nor the log has it. */
  Plan edition(String name, long version) {
    return find(name, version)
        .orElseThrow(
            () ->
                new InvalidRequestException(
                    "the backup lacks version %d of the plan %s; add its put_plan line"
                        .formatted(version, name)));
  }

  private Optional<Plan> find(String name, long version) {
    return editions.reversed().stream()
        .filter(plan -> plan.name().equals(name) && plan.version() == version)
        .findFirst();
  }

  private void replay(PlanLine line, boolean mayBeMissing, MergeReport report) {
    String name = line.request().plan();
    if (line.request().action() == PlanChange.Verb.APPLY
        && (mayBeMissing || find(name, line.version()).isPresent())) {
      applies.add(
          new Span(line.place(), edition(name, line.version()), line.sentAtMs(), line.timeMs()));
    }
    if (mayBeMissing) {
      last.makeAgain(line.request(), line.version());
      noteDefault(line.sentAtMs(), line.timeMs());
      report.changes++;
    }
  }

  private void noteDefault(long sentAtMs, long timeMs) {
    StoredPlan now = last.theDefault();
    Span before =
        defaults.isEmpty() || defaults.getLast().throughMs != Answer.NEVER
            ? null
            : defaults.getLast();
    if (before != null && now != null && before.plan.equals(now.plan())) {
      return;
    }
    if (before != null) {
      defaults.set(defaults.size() - 1, new Span(before.place, before.plan, before.fromMs, timeMs));
    }
    if (now != null) {
      defaults.add(new Span("the default plan", now.plan(), sentAtMs, Answer.NEVER));
    }
  }
}
