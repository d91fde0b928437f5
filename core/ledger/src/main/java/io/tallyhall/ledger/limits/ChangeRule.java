package io.tallyhall.ledger.limits;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PlanLimit;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which limits a change moves and continues. A logged command keeps the rule of its format. */
public enum ChangeRule {
  FORMAT_6,
  FORMAT_7,
  FORMAT_9;

  public static ChangeRule of(int clusterFormat) {
    return clusterFormat >= 9 ? FORMAT_9 : clusterFormat >= 7 ? FORMAT_7 : FORMAT_6;
  }

  /** Whether overrides outlast the replacement of a limit by the next. */
  public boolean keepsOverrides(LimitSpec old, LimitSpec next) {
    return old.differsAtMostInCalendarOrSoftness(next)
        && (this == FORMAT_9 || old.extras().equals(next.extras()));
  }

  /**
   * The limit whose size the put goes on spending: the latest, deleted or not, that differs from it
   * at most in its calendar or in being soft. Null if there is none, or it is the put's own.
   */
  public @Nullable Limit predecessorOf(PlanLimit put, LimitSet before) {
    if (this == FORMAT_6) {
      Limit live = before.live(put.name());
      return live != null && movesInFormat6(live.spec(), put.spec()) ? live : null;
    }
    return before.namesakes(put.name()).stream()
        .filter(limit -> limit.spec().sharesItsSizeWith(put.spec()))
        .max(Comparator.comparingLong(Limit::version).thenComparing(Limit::live))
        .filter(latest -> !latest.spec().isSameLimitAs(put.spec()))
        .orElse(null);
  }

  private static boolean movesInFormat6(LimitSpec old, LimitSpec next) {
    boolean moved =
        !old.timeZone().equals(next.timeZone())
            || !Objects.equals(old.anchorMs(), next.anchorMs())
            || old.soft() != next.soft();
    return moved && old.meter().equals(next.meter()) && old.takesGrants() && next.takesGrants();
  }
}
