package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.command.StoredPlan;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import io.tallyhall.ledger.state.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The old cluster's plans over time: the backup's, and then those of the log of changes. */
final class PlanHistory {
  /** A plan that was the default, or was being applied, at some time between those instants. */
  record Span(String place, Plan plan, long fromMs, long throughMs) {}

  private static final String EVERY_WORKSPACE = "*";

  private final Plans last = new Plans();
  private final List<Plan> editions = new ArrayList<>();
  private final List<Span> defaults = new ArrayList<>();
  private final List<Span> applies = new ArrayList<>();
  private final Set<Span> incomplete = new HashSet<>();
  private final List<RestoreItem> records = new ArrayList<>();
  private final WorkLog backup;

  /** Until then, the default may have been a plan of which nothing is left. */
  private long unknownUntilMs = Long.MIN_VALUE;

  /**
   * @param imageMs the time of the image that has {@code imaged}; 0 if that is lost
   */
  PlanHistory(Plans imaged, long imageMs, Formats formats, MergeInput input, MergeReport report) {
    List<PlanLine> logged =
        input.changes().stream()
            .filter(PlanLine.class::isInstance)
            .map(PlanLine.class::cast)
            .sorted(Comparator.comparingLong(PlanLine::timeMs))
            .toList();
    List<PlanLine> lines = FilledLines.ofPlans(logged, imaged, imageMs, formats);
    if (!formats.areKnown()) {
      var upgraded =
          new Formats(formats.at(imageMs), List.of(new LoggedChange.OfFormat(7, imageMs)));
      FilledLines.ofPlans(logged, imaged, imageMs, upgraded).stream()
          .filter(Predicate.not(Set.copyOf(lines)::contains))
          .forEach(
              line ->
                  report.undetermined.add(
                      new MergeReport.Undetermined(
                          EVERY_WORKSPACE,
                          "the plan " + line.request().plan(),
                          new Period(line.timeMs(), Doubts.FROM_THEN_ON),
                          Formats.LACKING)));
    }
    backup = input.work();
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
          if (stored.run() == 0 && stored.skipped() > 0) {
            incomplete.add(applies.getLast());
          }
        }
      }
    }
    noteDefault(0, 0);
    var resends = new Resends();
    Map<Boolean, List<PlanLine>> mayBeMissing =
        lines.stream()
            .filter(line -> !resends.isResend(line.request(), line.timeMs()))
            .collect(
                Collectors.partitioningBy(line -> line.timeMs() + input.clockErrorMs() >= imageMs));
    noteEarlierDefaults(requireNonNull(mayBeMissing.get(false)));
    Doubts doubts = new Doubts();
    mayBeMissing.forEach(
        (missing, some) ->
            some.forEach(
                line -> doubts.attempt(line.place(), () -> replay(line, missing, report))));
    doubts.reportLeftOut(EVERY_WORKSPACE, report);
    applies.sort(Comparator.comparingLong(Span::throughMs));
  }

  List<RestoreItem> items() {
    return Stream.concat(last.items().stream(), records.stream()).toList();
  }

  /** A workspace's image may be newer than the plans', whose next version must still be higher. */
  Optional<RestoreItem> makingRoomFor(WorkspaceSettings settings) {
    WorkspaceView view = settings.view();
    long version =
        Math.max(view.planVersion(), view.pending() == null ? 0 : view.pending().planVersion());
    return version > last.lastNumber()
        ? Optional.of(new RestoreItem.OfPlan(null, version))
        : Optional.empty();
  }

  boolean knowsTheDefaultSince(long timeMs) {
    return timeMs >= unknownUntilMs;
  }

  /** In the order in which they ended. */
  List<Span> applies() {
    return applies;
  }

  /** Whether that apply had skipped some workspaces, and no line says when it ended. */
  boolean hasSkippedSome(Span apply) {
    return incomplete.contains(apply);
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
      if (last.makeAgain(line.request(), line.version()) instanceof PlanView view) {
        backup
            .missingRecordOf(line.request(), view.with(List.of()), line.timeMs())
            .ifPresent(records::add);
      }
      if (line.request().action() == PlanChange.Verb.APPLY) {
        last.finishApply(name);
      }
      noteDefault(line.sentAtMs(), line.timeMs());
      report.changes++;
    }
  }

  /** From the lines that the plans' image has. A workspace's image may be older than those. */
  private void noteEarlierDefaults(List<PlanLine> lines) {
    for (PlanLine line : lines) {
      if (line.request().action() instanceof PlanChange.Put put && put.isDefault()) {
        unknownUntilMs = unknownUntilMs == Long.MIN_VALUE ? line.sentAtMs() : unknownUntilMs;
        noteDefault(put.content().withVersion(line.version()), line.sentAtMs(), line.timeMs());
      }
    }
    if (!lines.isEmpty()) {
      noteDefault(lines.getLast().sentAtMs(), lines.getLast().timeMs());
    }
  }

  private void noteDefault(long sentAtMs, long timeMs) {
    StoredPlan stored = last.theDefault();
    noteDefault(stored == null ? null : stored.plan(), sentAtMs, timeMs);
  }

  private void noteDefault(@Nullable Plan now, long sentAtMs, long timeMs) {
    Span before =
        defaults.isEmpty() || defaults.getLast().throughMs != Answer.NEVER
            ? null
            : defaults.getLast();
    if (before != null && before.plan.equals(now)) {
      return;
    }
    if (before != null) {
      defaults.set(defaults.size() - 1, new Span(before.place, before.plan, before.fromMs, timeMs));
    }
    if (now != null) {
      defaults.add(new Span("the default plan", now, sentAtMs, Answer.NEVER));
    }
  }
}
