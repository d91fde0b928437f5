package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Moment;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes of a whole workspace that its image lacks into the PUTs and DELETEs that they
 * made. Besides the logged ones, those are the default plan, applies, and a change that waited.
 */
final class WorkspaceReplay {
  /** How long after its instant a change that waited may have reached every holder. */
  private static final long DUE_SLACK_MS = 1_000;

  private record Occasion(
      String place, long sentAtMs, long timeMs, List<WorkspaceLine.Row> usage) {}

  private final String workspace;
  private final MergeInput input;
  private final PlanHistory plans;
  private final MergedBudgets budgets;
  private final ChangeKeys keys;
  private final MissingChanges.Clocks clocks;
  private final Doubts doubts;
  private final LimitHistory trial;
  private final List<ChangeLine> made = new ArrayList<>();
  private final Queue<PlanHistory.Span> applies;
  private final List<LoggedChange> log;

  /** The missing changes of single limits, which come between; null until one is needed. */
  private @Nullable Queue<TimedChange> ofLimits;

  private long firstWorkMs;
  private long reachedMs;
  private @Nullable String lacking;

  WorkspaceReplay(
      String workspace,
      MergeInput input,
      PlanHistory plans,
      MergedBudgets budgets,
      ChangeKeys keys,
      MissingChanges.Clocks clocks,
      Doubts doubts,
      List<LoggedChange> log) {
    this.workspace = workspace;
    this.input = input;
    this.plans = plans;
    this.budgets = budgets;
    this.keys = keys;
    this.clocks = clocks;
    this.doubts = doubts;
    this.log = log;
    trial = new LimitHistory(budgets.imagedLimits());
    applies = new ArrayDeque<>(plans.applies());
  }

  /** The log, with those lines added. {@code toBill} is in order of time. */
  List<LoggedChange> expand(List<WorkLine> toBill, MergeReport report) {
    firstWorkMs = toBill.isEmpty() ? Answer.NEVER : toBill.getFirst().timeMs();
    for (WorkspaceLine line : missingLines()) {
      makeUnaskedUntil(line.timeMs());
      report.attempt(line.place(), () -> make(line));
    }
    makeUnaskedUntil(input.timeMs());
    if (lacking != null) {
      for (Limit limit : trial.latest().remembered()) {
        doubts.add(limit.name(), clocks.imageMs(), Doubts.FROM_THEN_ON, lacking);
      }
    }
    return Stream.concat(log.stream(), made.stream()).toList();
  }

  /** As the last change left them; null if no change of the whole workspace was made again. */
  @Nullable WorkspaceSettings settings() {
    if (ofLimits == null) {
      return null;
    }
    return limitsAt(input.timeMs()).settings();
  }

  private List<WorkspaceLine> missingLines() {
    long imaged = budgets.imagedLimits().settings().version();
    List<WorkspaceLine> missing = new ArrayList<>();
    for (LoggedChange each : log) {
      // A far older line is from before an earlier restore or a purge, after which versions repeat.
      if (each instanceof WorkspaceLine line
          && line.timeMs() + clocks.errorMs()
              >= Math.max(clocks.restoredAtMs(), clocks.imageMs() - Rules.MAX_TTL_MS)) {
        if (line.version() > imaged) {
          missing.add(line);
        } else if (line.version() < imaged
            && line.sentAtMs() > clocks.imageMs() + Rules.MAX_TTL_MS) {
          lacking = "a backup from after the purge that came before " + line.place();
        }
      }
    }
    missing.sort(
        Comparator.comparingLong(WorkspaceLine::version).thenComparingLong(WorkspaceLine::timeMs));
    return missing;
  }

  private void make(WorkspaceLine line) {
    WorkspaceChange.Action action = line.request().action();
    Plan plan =
        action instanceof WorkspaceChange.Put put && put.edit().plan() != null
            ? plans.edition(put.edit().plan(), line.planVersion())
            : null;
    if (line.version() > limitsAt(line.timeMs()).settings().version() + 1) {
      // A first call that billed nothing may have brought it.
      giveDefaultBy(line.sentAtMs());
    }
    Transition change =
        Transition.of(
            budgets.changeRule(), limitsAt(line.timeMs()), action, plan, momentAt(line.timeMs()));
    if (change.settings().version() != line.version()) {
      lacking =
          "a change of the workspace, or the order of those near %s, whose version %d does not follow from %d"
              .formatted(line.place(), line.version(), change.before().settings().version());
    }
    make(change, new Occasion(line.place(), line.sentAtMs(), line.timeMs(), line.usage()));
    trial.define(change.settings().withVersion(line.version()), reachedMs);
    keys.add(line, trial.latest().settings().view());
  }

