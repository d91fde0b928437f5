package io.tallyhall.ledger.subjects;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The thresholds of one subject's or member's counter. Each is told by the bill that takes the work
 * across it, so no counter needs a mark. A ledger and a restore both find them here.
 *
 * @param period it must have its true end
 */
public record PartyThresholds(
    String workspace, Party party, LimitSet limitSet, Limit limit, Period period) {
  /** Once the row has counted that work. */
  public List<Alert> crossedBy(long work, SubjectRow row, long nowMs) {
    long size = row.size(limit, period.endMs());
    long after = row.unrefundedWork(limit, period.endMs());
    List<Alert> alerts = new ArrayList<>(0);
    for (int percent : limit.spec().extras().alertAt()) {
      if (reaches(after, size, percent) && !reaches(after - work, size, percent)) {
        SubjectRow repaid = row.copy();
        repaid.repay(limitSet, Undecided.NOTHING);
        LimitUsage usage = repaid.usage(limit, period, nowMs, Undecided.NOTHING);
        Position id = idOf(row, size, usage.used() + usage.overage() - after, percent);
        alerts.add(
            new Alert(
                id,
                Alert.Type.THRESHOLD,
                nowMs,
                workspace,
                percent,
                usage,
                party.upTo(limit.spec().per()),
                0));
      }
    }
    return alerts;
  }

  private static boolean reaches(long work, long size, int percent) {
    return work > 0 && work * 100 >= size * percent;
  }

  /** It lies beside the row. Work only grows, so nothing crosses twice with the same figures. */
  private Position idOf(SubjectRow row, long size, long refunded, int percent) {
    ByteWriter counter = new ByteWriter();
    party.upTo(limit.spec().per()).write(counter);
    limit.spec().identity().write(counter);
    List<Object> cause =
        List.of(
            limit.name(),
            HexFormat.of().formatHex(counter.toArray()),
            period.isEndless() ? TimeUnit.MILLISECONDS.toDays(limit.createdAtMs()) : period.endMs(),
            size,
            refunded,
            percent);
    Position beside = row.position();
    return new Position(
        beside.workspace(), beside.keyHigh(), Position.of(workspace, cause.toString()).keyLow());
  }
}
