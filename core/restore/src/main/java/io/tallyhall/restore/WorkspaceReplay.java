package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Moment;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes of a whole workspace that its image lacks into the PUTs and DELETEs that they
 * made. Besides the logged ones, those are the default plan, applies, and a change that waited.
 */
final class WorkspaceReplay {
  /** How long after its instant a change that waited may have been made, before format 7. */
  private static final long DUE_SLACK_MS = 1_000;

  private record Occasion(String place, long sentAtMs, long timeMs, boolean byClustersClock) {

    long atMs() {
      return byClustersClock ? sentAtMs : timeMs;
    }
  }

  private final String workspace;
  private final MergeInput input;
  private final PlanHistory plans;
  private final MergedBudgets budgets;
  private final ChangeKeys keys;
  private final MissingChanges.Clocks clocks;
  private final Doubts doubts;
  private final LimitHistory trial;
  private final List<ChangeLine> made = new ArrayList<>();
  private final Map<ChangeLine, LimitSpec> predecessors = new HashMap<>();
  private final List<SettingsHistory.Change> changesOfSettings = new ArrayList<>();
  private final Queue<PlanHistory.Span> applies;
  private final List<LoggedChange> log;
  private final FilledLines filled;

  /** The missing changes of single limits, which come between; null until one is needed. */
  private @Nullable List<TimedChange> ofLimits;

  /** Null once it is settled whether the workspace got the default plan. */
  private @Nullable SignUp signUp;

  private long firstCallMs;
  private long reachedMs;
  private @Nullable String lacking;

  /** {@code start} is one image's limits, after which it makes the changes again. */
  WorkspaceReplay(
      String workspace,
      MergeInput input,
      PlanHistory plans,
      MergedBudgets budgets,
      LimitSet start,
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
    filled =
        new FilledLines(log, budgets.imagedLimits(), clocks.imageMs(), budgets.formats(), doubts);
    this.log = filled.log();
    trial = new LimitHistory(start);
    applies = new ArrayDeque<>(plans.applies());
  }

  /** In place of {@link #expand}: whether the changes lead to those settings, and so date them. */
  boolean leadsTo(WorkspaceSettings wanted, List<WorkLine> toBill) {
    makeAll(toBill);
    return LoggedChange.only(WorkspaceLine.class, log)
            .anyMatch(it -> it.version() == wanted.version())
        || changesOfSettings.stream().anyMatch(it -> it.settings().equals(wanted));
  }

  /** The log, with those lines added. {@code toBill} is in order of time. */
  List<LoggedChange> expand(List<WorkLine> toBill) {
    makeAll(toBill);
    changesOfSettings.forEach(budgets.settings()::add);
    predecessors.forEach(budgets.events()::notePredecessor);
    filled.addTo(budgets.events(), budgets.formats());
    WorkspaceView imaged = budgets.imagedLimits().settings().view();
    LoggedChange.only(WorkspaceLine.class, log)
        .forEach(line -> keys.addUnlessKnown(line, imaged, budgets.homes().changes()));
    return Stream.concat(filled.log().stream(), made.stream()).toList();
  }

  private void makeAll(List<WorkLine> toBill) {
    Stream<WorkLine> releases =
        input.work().releasesOf(workspace).stream()
            .filter(line -> line.timeMs() >= clocks.imageMs());
    signUp = new SignUp(Stream.concat(toBill.stream(), releases).toList(), log, clocks);
    for (WorkspaceLine line : missingLines()) {
      // A line that skips no version came before any first call that it raced.
      boolean isNext = line.version() <= trial.latest().settings().version() + 1;
      makeUnaskedUntil(
          line.timeMs(), isNext ? line.sentAtMs() - 2 * clocks.errorMs() : line.timeMs());
      doubts.attempt(line.place(), () -> make(line));
    }
    makeUnaskedUntil(input.timeMs(), input.timeMs());
    if (lacking != null) {
      Stream<String> logged = LoggedChange.only(ChangeLine.class, log).map(ChangeLine::name);
      Stream<String> known = trial.latest().remembered().stream().map(Limit::name);
      for (String name : Stream.concat(known, logged).distinct().toList()) {
        doubts.add(name, clocks.imageMs(), Doubts.FROM_THEN_ON, lacking);
      }
    }
    if (ofLimits != null) {
      // The PUTs after the last change of the workspace have met it too.
      limitsAt(input.timeMs());
    }
  }

  /** After {@link #expand}. */
  MissingChanges.Clocks clocks() {
    return clocks.withFirstCallAt(firstCallMs);
  }

