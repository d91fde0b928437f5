package io.tallyhall.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanLimit;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Holds the wallet's sums to a model that takes each charge from its sources at once. */
class WalletTest {
  private static final long SIZE = 100;
  private static final long ROLLOVER = 150;
  private static final long PERIOD_MS = 60_000;

  @Test
  void itAgreesWithSpendingAtOnce() {
    LongStream.range(0, 500).forEach(seed -> compare(new SplittableRandom(seed)));
  }

  private static void compare(SplittableRandom random) {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE).withRollover(ROLLOVER);
    var wallet = new Wallet(new PlanLimit("tokens", spec, SIZE), PERIOD_MS);
    long sizeLeft = SIZE;
    TreeMap<Long, Long> leftByExpiry = new TreeMap<>();
    for (long second = 1; second < 200; second++) {
      long nowMs = second * 1_000;
      wallet.passTo(nowMs);
      leftByExpiry.headMap(nowMs, true).clear();
      if (nowMs % PERIOD_MS == 0) {
        leftByExpiry.merge(Answer.NEVER, sizeLeft, (a, b) -> Math.min(ROLLOVER, a + b));
        sizeLeft = SIZE;
      }
      long room = leftByExpiry.values().stream().reduce(sizeLeft, Long::sum);
      assertThat(wallet.room()).as("%s", wallet).isEqualTo(room);
      int draw = random.nextInt(40);
      if (draw < 4) {
        long expiryMs = nowMs + 1_000 * random.nextLong(90) + second;
        leftByExpiry.put(expiryMs, 30L);
        wallet.grant("g" + expiryMs, 30, expiryMs);
      } else if (draw == 4 && leftByExpiry.lowerKey(Answer.NEVER) instanceof Long expiryMs) {
        assertThat(wallet.takeBack("g" + expiryMs)).isEqualTo(leftByExpiry.remove(expiryMs));
      } else if (draw < 10) {
        long amount = Math.min(room, random.nextLong(45));
        wallet.spend(amount);
        long due = Math.max(0, amount - sizeLeft);
        sizeLeft -= amount - due;
        for (var lot : leftByExpiry.entrySet()) {
          long paid = Math.min(due, lot.getValue());
          lot.setValue(lot.getValue() - paid);
          due -= paid;
        }
      }
    }
  }
}
