package io.tallyhall.restore;

import io.tallyhall.api.Rules;

/**
 * What the backup and the logs say of one call on one period, which the images' usage lacks.
 *
 * @param source its line, or else its hold
 * @param timeMs when it was admitted
 * @param fitted the part of the {@code amount} that is known to be no overage
 * @param size what it held; of an {@code UNSIZED_HOLD}, the most of its amount that it can have
 *     held
 * @param endsFromMs with {@code endsByMs}, the bounds of its hold's end
 */
record Work(
    Kind kind,
    Object source,
    long timeMs,
    long amount,
    long fitted,
    long size,
    long endsFromMs,
    long endsByMs) {
  /** No hold is open for longer, even through an outage. */
  static final long LONGEST_HOLD_MS = Rules.MAX_TTL_MS + WorkBiller.MISDATED_MS;

  enum Kind {
    /** A charge, a record or a late report. */
    AT_ONCE,
    /** A commit, or what may have been one, whose hold is in no image. */
    UNSIZED_HOLD,
    /** One that billed nothing, and is in no image. */
    RELEASED_HOLD,
    /** An open hold of the images that a line ends. */
    IMAGED_HOLD,
    /** One that no line ends. Its amount is what its expiry bills. */
    OPEN_HOLD,
    /** What a holder had used by an image later than home's, and no line dates. */
    UNDATED_USAGE
  }

  static Work ofHold(Kind kind, Object source, long timeMs, long amount, long fitted, long size) {
    return new Work(kind, source, timeMs, amount, fitted, size, timeMs, timeMs + LONGEST_HOLD_MS);
  }

  boolean isImagedHold() {
    return kind == Kind.IMAGED_HOLD || kind == Kind.OPEN_HOLD;
  }

  boolean hasUnknownSize() {
    return kind == Kind.UNSIZED_HOLD || kind == Kind.UNDATED_USAGE;
  }

  Work part(long most, long mostFitted) {
    long part = Math.min(amount, most);
    return new Work(
        kind,
        source,
        timeMs,
        part,
        Math.min(fitted, Math.min(part, mostFitted)),
        Math.min(size, part),
        endsFromMs,
        endsByMs);
  }

  /** Whether it may have ended before that event, and also after it. */
  boolean mayStraddle(Event event) {
    // A switch is dated so that work lies on its true side.
    long beganByMs = event.kind == Event.Kind.SWITCHES ? event.atMs - 1 : event.throughMs;
    return timeMs <= beganByMs && event.fromMs <= endsByMs;
  }

  /** Whether it is known that none of it was overage. */
  boolean hasFitted() {
    return fitted == amount;
  }

  Work admittedAt(long fromMs) {
    long byMs = Math.max(fromMs, endsByMs);
    return new Work(
        kind, source, fromMs, amount, fitted, size, Math.clamp(endsFromMs, fromMs, byMs), byMs);
  }
}