  /** As the last change left them; null if no change of the whole workspace was made again. */
  @Nullable WorkspaceSettings settings() {
    if (ofLimits == null) {
      return null;
    }
    return limitsAt(input.timeMs()).settings();
  }

  /** An earlier restore has made or undone the lines from before it, and versions then repeat. */
  private List<WorkspaceLine> missingLines() {
    long imaged = trial.latest().settings().version();
    return LoggedChange.only(WorkspaceLine.class, log)
        .filter(
            it -> it.version() > imaged && it.timeMs() + clocks.errorMs() >= clocks.restoredAtMs())
        .sorted(
            Comparator.comparingLong(WorkspaceLine::version)
                .thenComparingLong(WorkspaceLine::timeMs))
        .toList();
  }

  private void make(WorkspaceLine line) {
    WorkspaceChange.Action action = line.request().action();
    Plan plan =
        action instanceof WorkspaceChange.Put put && put.edit().plan() != null
            ? plans.edition(put.edit().plan(), line.planVersion())
            : null;
    boolean followsAGap = line.version() > limitsAt(line.timeMs()).settings().version() + 1;
    if (followsAGap
        && (budgets.formats().at(line.timeMs()) < 7
            || line.version() >= WorkspaceSettings.VERSION_OF_THE_DEFAULT)) {
      // A first call that billed nothing may have brought it.
      giveDefaultAt(line.sentAtMs() - clocks.errorMs(), false);
    }
    Transition change =
        transitionAt(
            line.timeMs(),
            rule ->
                Transition.of(
                    rule, limitsAt(line.timeMs()), action, plan, momentAt(line.timeMs())));
    if (change.settings().version() != line.version()) {
      lacking =
          "a change of the workspace, or the order of those near %s, whose version %d does not follow from %d"
              .formatted(line.place(), line.version(), change.before().settings().version());
    }
    make(change, new Occasion(line.place(), line.sentAtMs(), line.timeMs(), false));
    trial.define(change.settings().withVersion(line.version()), reachedMs);
    keys.add(line, trial.latest().settings().view());
  }

  /** By the rules of that time. It names the limits on which an upgrade would have told. */
  private Transition transitionAt(long timeMs, Function<ChangeRule, Transition> byRule) {
    Transition change = byRule.apply(budgets.formats().ruleAt(timeMs));
    if (!budgets.formats().areKnown()) {
      Transition upgraded = byRule.apply(ChangeRule.FORMAT_7);
      Stream.concat(change.puts().stream(), upgraded.puts().stream())
          .filter(
              put ->
                  change.puts().contains(put) != upgraded.puts().contains(put)
                      || !Objects.equals(change.continuedBy(put), upgraded.continuedBy(put)))
          .forEach(put -> doubts.add(put.name(), timeMs, Doubts.FROM_THEN_ON, Formats.LACKING));
    }
    return change;
  }

  private void makeUnaskedUntil(long untilMs, long signUpUntilMs) {
    while (true) {
      WorkspaceSettings settings = trial.latest().settings();
      long dueMs = settings.scheduled() == null ? Answer.NEVER : settings.dueAtMs();
      long appliedMs = applies.isEmpty() ? Answer.NEVER : applies.element().throughMs();
      long signUpMs =
          signUp == null || signUp.atMs() > signUpUntilMs ? Answer.NEVER : signUp.atMs();
      long nextMs = Math.min(signUpMs, Math.min(dueMs, appliedMs));
      if (nextMs > untilMs) {
        return;
      } else if (signUp != null && nextMs == signUpMs && nextMs < dueMs) {
        settle(signUp);
        signUp = null;
      } else if (nextMs == dueMs) {
        makePending(dueMs);
      } else {
        apply(applies.remove());
      }
    }
  }

  private void makePending(long dueMs) {
    if (signUp != null && requireNonNull(trial.latest().settings().scheduled()).plan() != null) {
      if (signUp.isShownByAVersion) {
        giveDefaultAt(dueMs - 1, false);
      } else if (defaultsBy(dueMs - 1).stream()
          .flatMap(it -> it.plan().limits().stream())
          .anyMatch(it -> mayHaveRolledOver(it, dueMs - 1))) {
        lacking = "whether a call brought the default plan's rollover before its pending change";
      }
    }
    long slackMs = budgets.formats().at(dueMs) < 7 ? DUE_SLACK_MS : 0;
    make(
        transitionAt(dueMs, rule -> Transition.ofDue(rule, limitsAt(dueMs), momentAt(dueMs))),
        unasked("its pending change", dueMs, dueMs + slackMs, true));
  }

