package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.limits.Limit;
import org.jspecify.annotations.Nullable;

/**
 * A PUT, DELETE or grant that the old cluster acknowledged, as its sender logged it.
 *
 * @param place where it was read, for messages
 * @param sentAtMs when it was first sent
 * @param timeMs when it was answered; {@link #UNDATED} for one that only says how a limit ended
 * @param version that a PUT or DELETE gave the limit; 0 if its answer was not logged
 * @param periodStartMs from a grant's answer
 * @param byClustersClock whether the cluster made it unasked, so that its times have no clock error
 */
public record ChangeLine(
    String place,
    Request.OnWorkspace request,
    long sentAtMs,
    long timeMs,
    long version,
    @Nullable Long periodStartMs,
    boolean byClustersClock)
    implements LoggedChange.Timed {
  private static final long UNDATED = 0;

  /** A log may give a period's start in whole seconds. */
  static final long ROUNDING_MS = 1_000;

  public ChangeLine(
      String place,
      Request.OnWorkspace request,
      long sentAtMs,
      long timeMs,
      long version,
      @Nullable Long periodStartMs) {
    this(place, request, sentAtMs, timeMs, version, periodStartMs, false);
  }

  /** One that was answered at once. */
  public ChangeLine(
      String place,
      Request.OnWorkspace request,
      long timeMs,
      long version,
      @Nullable Long periodStartMs) {
    this(place, request, timeMs, timeMs, version, periodStartMs);
  }

  public static ChangeLine undated(String place, Request.LimitChange change) {
    return new ChangeLine(place, change, UNDATED, 0, null);
  }

  static boolean isSameStart(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) < ROUNDING_MS;
  }

  @Override
  public void write(ByteWriter out) {
    out.string(request.workspace()).string(name()).varint(sentAtMs).varint(timeMs).varint(version);
    out.fixed64(PastChange.idOf(request));
    long startMs = periodStartMs == null ? timeMs : periodStartMs;
    switch (request) {
      case Request.PutLimit put -> put.spec().write(out.u8(0).varint(put.size()).varint(startMs));
      case Request.Grant grant ->
          out.u8(1)
              .string(grant.key())
              .varint(grant.amount())
              .varint(startMs + requireNonNullElse(grant.expiresAtMs(), 0L));
      default -> out.u8(2);
    }
  }

  /** Whether it is a PUT or DELETE that was sent with an idempotency key. */
  public boolean hasKey() {
    return request instanceof Request.LimitChange change && !change.key().isEmpty();
  }

  /** The limit's. */
  String name() {
    return request instanceof Request.Grant grant
        ? grant.name()
        : ((Request.LimitChange) request).name();
  }

  boolean isDated() {
    return timeMs != UNDATED;
  }

  boolean isGrant() {
    return request instanceof Request.Grant;
  }

  /** Whether this PUT or DELETE leaves its name with that live limit. */
  boolean leaves(@Nullable Limit live) {
    return request instanceof Request.PutLimit put
        ? live != null && live.terms().equals(put.terms())
        : live == null;
  }

  ChangeLine asking(Request.PutLimit put) {
    return new ChangeLine(place, put, sentAtMs, timeMs, version, periodStartMs, byClustersClock);
  }

  /** This line, for a change that the other's call may have made. */
  ChangeLine orSentAs(ChangeLine other) {
    return new ChangeLine(
        place,
        request,
        Math.min(sentAtMs, other.sentAtMs),
        timeMs,
        version,
        periodStartMs != null || !isGrant() ? periodStartMs : other.periodStartMs,
        byClustersClock && other.byClustersClock);
  }

  /** Whether it is a resend of that earlier line. A key that was forgotten can be used again. */
  boolean repeats(ChangeLine first) {
    boolean otherAnswer =
        (version > 0 && first.version > 0 && version != first.version)
            || (isGrant()
                && periodStartMs != null
                && first.periodStartMs != null
                && !isSameStart(periodStartMs, first.periodStartMs));
    return (isGrant() ? timeMs - first.timeMs < Rules.MAX_TTL_MS : hasKey())
        && request.equals(first.request)
        && !otherAnswer;
  }

  /** Of two PUTs or DELETEs. */
  boolean endsAs(ChangeLine other) {
    return request instanceof Request.PutLimit put
        ? other.request instanceof Request.PutLimit it
            && it.size() == put.size()
            && it.spec().equals(put.spec())
        : other.request instanceof Request.DeleteLimit;
  }
}
