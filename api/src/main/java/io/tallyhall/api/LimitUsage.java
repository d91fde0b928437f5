package io.tallyhall.api;

/**
 * One limit's figures for one period.
 *
 * @param nextLimit the next period's limit, which may equal {@code limit}
 * @param periodEndMs {@link Answer#NEVER} for a lifetime limit
 * @param closed whether {@code used} can no longer change; {@code final} in JSON
 * @param deleted true only in the answer to a read that asked for deleted limits
 */
public record LimitUsage(
    String name,
    String meter,
    long limit,
    long used,
    long held,
    long nextLimit,
    long periodStartMs,
    long periodEndMs,
    boolean closed,
    boolean deleted) {
  /** Of a live limit. */
  public LimitUsage(
      String name,
      String meter,
      long limit,
      long used,
      long held,
      long nextLimit,
      long periodStartMs,
      long periodEndMs,
      boolean closed) {
    this(name, meter, limit, used, held, nextLimit, periodStartMs, periodEndMs, closed, false);
  }

  public long remaining() {
    return limit - used - held;
  }
}