  private void apply(PlanHistory.Span apply) {
    // One that had ended by the image has skipped this workspace, or an earlier restore undid it.
    long endedMs = apply.throughMs() + (plans.hasSkippedSome(apply) ? 0 : clocks.errorMs());
    if (endedMs >= clocks.imageMs()
        && !Transition.ofApplied(
                budgets.formats().ruleAt(apply.throughMs()), trial.latest(), apply.plan())
            .changesNothing()) {
      Transition change =
          transitionAt(
              apply.throughMs(),
              rule -> Transition.ofApplied(rule, limitsAt(apply.throughMs()), apply.plan()));
      if (change.refusal() == null && plans.hasSkippedSome(apply)) {
        lacking =
            "an apply_plan line for " + apply.place() + ", which may have skipped this workspace";
      } else if (change.refusal() == null) {
        make(change, unasked(apply.place(), apply.fromMs(), apply.throughMs(), false));
      }
    }
  }

  private void settle(SignUp start) {
    List<PlanHistory.Span> defaults = defaultsBy(start.atMs());
    if (defaults.isEmpty()) {
      return;
    }
    Plan plan = defaults.getLast().plan();
    List<Plan> editions =
        Stream.concat(
                defaults.stream(),
                applies.stream().filter(it -> it.plan().name().equals(plan.name())))
            .map(PlanHistory.Span::plan)
            .toList();
    SignUp.Verdict verdict =
        start.verdictOn(plan, editions, budgets.formats().ruleAt(start.atMs()));
    boolean byALoggedCall = start.beganWithALoggedCall();
    if (verdict == SignUp.Verdict.UNKNOWN || verdict == SignUp.Verdict.UNDATED) {
      lacking = "a version that tells whether a call brought the default plan before its first PUT";
    }
    if (verdict == SignUp.Verdict.GOT_THE_PLAN
        || (verdict == SignUp.Verdict.UNKNOWN && byALoggedCall)) {
      giveDefaultAt(start.atMs(), byALoggedCall);
      firstCallMs = byALoggedCall ? start.firstCallMs : 0;
    }
  }

  /** Those that the workspace can have got by then, oldest first. */
  private List<PlanHistory.Span> defaultsBy(long timeMs) {
    return trial.latest().takesDefaultPlan()
        ? plans.defaultsBetween(clocks.imageMs(), timeMs + clocks.errorMs())
        : List.of();
  }

  /** Without a logged call, it may have come at any earlier time since the backup. */
  private void giveDefaultAt(long timeMs, boolean byALoggedCall) {
    List<PlanHistory.Span> defaults = defaultsBy(timeMs);
    if (defaults.isEmpty()) {
      return;
    }
    PlanHistory.Span last = defaults.getLast();
    Transition change =
        Transition.ofDefault(budgets.formats().ruleAt(timeMs), limitsAt(timeMs - 1), last.plan());
    if (defaults.size() > 1 || !plans.knowsTheDefaultSince(clocks.imageMs())) {
      lacking = "a put_workspace line for the default plan that it got, since the default changed";
    } else if (!byALoggedCall
        && change.puts().stream().anyMatch(put -> mayHaveRolledOver(put, timeMs))) {
      lacking = "the time of the call that brought the default plan, from which that rolls over";
    }
    make(change, unasked(last.place(), timeMs, timeMs, true));
  }

  private boolean mayHaveRolledOver(PlanLimit limit, long timeMs) {
    if (limit.spec().extras().rollover() == 0) {
      return false;
    }
    Period period = input.calendar().periodWithin(limit.spec(), Period.ALL_TIME, timeMs);
    return period == null || !period.contains(clocks.imageMs());
  }

  private Occasion unasked(String place, long fromMs, long throughMs, boolean byClustersClock) {
    return new Occasion(
        place,
        Math.max(fromMs, clocks.imageMs()),
        Math.max(throughMs, clocks.imageMs()),
        byClustersClock);
  }

