package io.tallyhall.range.reference;

/**
 * A limit as a PUT or a plan gives it. All limits cap the same meter.
 *
 * @param hours the length of a period, or 0 for a lifetime
 */
public record Terms(
    String name,
    long size,
    int hours,
    boolean soft,
    long rollover,
    boolean perSubject,
    Alerting alerting) {
  public Terms(String name, long size, int hours, boolean soft, long rollover, boolean perSubject) {
    this(name, size, hours, soft, rollover, perSubject, Alerting.NONE);
  }

  Terms with(Alerting other) {
    return new Terms(name, size, hours, soft, rollover, perSubject, other);
  }

  /** Whether a limit with these terms may go on from the other's usage. */
  boolean countsLike(Terms other) {
    return name.equals(other.name) && hours == other.hours && perSubject == other.perSubject;
  }

  @Override
  public String toString() {
    return "%s %d%s%s%s%s%s"
        .formatted(
            name,
            size,
            hours == 0 ? " for life" : "/" + hours + "h",
            perSubject ? " each" : "",
            soft ? " soft" : "",
            rollover > 0 ? " rollover " + rollover : "",
            alerting);
  }
}
