package io.tallyhall.ledger.rules;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.AlertPast;
import io.tallyhall.ledger.limits.LifeDate;
import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The ids of a whole workspace's alerts. Each follows from its cause, so a restored cluster gives
 * it again. Receivers pay by them, so a later format only adds parts that earlier state lacks.
 */
final class AlertIds {
  private AlertIds() {}

  /** {@code percent} is a threshold, or the stage of a denial. */
  static Position of(
      Account home, Alert.Type type, int percent, long rearmings, Limit limit, LimitUsage row) {
    List<Object> cause = new ArrayList<>(List.of(type, percent, rearmings));
    cause.addAll(periodOf(limit, row));
    // A purge forgets a period that is not final, so no two lives tell the same one as final.
    if (type != Alert.Type.FINAL
        && limit.lifetime() == null
        && LifeDate.isInIdsOf(home.limitSet(), row.periodStartMs())) {
      cause.add(LifeDate.of(home.limitSet()));
    }
    return Position.of(home.name(), cause.toString());
  }

  /**
   * A log has a limit's creation only roughly. Its day is enough to tell a lifetime from one that
   * was purged. Older limits keep the ids that their receivers may have.
   */
  private static List<Object> periodOf(Limit limit, LimitUsage row) {
    if (!limit.isOfFormat7()) {
      return List.of(limit.id(), limit.createdAtMs(), row.periodStartMs());
    }
    ByteWriter spec = new ByteWriter();
    limit.spec().identity().write(spec);
    return List.of(
        limit.name(),
        HexFormat.of().formatHex(spec.toArray()),
        limit.lifetime() == null
            ? row.periodStartMs()
            : TimeUnit.MILLISECONDS.toDays(limit.createdAtMs()));
  }

  /** That of the period's funding; see {@link LowBalance}. */
  static Position ofLowBalance(Account home, Limit limit, Allotment pool) {
    long size = pool.pool().size();
    String grant = home.wallets().latestGrant(limit);
    long day =
        grant.isEmpty()
            ? TimeUnit.MILLISECONDS.toDays(home.limitSet().akinTo(limit).getFirst().createdAtMs())
            : 0;
    List<Object> funding =
        List.of(
            Alert.Type.LOW_BALANCE,
            limit.name(),
            limit.spec().meter(),
            AlertPast.belowInIdsOf(limit),
            size,
            size > 0 ? pool.period().endMs() : 0,
            day,
            grant);
    // A later life may use the key of an earlier one's grant.
    long life =
        !grant.isEmpty() && LifeDate.isInIds(home.limitSet()) ? LifeDate.of(home.limitSet()) : 0;
    long cuts = limit.alertPast().cuts();
    return Position.of(
        home.name(), funding + (life == 0 && cuts == 0 ? "" : " life " + life + " cuts " + cuts));
  }
}
