package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * How far a workspace is on its way from deletion to being forgotten.
 *
 * @param nextStageAtMs {@link Answer#NEVER} if it stays at this stage
 * @param forgottenLimits how many of its first limits are from before a purge. They only keep their
 *     ids from being used again.
 */
public record Lifecycle(Stage stage, long nextStageAtMs, int forgottenLimits) {
  static final Lifecycle FIRST = new Lifecycle(Stage.ACTIVE, Answer.NEVER, 0);

  /** For a verdict that is copied late, and a caller whose clock is ahead. */
  public static final long MARGIN_MS = 3_600_000;

  /** Far longer than a command that names the account can be on its way into the log. */
  private static final long REMOVAL_MS = 60_000;

  /** The order is part of the disk format. */
  public enum Stage {
    ACTIVE,
    DELETED,
    /** Being purged, and perhaps with open holds. */
    SETTLING,
    /** Being purged, and with keys that still replay. */
    EXPIRING,
    /** Every call takes it for a workspace that has never existed. */
    FORGOTTEN
  }

  public boolean isDeleted() {
    return stage == Stage.DELETED || isPurging();
  }

  public boolean isForgotten() {
    return stage == Stage.FORGOTTEN;
  }

  public boolean isPurging() {
    return stage == Stage.SETTLING || stage == Stage.EXPIRING;
  }

  public boolean awaitsHolds() {
    return stage == Stage.SETTLING;
  }

  Lifecycle active() {
    return at(Stage.ACTIVE, Answer.NEVER);
  }

  Lifecycle deleted(boolean purge, Moment now) {
    if (!purge) {
      return at(Stage.DELETED, Answer.NEVER);
    } else if (isPurging()) {
      return this;
    }
    return now.mayHaveHolds()
        ? at(Stage.SETTLING, now.timeMs() + Rules.MAX_TTL_MS + MARGIN_MS)
        : expiring(now);
  }

  /** Once {@link #nextStageAtMs} has come, for a workspace that has had that many limits. */
  Lifecycle next(int limits, Moment now) {
    return switch (stage) {
      case SETTLING -> expiring(now);
      case EXPIRING -> new Lifecycle(Stage.FORGOTTEN, now.timeMs() + REMOVAL_MS, limits);
      case ACTIVE, DELETED, FORGOTTEN -> at(stage, Answer.NEVER);
    };
  }

  /** The same, unless the retention has been raised since the limits were deleted. */
  Lifecycle nextIfKeysHaveExpired(LimitSet deleted, Moment now) {
    long expiredAtMs = deleted.lastSwitchMs() + now.retentionMs() + MARGIN_MS;
    return stage == Stage.EXPIRING && expiredAtMs > now.timeMs()
        ? at(stage, expiredAtMs)
        : next(deleted.limits().size(), now);
  }

  /** Whether the workspace will be forgotten before then, unless it is put again. */
  public boolean isForgottenBefore(long timeMs) {
    return stage == Stage.EXPIRING && nextStageAtMs < timeMs;
  }

  private Lifecycle expiring(Moment now) {
    return at(Stage.EXPIRING, now.timeMs() + now.retentionMs() + MARGIN_MS);
  }

  private Lifecycle at(Stage next, long untilMs) {
    return new Lifecycle(next, untilMs, forgottenLimits);
  }

  void write(ByteWriter out) {
    out.u8(stage.ordinal()).varint(nextStageAtMs).varint(forgottenLimits);
  }

  static Lifecycle read(ByteReader in) {
    return new Lifecycle(in.oneOf(Stage.values()), in.varint(), in.upTo(LimitSet.MAX_LIMITS_EVER));
  }
}
