package io.tallyhall.audit;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Holds the alerts that a receiver got against one another, and against reads of usage. */
public final class AlertAudit {
  private record PeriodOf(String workspace, String limit, long startMs) {
    PeriodOf(String workspace, LimitUsage row) {
      this(workspace, row.name(), row.periodStartMs());
    }
  }

  private final Map<Position, Alert> byId = new HashMap<>();
  private final Map<PeriodOf, List<Alert>> byPeriod = new HashMap<>();
  private final BiConsumer<String, String> report;

  /** {@code report} gets the workspace and the problem. */
  public AlertAudit(BiConsumer<String, String> report) {
    this.report = report;
  }

  public int count() {
    return byId.size();
  }

  public void add(Alert alert) {
    Alert earlier = byId.putIfAbsent(alert.id(), alert);
    LimitUsage row = alert.usage();
    if (earlier != null) {
      require(earlier.equals(alert), alert, "has the id of " + earlier);
      return;
    }
    if (alert.type() == Alert.Type.FINAL) {
      require(row.closed(), alert, "is not final");
      require(
          of(alert.workspace(), row, Alert.Type.FINAL, 0).isEmpty(),
          alert,
          "is the period's second");
    } else if (alert.type() == Alert.Type.THRESHOLD) {
      require(
          reaches(row, alert.percent(), 0) || reaches(row, alert.percent(), row.refunded()),
          alert,
          "is below its threshold");
    }
    byPeriod
        .computeIfAbsent(new PeriodOf(alert.workspace(), row), _ -> new ArrayList<>())
        .add(alert);
  }

  /** Those of that row's period, without repeats. */
  public List<Alert> of(String workspace, LimitUsage row, Alert.Type type, int percent) {
    return byPeriod.getOrDefault(new PeriodOf(workspace, row), List.of()).stream()
        .filter(alert -> alert.type() == type && alert.percent() == percent)
        .toList();
  }

  /** Whether every alert has come that this row calls for, on a limit with those thresholds. */
  public boolean isComplete(String workspace, LimitUsage row, List<Integer> alertAt) {
    List<Alert> finals = of(workspace, row, Alert.Type.FINAL, 0);
    for (Alert alert : finals) {
      require(
          !row.closed()
              || (alert.usage().used() == row.used() && alert.usage().overage() == row.overage()),
          alert,
          "differs from " + row);
    }
    return !(row.closed() && finals.isEmpty())
        && alertAt.stream()
            .noneMatch(
                percent ->
                    reaches(row, percent, 0)
                        && reaches(row, percent, row.refunded())
                        && of(workspace, row, Alert.Type.THRESHOLD, percent).isEmpty());
  }

  /**
   * @param refundedRoom the part of the row's refunds whose work was of the same period. The row
   *     does not say how much that is.
   */
  public static boolean reaches(LimitUsage row, int percent, long refundedRoom) {
    long work = row.used() + row.overage() - refundedRoom;
    return work > 0 && work * 100 >= (row.limit() - refundedRoom) * percent;
  }

  private void require(boolean condition, Alert alert, String problem) {
    if (!condition) {
      report.accept(alert.workspace(), alert + " " + problem);
    }
  }
}