  private void make(Transition change, Occasion occasion) {
    reachedMs = Math.max(reachedMs, occasion.atMs());
    String refusal =
        change.puts().stream()
            .filter(
                put ->
                    input.calendar().periodWithin(put.spec(), Period.ALL_TIME, occasion.timeMs)
                            == null
                        && !change.hasUsedTheZoneOf(put))
            .map(Transition::unknownZoneOf)
            .findFirst()
            .orElseGet(change::refusal);
    if (refusal != null && change.before().settings().dueAtMs() <= occasion.timeMs) {
      trial.define(change.before().settings().withScheduledRefused(refusal), reachedMs);
      return;
    }
    if (change.bringsTheDefault()) {
      trial.define(change.settings(), reachedMs);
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
        predecessors.put(line, continued.spec());
      }
    }
    trial.define(change.settings(), reachedMs);
    changesOfSettings.add(timed(change, occasion));
  }

  private SettingsHistory.Change timed(Transition change, Occasion occasion) {
    long errorMs = occasion.byClustersClock ? 0 : clocks.errorMs();
    long fromMs = occasion.sentAtMs - errorMs;
    // Work needs a limit, so none came just before the change that brought the first.
    return change.before().live().isEmpty() && !change.puts().isEmpty()
        ? new SettingsHistory.Change(occasion.place, change.settings(), fromMs, fromMs, fromMs)
        : new SettingsHistory.Change(
            occasion.place,
            change.settings(),
            fromMs,
            occasion.atMs(),
            occasion.timeMs + errorMs + 1);
  }

  private ChangeLine add(Request.LimitChange change, Occasion occasion) {
    trial.change(change, reachedMs);
    var line =
        new ChangeLine(
            occasion.place,
            change,
            occasion.sentAtMs,
            occasion.timeMs,
            trial.latest().versionOf(change.name()),
            null,
            occasion.byClustersClock);
    made.add(line);
    return line;
  }

  /** The real replay of these changes reports what is wrong with them. */
  private LimitSet limitsAt(long timeMs) {
    if (ofLimits == null) {
      List<ChangeLine> lines = LoggedChange.only(ChangeLine.class, log).toList();
      var sorted = MissingChanges.byTheLogsClock(lines, budgets, keys, clocks);
      // One that repeats the line before it may undo what a change of the workspace did in between.
      Stream<TimedChange> repeats =
          sorted.present.stream()
              .filter(
                  it ->
                      it.line().version() == 0
                          ? it.line().timeMs() > clocks.imageMs()
                          : it.line().version()
                              > budgets.imagedLimits().versionOf(it.line().name()));
      ofLimits =
          Stream.concat(sorted.missing.stream(), repeats)
              .sorted(Comparator.comparingLong(TimedChange::atMs))
              .collect(Collectors.toCollection(ArrayList::new));
    }
    while (!ofLimits.isEmpty() && ofLimits.getFirst().atMs() <= timeMs) {
      TimedChange next = ofLimits.removeFirst();
      long reached = trial.latest().versionOf(next.line().name());
      if (next.line().version() > 0 && next.line().version() <= reached) {
        if (next.line().version() == reached
            && reached > budgets.imagedLimits().versionOf(next.line().name())) {
          // It changed nothing, so it kept what a change of the workspace had set.
          filled.refill(next, trial.latest());
        }
        continue;
      } else if (next.line().isGrant() && postpone(next, reached + 1, ofLimits)) {
        continue;
      }
      reachedMs = Math.max(reachedMs, next.atMs());
      long version = Math.max(next.line().version(), reached + 1);
      new Doubts()
          .attempt(
              "",
              () ->
                  trial.make(
                      filled
                          .refill(next, trial.latest())
                          .within(reachedMs, reachedMs, reachedMs)
                          .as(version, false),
                      true));
    }
    return trial.latest();
  }

  /**
   * A grant was moved into a gap in versions, which a change of the workspace may since have
   * filled. If the next version is another change's, this puts the grant back behind that one.
   */
  private boolean postpone(TimedChange grant, long nextVersion, List<TimedChange> waiting) {
    for (int i = 0; i < waiting.size(); i++) {
      TimedChange other = waiting.get(i);
      ChangeLine line = other.line();
      if (!line.isGrant()
          && line.name().equals(grant.line().name())
          && line.version() == nextVersion
          && line.sentAtMs() <= grant.line().timeMs() + 2 * clocks.errorMs()
          && !filled
              .refill(other, trial.latest())
              .line()
              .leaves(trial.latest().live(line.name()))) {
        waiting.add(i + 1, grant.notBefore(Math.max(other.atMs(), grant.line().timeMs())));
        waiting.sort(Comparator.comparingLong(TimedChange::atMs));
        return true;
      }
    }
    return false;
  }

  /** The new cluster goes on with a purge, by its own retention. */
  private static Moment momentAt(long timeMs) {
    return new Moment(timeMs, 0, true);
  }
}
