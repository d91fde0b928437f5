package io.tallyhall.bench.load;

import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.bench.stats.CallKind;
import org.jspecify.annotations.Nullable;

/** A hold whose work rises evenly, and is reported as it does. Its reports may overlap. */
final class ReportStream extends TimerWheel.Timer {
  /** The audit keeps every attempt of an open key, so a longer stream reports less often. */
  private static final long MOST_REPORTS = 100;

  private final KeyedCall reservation;
  private final GroupLoad load;
  private final @Nullable Op end;
  private final long amount;
  private final long size;
  private final long lengthNanos;
  private final long everyNanos;
  private long beganAt;
  private long elapsed;

  /** The calls that have not ended, and one more until the last has been sent. */
  private int unfinished = 1;

  /**
   * @param end a commit, which is a final report; a release; or null if its caller dies
   * @param size to which each report asks the hold to grow, or 0
   */
  ReportStream(
      KeyedCall reservation,
      @Nullable Op end,
      long amount,
      long size,
      long lengthNanos,
      long everyNanos) {
    this.reservation = reservation;
    load = reservation.load;
    this.end = end;
    this.amount = amount;
    this.size = size;
    this.lengthNanos = lengthNanos;
    this.everyNanos = Math.max(everyNanos, lengthNanos / MOST_REPORTS);
    reservation.auditedKey.beginStream();
  }

  void holdGranted(long now) {
    beganAt = now;
    load.lane.unfinished++;
    awaitNext();
  }

  private void awaitNext() {
    elapsed = Math.min(lengthNanos, elapsed + everyNanos);
    load.lane.timers.at(beganAt + elapsed, this);
  }

  @Override
  void fire() {
    Decide reserve = reservation.decide;
    if (elapsed < lengthNanos) {
      Decide report = report((long) ((double) amount * elapsed / lengthNanos));
      send(size == 0 ? report : report.growingTo(load.plan.amounts(size, 0)));
      awaitNext();
      return;
    }
    if (end != null) {
      send(
          end == Op.COMMIT
              ? report(amount).asFinal()
              : Decide.release(reserve.workspace(), reserve.key()));
    }
    finishOne();
    load.lane.unfinished--;
  }

  private Decide report(long total) {
    Decide reserve = reservation.decide;
    return Decide.report(
        reserve.workspace(), reserve.key(), load.plan.amounts(total, 0), reserve.ttlMs());
  }

  private void send(Decide request) {
    unfinished++;
    new KeyedCall(
        load,
        CallKind.SETTLEMENTS,
        request.firstSentAt(reservation.decide.firstSentAtMs()),
        reservation.position,
        reservation.auditedKey,
        beganAt + elapsed) {
      @Override
      void ended(long now) {
        finishOne();
      }
    }.start();
  }

  private void finishOne() {
    if (--unfinished == 0) {
      reservation.auditedKey.endStream();
    }
  }
}
