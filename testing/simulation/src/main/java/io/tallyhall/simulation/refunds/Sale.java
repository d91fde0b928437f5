package io.tallyhall.simulation.refunds;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.restore.WorkLine;
import java.util.stream.Stream;

/** One key's work and its refund. The instants are the world's stamps. */
final class Sale {
  static final String METER = "tokens";
  static final long NEVER = Long.MAX_VALUE;

  final Request.Decide first;
  final long work;

  /** 0 if it is not to be refunded. */
  final long toRefund;

  final long sentAt;
  long answeredAt = NEVER;
  boolean isBilled;
  long billedAtMs;
  long refundSentAt = NEVER;
  long refundHeardAt = NEVER;
  long refundedAtMs;
  boolean heardAFirstRefund;

  Sale(Request.Decide first, long toRefund, long sentAt) {
    this.first = first;
    this.toRefund = toRefund;
    this.sentAt = sentAt;
    work = first.amounts().get(METER);
  }

  Request.Decide refund() {
    return refund(toRefund == work ? Amounts.NONE : Amounts.of(METER, toRefund));
  }

  Request.Decide refund(Amounts amounts) {
    return Request.Decide.refund(first.workspace(), first.key(), amounts);
  }

  boolean isRefunded() {
    return refundHeardAt != NEVER;
  }

  /** As its caller logs it. */
  Stream<WorkLine> lines() {
    WorkLine bill =
        line(work, billedAtMs, first.op() == Op.RESERVE ? Op.COMMIT : first.op()).by(first.party());
    return isRefunded()
        ? Stream.of(bill, line(toRefund, refundedAtMs, Op.REFUND))
        : Stream.of(bill);
  }

  private WorkLine line(long amount, long timeMs, Op op) {
    return new WorkLine(
        first.key(), first.workspace(), first.key(), Amounts.of(METER, amount), timeMs, op);
  }
}
