package io.tallyhall.ledger.budget;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.ledger.limits.Pauses;

/**
 * What accounts hold, and an estimate from above of the heap that it takes. No command's outcome
 * depends on it, so the estimate may change from release to release.
 *
 * @param limits deleted ones too
 * @param changes remembered PUTs and DELETEs
 */
public record Footprint(
    long bytes, long accounts, long limits, long periods, long grants, long changes) {
  public static final Footprint NONE = new Footprint(0, 0, 0, 0, 0, 0);

  /** With the longest key. */
  public static final int GRANT_BYTES = 640;

  public static final int CHANGE_BYTES = 400;

  private static final int ACCOUNT_BYTES = 560;
  static final int LIMIT_BYTES = 640;
  private static final int PAUSE_BYTES = 48;
  private static final int PERIOD_BYTES = 300;
  private static final int LINK_BYTES = 260;
  private static final int PACKED_PERIOD_BYTES = 44;
  private static final int PACKED_LINK_BYTES = 40;
  private static final long MINUTE_MS = 60_000;

  /** What a new limit takes in one range; {@code shared} if the workspace has others. */
  public static long limitBytes(PeriodKind kind, boolean shared) {
    return LIMIT_BYTES + historyBytes(kind, shared);
  }

  /** Counted with the limit, since a charge or read that opens a period is never refused. */
  static long historyBytes(PeriodKind kind, boolean shared) {
    long open = shared ? PERIOD_BYTES + LINK_BYTES : PERIOD_BYTES;
    long past =
        shared && kind == PeriodKind.MINUTE
            ? Periods.SETTLING_MS / MINUTE_MS
            : Periods.READABLE - 1;
    return kind.isEndless()
        ? open
        : 2 * open + past * (PACKED_PERIOD_BYTES + (shared ? PACKED_LINK_BYTES : 0));
  }

  /** An account without its limits. */
  public static Footprint ofAccount(String name, int changes) {
    long bytes = ACCOUNT_BYTES + 2L * name.length() + (long) changes * CHANGE_BYTES;
    return new Footprint(bytes, 1, 0, 0, 0, changes);
  }

  static Footprint ofPauses(Pauses pauses) {
    return new Footprint((long) pauses.spans().size() * PAUSE_BYTES, 0, 0, 0, 0, 0);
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
        changes + times * other.changes);
  }
}
