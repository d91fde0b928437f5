package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One limit, replaced back and forth between minutes and hours while periods end, are skipped and
 * are dropped, must keep the figures that a counter for each period would.
 */
class AcrossPeriodsTest {
  private static final long MINUTE_MS = 60_000;

  private static final class Counter {
    long size;
    long granted;
    long work;
    long held;

    /** The part of the work that holds have covered, or that has had room. */
    long fitted;

    long limit() {
      return Math.max(size + granted, used() + held);
    }

    long remaining() {
      return Math.max(0, size + granted - work - held);
    }

    long used() {
      return Math.max(fitted, Math.min(work, size + granted - held));
    }

    /** Returns how much of it fitted, which is at least what its hold covered. */
    long report(long more, long covered) {
      long fits = Math.min(more, covered + remaining());
      fitted = used() + fits;
      held -= covered;
      work += more;
      return fits;
    }
  }

  private static final class Limit {
    final PeriodKind kind;
    final long lengthMs;
    final TreeMap<Long, Long> sizeFrom = new TreeMap<>();
    final Map<Long, Counter> periods = new HashMap<>();
    final List<Period> pauses = new ArrayList<>();
    long createdAtMs;
    long deletedAtMs;

    Limit(PeriodKind kind, long lengthMs) {
      this.kind = kind;
      this.lengthMs = lengthMs;
    }

    long startOf(long timeMs) {
      return timeMs - timeMs % lengthMs;
    }

    boolean isKnownAbsent(long startMs, long endMs) {
      return createdAtMs >= endMs
          || pauses.reversed().stream()
              .limit(Pauses.MAX_SPANS - 1)
              // One that begins with the limit stands for a deletion at an unknown time.
              .filter(pause -> pause.startMs() > createdAtMs)
              .anyMatch(pause -> pause.startMs() <= startMs && endMs <= pause.endMs());
    }

    Counter at(long timeMs) {
      return periods.computeIfAbsent(
          startOf(timeMs),
          start -> {
            Counter counter = new Counter();
            counter.size = sizeFrom.floorEntry(start).getValue();
            return counter;
          });
    }
  }

  private record Hold(String key, Counter counter, long amount, long expiresAtMs) {}

  private final Rig rig = new Rig();
  private final List<Limit> limits =
      List.of(new Limit(PeriodKind.MINUTE, MINUTE_MS), new Limit(PeriodKind.HOUR, 60 * MINUTE_MS));
  private final List<Hold> holds = new ArrayList<>();
  private final Map<String, Long> grantPeriods = new HashMap<>();
  private Limit live = limits.getFirst();
  private Random random;

  /**
   * A counter cannot tell what a cut below the usage leaves of a grant, so a run has one or the
   * other.
   */
  private boolean grants;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyFigureMatches(int seed) {
    random = new Random(seed / 2);
    grants = seed % 2 == 0;
    skip(0);
    put(live);
    for (int step = 0; step < 400; step++) {
      String key = "key" + step;
      long amount = 1 + random.nextInt(60);
      switch (rig.millis() % MINUTE_MS > 58_000 ? 0 : random.nextInt(20)) {
        case 0, 1, 2 -> skip(random.nextInt(8) == 0 ? random.nextInt(100) : 0);
        case 3, 4 -> charge(key, amount);
        case 5, 6, 7 -> reserve(key, amount);
        case 8, 9 -> commit(amount);
        case 10 -> assertFitted(Decide.record(SHOP, key, tokens(amount)), now().report(amount, 0));
        case 11 -> grant("grant" + random.nextInt(20));
        case 12 -> put(live);
        case 13 -> put(limits.get(random.nextInt(4) / 3));
        case 14 -> disturb();
        case 15 -> readWindow();
        default -> read(rig.millis() - random.nextInt(41) * MINUTE_MS);
      }
      rig.settle();
    }
  }

  /** Lands early in a minute, or so late that the next is funded ahead. */
  private void skip(int minutes) {
    long nextMs = limits.getFirst().startOf(rig.millis()) + (minutes + 1) * MINUTE_MS;
    rig.skipTo(nextMs + (random.nextBoolean() ? 2_000 : 53_000));
    rig.pass(700);
    for (Hold hold : List.copyOf(holds)) {
      if (hold.expiresAtMs < rig.millis()) {
        holds.remove(hold);
        hold.counter.held -= hold.amount;
      }
    }
  }

  private void charge(String key, long amount) {
    if (admits(Decide.charge(SHOP, key, tokens(amount)), amount)) {
      now().work += amount;
    }
  }

