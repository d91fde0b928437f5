package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.limits.AlertPast;
import io.tallyhall.ledger.limits.Join;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.List;

/**
 * What accounts hold, and an estimate from above of the heap that it takes. No command's outcome
 * depends on it, so the estimate may change from release to release.
 *
 * @param limits deleted ones too
 * @param changes remembered PUTs and DELETEs
 * @param reservedBytes for the new limits of the changes that wait
 */
public record Footprint(
    long bytes,
    long accounts,
    long limits,
    long periods,
    long grants,
    long changes,
    long reservedBytes) {
  public static final Footprint NONE = new Footprint(0, 0, 0, 0, 0, 0);

  /** With the longest key. */
  public static final int GRANT_BYTES = 640;

  /** With the longest names. */
  public static final int CHANGE_BYTES = 400;

  private static final int ACCOUNT_BYTES = 440;
  private static final int ARRAY_BYTES = 28;
  private static final int SETTINGS_BYTES = 240;
  private static final int TEXT_BYTES = 44;
  static final int LIMIT_BYTES = 248;
  private static final int PAUSE_BYTES = 48;
  private static final int LAG_BYTES = 168;
  private static final int PEAK_BYTES = 64;
  private static final int ALERT_PAST_BYTES = 40;
  private static final int STINT_BYTES = 160;
  private static final int SUCCESSOR_BYTES = 256;
  private static final int PERIOD_BYTES = 264;
  private static final int LINK_BYTES = 260;

  /** For each limit of a split workspace: its maps of links, and what its leader notes of it. */
  private static final int ESCROW_BYTES = 280;

  private static final int PACKED_BYTES = 176;
  private static final int PACKED_PERIOD_BYTES = 6;

  /** A period with a link is also encoded whole. */
  private static final int PACKED_LINK_BYTES = 78;

  private static final long MINUTE_MS = 60_000;

  /** A wallet with its rollover, in the current period and the last. */
  private static final int ROLLOVER_BYTES = 2_200;

  Footprint(long bytes, long accounts, long limits, long periods, long grants, long changes) {
    this(bytes, accounts, limits, periods, grants, changes, 0);
  }

  /** What new limits take in one range; {@code shared} if the workspace has others. */
  public static long limitBytes(List<PlanLimit> limits, boolean shared) {
    return limits.stream().mapToLong(limit -> limitBytes(limit, shared)).sum();
  }

  /** What only home has for them. */
  public static long homeBytes(List<PlanLimit> limits) {
    long bytes = 0;
    for (PlanLimit limit : limits) {
      LimitExtras extras = limit.spec().extras();
      bytes += extras.rollover() > 0 ? ROLLOVER_BYTES : 0;
      bytes += extras.hasAlerts() && limit.spec().isPooled() ? 2 * Alerts.WATCH_BYTES : 0;
    }
    return bytes;
  }

  /** Those that the waiting change would add. */
  public static List<PlanLimit> waitingLimits(LimitSet limitSet) {
    return limitSet.settings().scheduled() == null
        ? List.of()
        : Transition.ofWaiting(limitSet, limitSet.settings()).comingLimits();
  }

  static Footprint ofWaiting(LimitSet limitSet, boolean shared, boolean isHome) {
    List<PlanLimit> limits = waitingLimits(limitSet);
    return limits.isEmpty()
        ? NONE
        : new Footprint(
            0, 0, 0, 0, 0, 0, limitBytes(limits, shared) + (isHome ? homeBytes(limits) : 0));
  }

  private static long limitBytes(PlanLimit limit, boolean shared) {
    return LIMIT_BYTES
        + textBytes(limit.name(), limit.spec())
        + historyBytes(limit.spec().period(), shared);
  }

  /** Counted with the limit, since a charge or read that opens a period is never refused. */
  static long historyBytes(PeriodKind kind, boolean shared) {
    long open = shared ? PERIOD_BYTES + LINK_BYTES : PERIOD_BYTES;
    long past =
        shared && kind == PeriodKind.MINUTE
            ? Periods.SETTLING_MS / MINUTE_MS
            : Periods.READABLE - 1;
    long escrow = shared ? ESCROW_BYTES : 0;
    return kind.isEndless()
        ? escrow + open
        : escrow
            + (shared ? 2 * open : open)
            + PACKED_BYTES
            + past * (PACKED_PERIOD_BYTES + (shared ? PACKED_LINK_BYTES : 0));
  }

  /** An account without its limits. */
  public static Footprint ofAccount(String name) {
    return new Footprint(ACCOUNT_BYTES + 2L * name.length(), 1, 0, 0, 0, 0);
  }

  static Footprint ofChanges(List<byte[]> encoded) {
    long bytes = 0;
    for (byte[] change : encoded) {
      bytes += ARRAY_BYTES + change.length;
    }
    return new Footprint(bytes, 0, 0, 0, 0, encoded.size());
  }

  static Footprint of(AdoptionLags lags) {
    return ofBytes((long) LAG_BYTES * lags.spans().size());
  }

  /** All of a plan's workspaces share the plan itself. */
  static Footprint ofSettings(LimitSet limitSet) {
    WorkspaceSettings settings = limitSet.settings();
    return ofBytes(
        settings.version() == 0 ? 0 : SETTINGS_BYTES * (settings.scheduled() == null ? 1L : 2L));
  }

  /** Beyond {@link #LIMIT_BYTES}. A plan's limits have the plan's names. */
  static Footprint ofDefinition(Limit limit, LimitSet limitSet) {
    Plan plan = limitSet.settings().plan();
    boolean ofPlan = plan != null && limit.live() && plan.limit(limit.name()) != null;
    return ofBytes(
        (ofPlan ? 0 : textBytes(limit.name(), limit.spec()))
            + (long) limit.pauses().spans().size() * PAUSE_BYTES
            + (limit.sizes() == null ? 0 : (long) limit.sizes().peaks().size() * PEAK_BYTES)
            + bytesOf(limit.alertPast())
            + limit.joins().stream().mapToLong(Join::length).sum() * PEAK_BYTES
            + (long) limit.successors().size() * SUCCESSOR_BYTES);
  }

  private static long bytesOf(AlertPast past) {
    return past.equals(past.atFirst())
        ? 0
        : ALERT_PAST_BYTES + (long) past.stints().size() * STINT_BYTES;
  }

  static Footprint of(WalletSchedule schedule) {
    long bytes = WalletSchedule.BYTES + schedule.wallet.footprintBytes();
    return new Footprint(bytes, 0, 0, 0, schedule.wallet.outlook().knownGrants(), 0);
  }

  private static long textBytes(String name, LimitSpec spec) {
    return 3L * TEXT_BYTES + name.length() + spec.meter().length() + spec.timeZone().length();
  }

  private static Footprint ofBytes(long bytes) {
    return new Footprint(bytes, 0, 0, 0, 0, 0);
  }

  static Footprint ofLimit(
      long historyBytes, int unpacked, int packed, long packedBytes, long links, long grants) {
    long periodBytes = (long) unpacked * PERIOD_BYTES + links * LINK_BYTES + packedBytes;
    long bytes = LIMIT_BYTES + Math.max(periodBytes, historyBytes) + grants * GRANT_BYTES;
    return new Footprint(bytes, 0, 1, (long) unpacked + packed, grants, 0);
  }

  public Footprint plus(Footprint other) {
    return plus(other, 1);
  }

  public Footprint minus(Footprint other) {
    return plus(other, -1);
  }

  private Footprint plus(Footprint other, int times) {
    return new Footprint(
        bytes + times * other.bytes,
        accounts + times * other.accounts,
        limits + times * other.limits,
        periods + times * other.periods,
        grants + times * other.grants,
        changes + times * other.changes,
        reservedBytes + times * other.reservedBytes);
  }
}
