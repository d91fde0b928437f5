package io.tallyhall.bench.load;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.stats.CallKind;

/**
 * The commit or release that will end a hold. A million may wait at once, and the collector visits
 * all that they refer to, so the request is made only when it is due.
 */
final class Settlement extends TimerWheel.Timer {
  private final GroupLoad load;
  private final Decide reserve;
  private final Position position;
  private final AuditedKey auditedKey;
  private final Op op;
  private final long amount;
  private final long delayNanos;
  private long startAt;

  Settlement(KeyedCall reservation, Op op, long amount, long delayNanos) {
    this.load = reservation.load;
    this.reserve = reservation.decide;
    this.position = reservation.position;
    this.auditedKey = reservation.auditedKey;
    this.op = op;
    this.amount = amount;
    this.delayNanos = delayNanos;
  }

  void holdGranted(long now) {
    startAt = now + delayNanos;
    load.lane.unfinished++;
    load.lane.timers.at(startAt, this);
  }

  @Override
  void fire() {
    Amounts amounts = op == Op.COMMIT ? load.plan.amounts(amount, 0) : Amounts.NONE;
    Decide request =
        new Decide(
            op, reserve.workspace(), reserve.key(), amounts, 0, false, reserve.firstSentAtMs());
    new KeyedCall(load, CallKind.SETTLEMENTS, request, position, auditedKey, startAt).start();
    load.lane.unfinished--;
  }
}
