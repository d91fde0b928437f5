package io.tallyhall.simulation.customers;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.audit.AlertAudit;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A workspace with alerts on a hard limit and on a smaller soft one. Their periods end while it is
 * charged and refunded, and while it is granted more of the one and credit on the other.
 */
final class AlertCustomer {
  private static final String METER = PriceList.METER;
  private static final String HARD = "hard";
  private static final String SOFT = "soft";
  private static final List<Integer> ALERT_AT = List.of(50, 90, 100, 150);
  private static final List<Party> USERS = List.of(Party.of("ann"), Party.of("bob"));
  private static final long USERS_SIZE = 300;
  private static final long LOW_BALANCE = 150;
  private static final List<Integer> STAGES = List.of(50, 90, 99);
  private static final long SOFT_SIZE = 200;
  private static final long NEVER_FITS = 100_000;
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
  private final Map<Party, LimitUsage> usersRows = new LinkedHashMap<>();
  private final List<String> refundable = new ArrayList<>();
  private long anchorMs;
  private long lastRiseEnd;
  private long lastWorkEnd;
  private long credit;
  private int rises;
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
    put(HARD, spec.withAlertBelow(LOW_BALANCE), random.between(300, 1_500));
    put(SOFT, spec.withSoft(true), SOFT_SIZE);
    put(
        "each",
        LimitSpec.of(METER, PeriodKind.LIFETIME)
            .withPer(Per.SUBJECT)
            .withSoft(true)
            .with(spec.extras()),
        USERS_SIZE);
  }

  void grant() {
    long amount = random.between(1, 300);
    boolean isCredit = random.chance(0.5);
    credit += isCredit ? amount : 0;
    rises += isCredit ? 0 : 1;
    callers.askUndated(
        isCredit
            ? new Request.Grant(name, SOFT, "g" + ++keys, amount, Answer.NEVER)
            : new Request.Grant(name, HARD, "g" + ++keys, amount),
        _ -> lastRiseEnd = world.stamp());
  }

  void spend() {
    String key = "k" + ++keys;
    long amount = random.chance(0.15) ? NEVER_FITS : random.scaleBetween(1, 200);
    Amounts amounts = Amounts.of(METER, amount);
    boolean holds = random.chance(0.3);
    long start = world.stamp();
    callers.askUndated(
        (holds
                ? Request.Decide.reserve(name, key, amounts, TTL_MS)
                : Request.Decide.charge(name, key, amounts))
            .by(USERS.get(keys % USERS.size())),
        answer -> {
          if (answer instanceof Answer.Denied denied) {
            require(denied.limit().equals(HARD), denied + " names the soft limit");
            denials.add(new Denial(start, denied.decidedAtMs()));
          } else if (holds) {
            openHolds++;
            Amounts work = Amounts.of(METER, random.between(0, amounts.get(METER)));
            world.after(
                random.between(0, 2 * World.SECOND),
                () ->
                    callers.askUndated(
                        Request.Decide.commit(name, key, work),
                        _ -> {
                          openHolds--;
                          lastWorkEnd = world.stamp();
                        }));
          } else {
            refundable.add(key);
            lastWorkEnd = world.stamp();
          }
        });
  }

  void refund() {
    if (!refundable.isEmpty()) {
      rises++;
      callers.askUndated(
          Request.Decide.refund(name, refundable.removeLast(), Amounts.NONE),
          _ -> lastRiseEnd = world.stamp());
    }
  }

  boolean hasNoHolds() {
    return openHolds == 0;
  }

  /** Once every call has its answer. */
  void read() {
    for (Party user : USERS) {
      callers.ask(
          new ReadSubject(name, user, null),
          answer -> ((Answer.Usage) answer).limits().forEach(row -> usersRows.put(user, row)));
    }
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
    return Stream.concat(
            Stream.concat(rows.stream(), laterRows.stream())
                .filter(
                    row ->
                        !alerts.isComplete(name, row, thresholdsToJudge(row))
                            || !hasItsDenials(row)
                            || lacksItsLowBalance(row)),
            usersRows.entrySet().stream()
                .filter(it -> lacksAThreshold(it.getKey(), it.getValue()))
                .map(Map.Entry::getValue))
        .toList();
  }

  /** A split workspace's period may end before a census has seen its balance. */
  private boolean lacksItsLowBalance(LimitUsage row) {
    return !row.soft()
        && row.periodEndMs() > world.epochMillis()
        && row.limit() - row.used() - row.overage() < LOW_BALANCE
        && alerts.of(name, row, Alert.Type.LOW_BALANCE, 0).isEmpty();
  }

  private boolean lacksAThreshold(Party user, LimitUsage row) {
    return ALERT_AT.stream()
        .anyMatch(percent -> reaches(row, percent) && alertsOf(user, row, percent) == 0);
  }

  private long alertsOf(Party user, LimitUsage row, int percent) {
    return alerts.of(name, row, Alert.Type.THRESHOLD, percent).stream()
        .filter(it -> it.party().equals(user))
        .count();
  }

  /** Once it has every alert. */
  void check() {
    usersRows.forEach(
        (user, row) ->
            require(
                ALERT_AT.stream().allMatch(percent -> alertsOf(user, row, percent) <= 1 + rises),
                user + " has too many alerts"));
    long creditSpent = 0;
    for (LimitUsage row : rows) {
      List<Alert> lows = alerts.of(name, row, Alert.Type.LOW_BALANCE, 0);
      require(
          lows.size() <= 1 + rises && lows.stream().allMatch(it -> it.balance() < LOW_BALANCE),
          row + " has wrong alerts of its balance: " + lows);
      PaidBy paid = row.paidBy();
      require(
          paid == null
              || (row.soft()
                  ? paid.grants() == 0
                      && paid.size() <= SOFT_SIZE
                      && paid.credit() + paid.creditLeft() <= credit
                  : paid.credit() == 0),
          row + " names the wrong payers");
      List<Alert> ofDenials = alerts.of(name, row, Alert.Type.FIRST_DENIAL, 0);
      require(
          ofDenials.size() <= Math.min(denialsIn(row).size(), (1 + rises) * (1 + STAGES.size())),
          row + " has too many alerts of denials");
      require(
          rises > 0
              || ofDenials.stream().map(it -> stageOf(it.usage())).distinct().count()
                  == ofDenials.size(),
          row + " has two alerts of denials at one stage");
      creditSpent += row.soft() ? Math.max(0, row.used() - row.refunded() - SOFT_SIZE) : 0;
      for (int percent : ALERT_AT) {
        List<Alert> told = alerts.of(name, row, Alert.Type.THRESHOLD, percent);
        require(row.soft() || told.size() <= 1 + rises, row + " has too many alerts at " + percent);
        require(
            row.soft()
                || !isFirst(row)
                || told.stream().allMatch(it -> reaches(it.usage(), percent)),
            told + " counts refunded work");
      }
    }
    require(creditSpent <= credit, rows + " spent more than the credit of " + credit);
  }

  /** All refunds of the first period are of its own work. */
  private boolean isFirst(LimitUsage row) {
    return row.periodEndMs() == anchorMs;
  }

  private static boolean reaches(LimitUsage row, int percent) {
    return AlertAudit.reaches(row, percent, row.refunded());
  }

  private static long stageOf(LimitUsage row) {
    return STAGES.stream().filter(percent -> reaches(row, percent)).count();
  }

  /** An ended period no longer shows the credit that moved on, so it is held to all there was. */
  private List<Integer> thresholdsToJudge(LimitUsage row) {
    if (!row.soft() || !row.closed()) {
      return ALERT_AT;
    }
    long work = row.used() + row.overage() - row.refunded();
    return ALERT_AT.stream()
        .filter(percent -> work * 100 >= (SOFT_SIZE + credit) * percent)
        .toList();
  }

  /**
   * A denial after the last rise must have an alert with the last limit. One after the last work
   * must have an alert at the last stage.
   */
  private boolean hasItsDenials(LimitUsage row) {
    List<Alert> told = alerts.of(name, row, Alert.Type.FIRST_DENIAL, 0);
    return denialsIn(row).stream()
        .allMatch(
            denial ->
                told.stream()
                    .map(Alert::usage)
                    .anyMatch(
                        then ->
                            denial.start < lastRiseEnd
                                || (then.limit() == row.limit()
                                    && (denial.start < lastWorkEnd
                                        || (row.refunded() > 0 && !isFirst(row))
                                        || stageOf(then) >= stageOf(row)))));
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