  /** It expires well clear of the moments at which calls are made. */
  private void reserve(String key, long amount) {
    long ttlMs = 30_000 + random.nextInt(120) * MINUTE_MS;
    if (admits(Decide.reserve(SHOP, key, tokens(amount), ttlMs), amount)) {
      now().held += amount;
      holds.add(new Hold(key, now(), amount, rig.millis() + ttlMs));
    }
  }

  private boolean admits(Decide request, long amount) {
    boolean fits = amount <= now().remaining();
    assertThat(rig.ask(request).status()).isEqualTo(fits ? Status.ALLOWED : Status.DENIED);
    return fits;
  }

  private void commit(long amount) {
    if (!holds.isEmpty()) {
      Hold hold = holds.remove(random.nextInt(holds.size()));
      assertFitted(
          Decide.commit(SHOP, hold.key, tokens(amount)), hold.counter.report(amount, hold.amount));
    }
  }

  private void assertFitted(Decide request, long fitted) {
    assertThat(rig.ask(request))
        .isInstanceOfSatisfying(
            Answer.Committed.class, done -> assertThat(done.amounts()).isEqualTo(tokens(fitted)));
  }

  private void grant(String key) {
    if (!grants) {
      return;
    }
    boolean replayed = grantPeriods.putIfAbsent(key, live.startOf(rig.millis())) != null;
    now().granted += replayed ? 0 : 25;

    assertThat(rig.ask(new Request.Grant(SHOP, "tokens", key, 25)))
        .isEqualTo(new Answer.Granted(25, grantPeriods.get(key), replayed));
  }

  private void put(Limit limit) {
    long size = 20 + random.nextInt(150);
    live.deletedAtMs = rig.millis();
    if (limit.sizeFrom.putIfAbsent(0L, size) == null) {
      limit.createdAtMs = rig.millis();
    } else if (!limit.equals(live)) {
      limit.pauses.add(new Period(limit.deletedAtMs, rig.millis()));
    }
    live = limit;
    Counter counter = now();
    counter.fitted = counter.used();
    size = grants ? Math.max(size, Math.min(counter.size, counter.used() + counter.held)) : size;
    counter.size = size;
    limit.sizeFrom.put(limit.startOf(rig.millis()) + limit.lengthMs, size);
    LimitSpec spec = LimitSpec.of("tokens", limit.kind);
    Request put = new Request.PutLimit(SHOP, "tokens", spec, size, null, 0).replacing();
    assertThat(rig.ask(put).status()).isEqualTo(Status.OK);
  }

  private void disturb() {
    if (rig.ranges.size() < 8 && random.nextInt(3) == 0) {
      rig.split(2 + random.nextInt(3));
    } else {
      rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
    }
  }

  private void read(long atMs) {
    List<List<Object>> expected = new ArrayList<>();
    limits.forEach(limit -> addRow(expected, limit, limit.startOf(atMs)));
    assertRows(new Request.ReadUsage(SHOP, atMs, true), expected);
  }

  private void readWindow() {
    long beforeMs = rig.millis() - random.nextInt(20) * MINUTE_MS;
    long fromMs = beforeMs - (1 + random.nextInt(19)) * MINUTE_MS;
    List<List<Object>> expected = new ArrayList<>();
    for (Limit limit : limits) {
      for (long start = limit.startOf(fromMs - 1);
          start + limit.lengthMs < beforeMs;
          start += limit.lengthMs) {
        addRow(expected, limit, start);
      }
    }
    assertRows(
        new Request.ReadUsage(SHOP, null, true, new UsageWindow(fromMs, beforeMs, "")), expected);
  }

  private void addRow(List<List<Object>> rows, Limit limit, long startMs) {
    if (limit.sizeFrom.isEmpty()) {
      return;
    }
    Counter c = limit.at(startMs);
    long endMs = startMs + limit.lengthMs;
    if ((limit.equals(live) && !limit.isKnownAbsent(startMs, endMs)) || c.work + c.held > 0) {
      boolean closed = endMs <= rig.millis() && c.held == 0;
      rows.add(List.of(startMs, endMs, c.limit(), c.used(), c.held, c.work - c.used(), closed));
    }
  }

  private void assertRows(Request read, List<List<Object>> expected) {
    assertThat(((Answer.Usage) rig.ask(read)).limits())
        .map(
            u ->
                List.<Object>of(
                    u.periodStartMs(),
                    u.periodEndMs(),
                    u.limit(),
                    u.used(),
                    u.held(),
                    u.overage(),
                    u.closed()))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private Counter now() {
    return live.at(rig.millis());
  }
}
