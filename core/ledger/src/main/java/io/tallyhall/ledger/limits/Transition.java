package io.tallyhall.ledger.limits;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that one change of a whole workspace does to its limit set. The leader, apply and a restore
 * each work it out here.
 *
 * @param puts only those that change something; each replaces any other limit of its name
 * @param deletes names of live limits
 */
public record Transition(
    ChangeRule rule,
    LimitSet before,
    WorkspaceSettings settings,
    List<PlanLimit> puts,
    List<String> deletes) {
  /** {@code plan} is the one that the change names. */
  public static Transition of(
      ChangeRule rule,
      LimitSet before,
      WorkspaceChange.Action action,
      @Nullable Plan plan,
      Moment now) {

    WorkspaceSettings settings = before.settings();
    return switch (action) {
      case WorkspaceChange.Delete(boolean purge) ->
          finish(
              rule,
              before,
              settings
                  .with(WorkspaceEdit.NONE, null)
                  .scheduling(null)
                  .with(settings.life().deleted(purge, now)),
              List.of(),
              before.live().stream().map(Limit::name).toList());
      case WorkspaceChange.Put(WorkspaceEdit edit, Long fromMs)
          when fromMs != null && fromMs > now.timeMs() ->
          ofSettings(
              rule,
              before,
              settings
                  .with(settings.life().active())
                  .scheduling(WorkspaceSettings.Scheduled.of(fromMs, edit, plan)));
      case WorkspaceChange.Put put -> {
        WorkspaceSettings.Scheduled waiting = settings.scheduled();
        boolean cancels =
            waiting != null
                && (put.fromMs() != null || put.edit().sharesAFieldWith(waiting.change().edit()));
        yield edit(rule, before, cancels ? settings.scheduling(null) : settings, put.edit(), plan);
      }
    };
  }

  public static Transition ofDefault(ChangeRule rule, LimitSet before, Plan plan) {
    WorkspaceSettings settings =
        rule == ChangeRule.FORMAT_6 ? before.settings() : before.settings().begunOnTheDefault();
    return before.takesDefaultPlan()
        ? edit(rule, before, settings, WorkspaceEdit.NONE, plan)
        : none(rule, before);
  }

  /** Brings an earlier version of the plan up to date, whether it is in force or waits. */
  public static Transition ofApplied(ChangeRule rule, LimitSet before, Plan plan) {
    WorkspaceSettings settings = before.settings();
    WorkspaceSettings.Scheduled waiting = settings.scheduled();
    if (waiting != null && precedes(waiting.plan(), plan)) {
      settings =
          settings.scheduling(
              WorkspaceSettings.Scheduled.of(
                  waiting.change().fromMs(), waiting.change().edit(), plan));
    }
    return precedes(settings.plan(), plan)
        ? edit(rule, before, settings, WorkspaceEdit.NONE, plan)
        : ofSettings(rule, before, settings);
  }

  public static Transition ofDue(ChangeRule rule, LimitSet before, Moment now) {
    WorkspaceSettings settings = before.settings();
    WorkspaceSettings.Scheduled waiting = settings.scheduled();
    if (settings.dueAtMs() > now.timeMs()) {
      return none(rule, before);
    } else if (waiting != null) {
      return edit(rule, before, settings.scheduling(null), waiting.change().edit(), waiting.plan());
    }
    Lifecycle next =
        rule == ChangeRule.FORMAT_9
            ? settings.life().nextIfKeysHaveExpired(before, now)
            : settings.life().next(before.limits().size(), now);
    return new Transition(
        rule,
        before,
        (next.isForgotten() ? WorkspaceSettings.NONE : settings).with(next),
        List.of(),
        List.of());
  }

  /** If so, its settings must come before its limits, whose versions they decide. */
  public boolean bringsTheDefault() {
    return settings.beganOnTheDefault() && !before.settings().beganOnTheDefault();
  }

  public boolean changesNothing() {
    return settings.equals(before.settings());
  }

  /** Why the workspace cannot have these limits, or null. */
  public @Nullable String refusal() {
    long added = puts.stream().filter(put -> before.live(put.name()) == null).count();
    return before.refusalToGrow((int) added - deletes.size(), newLimits().size());
  }

  /** If so, some node has known that zone. */
  public boolean hasUsedTheZoneOf(PlanLimit put) {
    return before.limits().stream()
        .anyMatch(it -> it.spec().timeZone().equals(put.spec().timeZone()));
  }

  public static String unknownZoneOf(PlanLimit put) {
    return "plan: its limit %s has the time_zone %s, which the nodes do not know"
        .formatted(put.name(), put.spec().timeZone());
  }

  /** The puts that resume no earlier limit. */
  public List<PlanLimit> newLimits() {
    return puts.stream().filter(put -> before.find(put.name(), put.spec()) == null).toList();
  }

  /** Those, and the deleted ones that it resumes. */
  public List<PlanLimit> comingLimits() {
    return puts.stream().filter(put -> !isLive(before.find(put.name(), put.spec()))).toList();
  }

  private static boolean isLive(@Nullable Limit limit) {
    return limit != null && limit.live();
  }

  /** What the PUT of one limit does. */
  public static Transition ofPut(LimitSet before, PlanLimit put) {
    return new Transition(ChangeRule.FORMAT_7, before, before.settings(), List.of(put), List.of());
  }

  /** What the change that waits in these settings would do now; nothing if none waits. */
  public static Transition ofWaiting(LimitSet before, WorkspaceSettings settings) {
    WorkspaceSettings.Scheduled waiting = settings.scheduled();
    return waiting == null || waiting.change().refusal() != null
        ? none(ChangeRule.FORMAT_7, before)
        : edit(
            ChangeRule.FORMAT_7,
            before,
            settings.scheduling(null),
            waiting.change().edit(),
            waiting.plan());
  }

  /** The live limits once it is made. */
  public List<PlanLimit> limitsAfter() {
    return appliedTo(before.live().stream().map(Limit::terms).toList());
  }

  /** What its puts and deletions make of those limits. */
  public List<PlanLimit> appliedTo(List<PlanLimit> limits) {
    Set<String> gone = new HashSet<>(deletes);
    puts.forEach(put -> gone.add(put.name()));
    List<PlanLimit> after = new ArrayList<>(puts);
    limits.stream().filter(it -> !gone.contains(it.name())).forEach(after::add);
    return after;
  }

  /** See {@link ChangeRule#predecessorOf}. */
  public @Nullable Limit continuedBy(PlanLimit put) {
    return rule.predecessorOf(put, before);
  }

  private static boolean precedes(@Nullable Plan own, Plan applied) {
    return own != null && own.name().equals(applied.name()) && own.version() < applied.version();
  }

  /** Limits that a new anchor or zone moves keep their sizes. */
  private static Transition edit(
      ChangeRule rule,
      LimitSet before,
      WorkspaceSettings settings,
      WorkspaceEdit edit,
      @Nullable Plan plan) {
    Plan last = settings.plan();
    WorkspaceSettings next =
        settings.with(edit, plan == null ? last : plan).with(settings.life().active());
    List<Limit> ofLastPlan =
        before.live().stream()
            .filter(limit -> last != null && last.limit(limit.name()) != null)
            .toList();
    List<PlanLimit> wanted = new ArrayList<>();
    List<String> deletes = List.of();
    if (plan != null) {
      wanted.addAll(plan.limits());
      deletes =
          ofLastPlan.stream().map(Limit::name).filter(name -> plan.limit(name) == null).toList();
    } else if (rule == ChangeRule.FORMAT_6 && (edit.anchor() != null || edit.timeZone() != null)) {
      ofLastPlan.forEach(limit -> wanted.add(limit.terms()));
    }
    if (rule != ChangeRule.FORMAT_6 && !next.hasCalendarOf(settings)) {
      for (Limit limit : before.live()) {
        if (!deletes.contains(limit.name()) && (plan == null || plan.limit(limit.name()) == null)) {
          wanted.add(limit.terms().with(settings.ownSpecOf(limit)));
        }
      }
    }
    List<PlanLimit> puts = new ArrayList<>();
    for (PlanLimit each : wanted) {
      PlanLimit put = each.with(next.localize(each.spec()));
      Limit live = before.live(put.name());
      if (live == null || !live.terms().equals(put)) {
        puts.add(put);
      }
    }
    return finish(rule, before, next, puts, deletes);
  }

  private static Transition none(ChangeRule rule, LimitSet before) {
    return ofSettings(rule, before, before.settings());
  }

  private static Transition ofSettings(
      ChangeRule rule, LimitSet before, WorkspaceSettings settings) {
    return finish(rule, before, settings, List.of(), List.of());
  }

  private static Transition finish(
      ChangeRule rule,
      LimitSet before,
      WorkspaceSettings settings,
      List<PlanLimit> puts,
      List<String> deletes) {
    boolean same = settings.equals(before.settings()) && puts.isEmpty() && deletes.isEmpty();
    return new Transition(
        rule,
        before,
        same ? settings : settings.withVersion(settings.version() + 1),
        puts,
        deletes);
  }
}
