package io.tallyhall.restore;

/**
 * A logged change, which the old cluster made at some instant from {@code fromMs} through {@code
 * throughMs}.
 *
 * @param atMs when the restore makes it
 * @param version of its limit's name once it is made; 0 if that is not known
 * @param defined whether a holder's image has the limit as this left it, or as a later one did
 */
record TimedChange(
    ChangeLine line, long atMs, long fromMs, long throughMs, long version, boolean defined) {
  static TimedChange of(ChangeLine line, long clockErrorMs) {
    if (line.byClustersClock()) {
      return new TimedChange(
          line, line.sentAtMs(), line.sentAtMs(), line.timeMs(), line.version(), false);
    }
    return new TimedChange(
        line,
        line.timeMs(),
        line.sentAtMs() - clockErrorMs,
        line.timeMs() + clockErrorMs,
        line.version(),
        false);
  }

  /** What the cluster makes unasked comes before the calls of its last instant. */
  boolean mayBeAt(long timeMs) {
    return fromMs <= timeMs && (line.byClustersClock() ? timeMs < throughMs : timeMs <= throughMs);
  }

  TimedChange within(long otherAtMs, long otherFromMs, long otherThroughMs) {
    return new TimedChange(line, otherAtMs, otherFromMs, otherThroughMs, version, defined);
  }

  TimedChange notBefore(long timeMs) {
    return within(Math.max(atMs, timeMs), Math.max(fromMs, timeMs), Math.max(throughMs, timeMs));
  }

  TimedChange of(ChangeLine other) {
    return new TimedChange(other, atMs, fromMs, throughMs, version, defined);
  }

  TimedChange as(long otherVersion, boolean nowDefined) {
    return new TimedChange(line, atMs, fromMs, throughMs, otherVersion, nowDefined);
  }
}