  private void makeUnaskedUntil(long untilMs) {
    while (true) {
      WorkspaceSettings settings = trial.latest().settings();
      long dueMs = settings.scheduled() == null ? Answer.NEVER : settings.dueAtMs();
      long appliedMs = applies.isEmpty() ? Answer.NEVER : applies.element().throughMs();
      long nextMs = Math.min(firstWorkMs, Math.min(dueMs, appliedMs));
      if (nextMs > untilMs) {
        return;
      } else if (nextMs == firstWorkMs) {
        firstWorkMs = Answer.NEVER;
        giveDefaultBy(nextMs);
      } else if (nextMs == dueMs) {
        make(
            Transition.ofDue(budgets.changeRule(), limitsAt(dueMs), momentAt(dueMs)),
            unasked("its pending change", dueMs, dueMs + DUE_SLACK_MS));
      } else {
        apply(applies.remove());
      }
    }
  }

  private void apply(PlanHistory.Span apply) {
    if (!Transition.ofApplied(budgets.changeRule(), trial.latest(), apply.plan())
        .changesNothing()) {
      Transition change =
          Transition.ofApplied(budgets.changeRule(), limitsAt(apply.throughMs()), apply.plan());
      if (change.refusal() == null) {
        make(change, unasked(apply.place(), apply.fromMs(), apply.throughMs()));
      }
    }
  }

  /** It is dated so early that it races none of the work, all of which came after it. */
  private void giveDefaultBy(long timeMs) {
    List<PlanHistory.Span> defaults =
        plans.defaultsBetween(clocks.imageMs(), timeMs + clocks.errorMs());
    if (defaults.isEmpty()
        || !trial.latest().takesDefaultPlan()
        || !limitsAt(timeMs + clocks.errorMs()).takesDefaultPlan()) {
      return;
    }
    if (defaults.size() > 1) {
      lacking = "a put_workspace line for the default plan that it got, since the default changed";
    }
    long atMs = Math.max(timeMs - 1, clocks.imageMs()) - clocks.errorMs();
    PlanHistory.Span last = defaults.getLast();
    make(
        Transition.ofDefault(budgets.changeRule(), trial.latest(), last.plan()),
        new Occasion(last.place(), atMs, atMs, List.of()));
  }

  private Occasion unasked(String place, long fromMs, long throughMs) {
    return new Occasion(
        place,
        Math.max(fromMs, clocks.imageMs()),
        Math.max(throughMs, clocks.imageMs()),
        List.of());
  }

  private void make(Transition change, Occasion occasion) {
    reachedMs = Math.max(reachedMs, occasion.timeMs);
    String refusal = change.refusal();
    if (refusal != null && change.before().settings().dueAtMs() <= occasion.timeMs) {
      trial.define(change.before().settings().withScheduledRefused(refusal), reachedMs);
      return;
    }
    change
        .deletes()
        .forEach(name -> add(new Request.DeleteLimit(workspace, name, null, 0), occasion));
    for (PlanLimit put : change.puts()) {
      ChangeLine line =
          add(
              new Request.PutLimit(workspace, put.name(), put.spec(), put.size(), null, 0)
                  .replacing(),
              occasion);
      Limit continued = change.continuedBy(put);
      if (continued != null) {
        budgets.takeovers().add(line, continued.spec());
      }
    }
    trial.define(change.settings(), reachedMs);
  }

  private ChangeLine add(Request.LimitChange change, Occasion occasion) {
    trial.change(change, reachedMs);
    Optional<WorkspaceLine.Row> row =
        occasion.usage.stream().filter(each -> each.name().equals(change.name())).findFirst();
    var line =
        new ChangeLine(
            occasion.place,
            change,
            occasion.sentAtMs,
            occasion.timeMs,
            trial.latest().versionOf(change.name()),
            row.map(WorkspaceLine.Row::periodStartMs).orElse(null),
            row.map(WorkspaceLine.Row::limit).orElse(null),
            row.map(WorkspaceLine.Row::used).orElse(null));
    made.add(line);
    return line;
  }

  /** The real replay of these changes reports what is wrong with them. */
  private LimitSet limitsAt(long timeMs) {
    if (ofLimits == null) {
      List<ChangeLine> lines =
          log.stream().filter(ChangeLine.class::isInstance).map(ChangeLine.class::cast).toList();
      ofLimits =
          new ArrayDeque<>(
              MissingChanges.of(lines, budgets, keys, clocks, new Doubts(), new MergeReport())
                  .missing);
    }
    while (!ofLimits.isEmpty() && ofLimits.element().atMs() <= timeMs) {
      TimedChange next = ofLimits.remove();
      reachedMs = Math.max(reachedMs, next.atMs());
      long version =
          Math.max(next.line().version(), trial.latest().versionOf(next.line().name()) + 1);
      new MergeReport()
          .attempt(
              "",
              () ->
                  trial.make(
                      next.within(reachedMs, reachedMs, reachedMs).as(version, false), true));
    }
    return trial.latest();
  }

  /** The new cluster goes on with a purge, by its own retention. */
  private static Moment momentAt(long timeMs) {
    return new Moment(timeMs, 0, true);
  }
}
