package io.tallyhall.ledger.limits;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that one change of a whole workspace does to its limit set. The leader, apply and a restore
 * each work it out here.
 *
 * @param puts only those that change something; each replaces any other limit of its name
 * @param deletes names of live limits
 */
public record Transition(
    LimitSet before, WorkspaceSettings settings, List<PlanLimit> puts, List<String> deletes) {
  /** {@code plan} is the one that the change names. */
  public static Transition of(
      LimitSet before, WorkspaceChange.Action action, @Nullable Plan plan, Moment now) {
    WorkspaceSettings settings = before.settings();
    return switch (action) {
      case WorkspaceChange.Delete(boolean purge) ->
          finish(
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
              before,
              settings
                  .with(settings.life().active())
                  .scheduling(WorkspaceSettings.Scheduled.of(fromMs, edit, plan)));
      case WorkspaceChange.Put put -> {
        WorkspaceSettings.Scheduled waiting = settings.scheduled();
        boolean cancels =
            waiting != null
                && (put.fromMs() != null || put.edit().sharesAFieldWith(waiting.change().edit()));
        yield edit(before, cancels ? settings.scheduling(null) : settings, put.edit(), plan);
      }
    };
  }

  public static Transition ofDefault(LimitSet before, Plan plan) {
    return before.takesDefaultPlan()
        ? edit(before, before.settings(), WorkspaceEdit.NONE, plan)
        : none(before);
  }

  /** Brings an earlier version of the plan up to date, whether it is in force or waits. */
  public static Transition ofApplied(LimitSet before, Plan plan) {
    WorkspaceSettings settings = before.settings();
    WorkspaceSettings.Scheduled waiting = settings.scheduled();
    if (waiting != null && precedes(waiting.plan(), plan)) {
      settings =
          settings.scheduling(
              WorkspaceSettings.Scheduled.of(
                  waiting.change().fromMs(), waiting.change().edit(), plan));
    }
    return precedes(settings.plan(), plan)
        ? edit(before, settings, WorkspaceEdit.NONE, plan)
        : ofSettings(before, settings);
  }

  public static Transition ofDue(LimitSet before, Moment now) {
    WorkspaceSettings settings = before.settings();
    WorkspaceSettings.Scheduled waiting = settings.scheduled();
    if (settings.dueAtMs() > now.timeMs()) {
      return none(before);
    } else if (waiting != null) {
      return edit(before, settings.scheduling(null), waiting.change().edit(), waiting.plan());
    }
    Lifecycle next = settings.life().next(before.limits().size(), now);
    return new Transition(
        before,
        (next.isForgotten() ? WorkspaceSettings.NONE : settings).with(next),
        List.of(),
        List.of());
  }

  public boolean changesNothing() {
    return settings.equals(before.settings());
  }

  /** Why the workspace cannot have these limits, or null. */
  public @Nullable String refusal() {
    long added = puts.stream().filter(put -> before.live(put.name()) == null).count();
    return before.refusalToGrow((int) added - deletes.size(), newLimits().size());
  }

  /** The puts that resume no earlier limit. */
  public List<PlanLimit> newLimits() {
    return puts.stream().filter(put -> before.find(put.name(), put.spec()) == null).toList();
  }

  /**
   * The live limit whose usage the put takes over, since it only counts the same meter by another
   * calendar, or turns soft or hard.
   */
  public @Nullable Limit continuedBy(PlanLimit put) {
    Limit live = before.live(put.name());
    if (live == null) {
      return null;
    }
    LimitSpec old = live.spec();
    LimitSpec next = put.spec();
    boolean moved =
        !old.timeZone().equals(next.timeZone())
            || !Objects.equals(old.anchorMs(), next.anchorMs())
            || old.soft() != next.soft();
    return moved && old.meter().equals(next.meter()) && old.takesGrants() && next.takesGrants()
        ? live
        : null;
  }

  private static boolean precedes(@Nullable Plan own, Plan applied) {
    return own != null && own.name().equals(applied.name()) && own.version() < applied.version();
  }

  /**
   * Without a plan, a new anchor or zone moves the present plan's limits, which keep their sizes.
   */
  private static Transition edit(
      LimitSet before, WorkspaceSettings settings, WorkspaceEdit edit, @Nullable Plan plan) {
    Plan last = settings.plan();
    WorkspaceSettings next =
        settings.with(edit, plan == null ? last : plan).with(settings.life().active());
    List<Limit> ofLastPlan =
        before.live().stream()
            .filter(limit -> last != null && last.limit(limit.name()) != null)
            .toList();
    List<PlanLimit> wanted = List.of();
    List<String> deletes = List.of();
    if (plan != null) {
      wanted = plan.limits();
      deletes =
          ofLastPlan.stream().map(Limit::name).filter(name -> plan.limit(name) == null).toList();
    } else if (edit.anchor() != null || edit.timeZone() != null) {
      wanted = ofLastPlan.stream().map(Limit::terms).toList();
    }
    List<PlanLimit> puts = new ArrayList<>();
    for (PlanLimit each : wanted) {
      PlanLimit put = each.with(next.localize(each.spec()));
      Limit live = before.live(put.name());
      if (live == null || !live.terms().equals(put)) {
        puts.add(put);
      }
    }
    return finish(before, next, puts, deletes);
  }

  private static Transition none(LimitSet before) {
    return ofSettings(before, before.settings());
  }

  private static Transition ofSettings(LimitSet before, WorkspaceSettings settings) {
    return finish(before, settings, List.of(), List.of());
  }

  private static Transition finish(
      LimitSet before, WorkspaceSettings settings, List<PlanLimit> puts, List<String> deletes) {
    boolean same = settings.equals(before.settings()) && puts.isEmpty() && deletes.isEmpty();
    return new Transition(
        before, same ? settings : settings.withVersion(settings.version() + 1), puts, deletes);
  }
}
