package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One call at a time, a split workspace must answer exactly as a single counter would. */
class AgainstPlainModelTest {
  private static final List<String> LIMITS = List.of("requests", "tokens", "tokens.burst");

  static IntStream seeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerMatches(int seed) {
    Random random = new Random(seed / 2);
    Rig rig = new Rig();
    PlainModel model = new PlainModel();
    List<Rig.SentMessage> seen = new ArrayList<>();
    rig.delivers = seen::add;
    for (int step = 0; step < 300; step++) {
      Request request = step < 2 ? put(LIMITS.get(step), 400) : draw(random, step);
      // A counter cannot tell what a cut below the usage leaves of a grant.
      if (seed % 2 == 0 ? model.cutsBelowUsage(request) : request instanceof Request.Grant) {
        continue;
      }
      String expected = model.answer(request, rig.millis());
      assertThat(PlainModel.describe(rig.ask(request)))
          .as("step %d: %s", step, request)
          .isEqualTo(expected);
      switch (random.nextInt(25)) {
        case 0 -> {
          if (rig.ranges.size() < 12) {
            rig.split(2 + random.nextInt(4));
          }
        }
        case 1 -> rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
        // Holds end on multiples of a second, well clear of the moments when calls are made.
        case 2, 3 -> rig.pass(2_000 - Math.floorMod(rig.millis(), 2_000));
        case 4, 5, 6 ->
            seen.stream().skip(random.nextInt(seen.size() + 1)).findFirst().ifPresent(rig::deliver);
        default -> {}
      }
      rig.settle();
    }
    rig.assertSound();
  }

  private static Request draw(Random random, int step) {
    String key = "k" + (step - random.nextInt(6));
    String limit = LIMITS.get(random.nextInt(LIMITS.size()));
    long ttlMs = 1_000 + 2_000L * random.nextInt(3);
    Amounts amounts =
        random.nextInt(4) == 0
            ? Amounts.of(Map.of("tokens", 20L * random.nextInt(3), "requests", 25L))
            : Rig.tokens(random.nextInt(3) * 17L);
    return switch (random.nextInt(37)) {
      case 0, 1, 2 -> Request.Decide.charge(SHOP, key, amounts);
      case 3, 4, 5, 6, 7, 8, 9 -> Request.Decide.reserve(SHOP, key, amounts, ttlMs);
      case 10, 11, 12 -> Request.Decide.commit(SHOP, key, Rig.tokens(random.nextInt(4) * 30L));
      case 13 -> Request.Decide.commit(SHOP, key, random.nextBoolean() ? Amounts.NONE : amounts);
      case 14 -> Request.Decide.release(SHOP, key);
      case 15 -> Request.Decide.extend(SHOP, key, ttlMs);
      case 16 -> Request.Decide.lookup(SHOP, key);
      case 17 -> Request.Decide.check(SHOP, amounts);
      case 18 -> Request.Decide.charge(SHOP, key, amounts).asFinishOnly();
      case 19 -> put(limit, random.nextInt(200 + 4 * step));
      case 20 -> new Request.Grant(SHOP, limit, "g" + random.nextInt(20), 10 + random.nextInt(2));
      case 21 ->
          random.nextInt(4) == 0
              ? new Request.DeleteLimit(SHOP, limit, null, 0)
              : put(limit, 300 + step);
      case 22, 23 -> Request.Decide.record(SHOP, key, amounts);
      case 24 -> Request.Decide.reserve(SHOP, key, amounts, ttlMs).ownedBy("o" + random.nextInt(2));
      case 25 -> respecify(random, limit, 100 + step);
      case 26 -> put(limit, 300 + 100 * random.nextInt(2)).withKey("c" + random.nextInt(4));
      case 27, 28, 29, 30, 31, 32, 33, 34 -> report(random, key, amounts, ttlMs);
      default -> new Request.ReadUsage(SHOP, null);
    };
  }

  private static Request report(Random random, String key, Amounts meters, long ttlMs) {
    Amounts totals = Amounts.of(meters.size(), meters::meter, _ -> 9L * random.nextInt(8));
    Request.Decide report = Request.Decide.report(SHOP, key, totals, ttlMs);
    return switch (random.nextInt(4)) {
      case 0 -> report.asFinal();
      case 1 -> report.growingTo(Rig.tokens(20L * random.nextInt(6)));
      default -> report;
    };
  }

  /** Mostly with {@code replace}, to another period or meter or back. */
  private static Request respecify(Random random, String name, long size) {
    LimitSpec spec =
        switch (random.nextInt(4)) {
          case 0 -> LimitSpec.of(name.replace(".burst", ""), PeriodKind.YEAR);
          case 1 -> LimitSpec.of("requests", PeriodKind.MONTH);
          default -> put(name, size).spec();
        };
    Request.PutLimit put = new Request.PutLimit(SHOP, name, spec, size, null, 0);
    return random.nextInt(4) == 0 ? put : put.replacing();
  }

  private static Request.PutLimit put(String name, long size) {
    return new Request.PutLimit(
        SHOP, name, LimitSpec.of(name.replace(".burst", ""), PeriodKind.MONTH), size, null, 0);
  }
}
