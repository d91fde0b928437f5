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
 * The thresholds that one bill takes a subject's or member's work across. Cluster format 8 told no
 * others, and gave them these ids. {@link PartyThresholds} has today's rule.
 *
 * @param period it must have its true end
 */
public record CrossedThresholds(
    String workspace, Party party, LimitSet limitSet, Limit limit, Period period) {
  /** Once the row has counted that work. */
  public List<Alert> crossedBy(long work, SubjectRow row, long nowMs) {
    long size = row.size(limit, period.endMs());
    long after = row.unrefundedWork(limit, period.endMs());
    List<Integer> crossed = between(after - work, after, size, limit);
    if (crossed.isEmpty()) {
      return List.of();
    }
    SubjectRow repaid = row.copy();
    repaid.repay(limitSet, Undecided.NOTHING);
    LimitUsage usage = repaid.usage(limit, period, nowMs, Undecided.NOTHING);
    List<Alert> alerts = new ArrayList<>();
    for (int percent : crossed) {
      alerts.add(
          new Alert(
              idOf(row, size, usage.used() + usage.overage() - after, percent),
              Alert.Type.THRESHOLD,
              nowMs,
              workspace,
              percent,
              usage,
              party.upTo(limit.spec().per()),
              0));
    }
    return alerts;
  }

  private static List<Integer> between(long before, long after, long size, Limit limit) {
    List<Integer> crossed = new ArrayList<>(0);
    for (int percent : limit.spec().extras().alertAt()) {
      if (reaches(after, size, percent) && !reaches(before, size, percent)) {
        crossed.add(percent);
      }
    }
    return crossed;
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
