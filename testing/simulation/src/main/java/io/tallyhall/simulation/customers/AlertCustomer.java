package io.tallyhall.simulation.customers;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.audit.AlertAudit;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A workspace with alerts on a hard limit and on a smaller soft one. Their periods end while it is
 * charged, and while it is granted more of the one and credit on the other.
 */
final class AlertCustomer {
  private static final String METER = PriceList.METER;
  private static final String HARD = "hard";
  private static final String SOFT = "soft";
  private static final List<Integer> ALERT_AT = List.of(50, 90, 100, 150);
  private static final long SOFT_SIZE = 200;
  private static final long TTL_MS = 600_000;
  private static final long MINUTE_MS = 60_000;

  /** {@code start} is the world's stamp from before the request. */
  private record Denial(long start, long decidedAtMs) {}

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final AlertAudit alerts;
  private final List<Denial> denials = new ArrayList<>();
  private final List<LimitUsage> rows = new ArrayList<>();
  private final List<LimitUsage> laterRows = new ArrayList<>();
  private long anchorMs;
  private long lastGrantEnd;
  private long credit;
  private int grants;
  private int keys;
  private int openHolds;

  AlertCustomer(String name, World world, SeededRandom random, Inquiry callers, AlertAudit alerts) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    this.alerts = alerts;
  }

  void putLimits(long endsInMs) {
    anchorMs = world.epochMillis() + endsInMs;
    LimitSpec spec =
        new LimitSpec(METER, PeriodKind.MINUTE, "UTC", anchorMs)
            .withAlertAt(ALERT_AT.stream().mapToLong(Long::valueOf).toArray());
    put(HARD, spec, random.between(300, 1_500));
    put(SOFT, spec.withSoft(true), SOFT_SIZE);
  }

  void grant() {
    long amount = random.between(1, 300);
    boolean isCredit = random.chance(0.5);
    credit += isCredit ? amount : 0;
    grants += isCredit ? 0 : 1;
    callers.askUndated(
        isCredit
            ? new Request.Grant(name, SOFT, "g" + ++keys, amount, Answer.NEVER)
            : new Request.Grant(name, HARD, "g" + ++keys, amount),
        _ -> lastGrantEnd = world.stamp());
  }

  void spend() {
    String key = "k" + ++keys;
    Amounts amounts = Amounts.of(METER, random.scaleBetween(1, 200));
    boolean holds = random.chance(0.3);
    long start = world.stamp();
    callers.askUndated(
        holds
            ? Request.Decide.reserve(name, key, amounts, TTL_MS)
            : Request.Decide.charge(name, key, amounts),
        answer -> {
          if (answer instanceof Answer.Denied denied) {
            require(denied.limit().equals(HARD), denied + " names the soft limit");
            denials.add(new Denial(start, denied.decidedAtMs()));
          } else if (holds) {
            openHolds++;
            Amounts work = Amounts.of(METER, random.between(0, amounts.get(METER)));
            world.after(
                random.between(0, 2 * World.SECOND),
                () -> callers.askUndated(Request.Decide.commit(name, key, work), _ -> openHolds--));
          }
        });
  }

  boolean hasNoHolds() {
    return openHolds == 0;
  }

  /** Once every call has its answer. */
  void read() {
    for (long atMs = anchorMs - 1;
        atMs <= Math.min(anchorMs, world.epochMillis() - 1_000);
        atMs++) {
      callers.ask(
          new Request.ReadUsage(name, atMs),
          answer -> rows.addAll(((Answer.Usage) answer).limits()));
    }
    // Half of the readable periods, so that they stay readable however long this read takes.
    long beforeMs = world.epochMillis() - 1_000;
    long fromMs = Math.max(anchorMs + 2 * MINUTE_MS, beforeMs - 20 * MINUTE_MS);
    if (fromMs < beforeMs) {
      world.reached("alerts of later periods audited");
      callers.ask(
          new Request.ReadUsage(name, null, false, new UsageWindow(fromMs, beforeMs, "")),
          answer -> laterRows.addAll(((Answer.Usage) answer).limits()));
    }
  }

  List<LimitUsage> lackingAlerts() {
    return Stream.concat(rows.stream(), laterRows.stream())
        .filter(row -> !alerts.isComplete(name, row, thresholdsToJudge(row)) || !hasItsDenials(row))
        .toList();
  }

  /** Once it has every alert. */
  void check() {
    long creditSpent = 0;
    for (LimitUsage row : rows) {
      int denialAlerts = alerts.of(name, row, Alert.Type.FIRST_DENIAL, 0).size();
      require(
          denialAlerts <= Math.min(denialsIn(row).size(), 1 + grants),
          row + " has too many alerts of denials");
      creditSpent += row.soft() ? Math.max(0, row.used() - SOFT_SIZE) : 0;
      for (int percent : ALERT_AT) {
        require(
            row.soft() || alerts.of(name, row, Alert.Type.THRESHOLD, percent).size() <= 1 + grants,
            row + " has too many alerts at " + percent);
      }
    }
    require(creditSpent <= credit, rows + " spent more than the credit of " + credit);
  }

  /** An ended period no longer shows the credit that moved on, so it is held to all there was. */
  private List<Integer> thresholdsToJudge(LimitUsage row) {
    long limit = row.soft() && row.closed() ? SOFT_SIZE + credit : row.limit();
    return ALERT_AT.stream()
        .filter(percent -> (row.used() + row.overage()) * 100 >= limit * percent)
        .toList();
  }

  /** A denial after the last rise must have an alert with the last limit. */
  private boolean hasItsDenials(LimitUsage row) {
    List<Alert> told = alerts.of(name, row, Alert.Type.FIRST_DENIAL, 0);
    return denialsIn(row).stream()
        .allMatch(
            denial ->
                told.stream()
                    .anyMatch(
                        alert ->
                            denial.start < lastGrantEnd || alert.usage().limit() == row.limit()));
  }

  private List<Denial> denialsIn(LimitUsage row) {
    return denials.stream()
        .filter(
            it ->
                !row.soft()
                    && row.periodStartMs() <= it.decidedAtMs
                    && it.decidedAtMs < row.periodEndMs())
        .toList();
  }

  private void put(String limit, LimitSpec spec, long size) {
    callers.ask(
        new Request.PutLimit(name, limit, spec, size, null, random.random().nextLong()), _ -> {});
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("alerts", name + ": " + problem);
    }
  }
}
