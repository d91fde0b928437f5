package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Beside a monthly limit on its meter, through cuts, splits and new leaders. */
class ConcurrentLimitTest {
  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itCapsOnlyWhatIsHeld(int seed) {
    Random random = new Random(seed);
    Rig rig = new Rig();
    rig.put("tokens", 1_000_000);
    List<String> open = new ArrayList<>();
    long size = 0;
    for (int step = 0; step < 300; step++) {
      String key = "k" + step;
      Status fits = open.size() < size ? Status.ALLOWED : Status.DENIED;
      switch (step == 0 ? 0 : random.nextInt(12)) {
        case 0 -> {
          size = random.nextInt(8);
          LimitSpec spec = LimitSpec.of("tokens", PeriodKind.CONCURRENT);
          rig.ask(new Request.PutLimit(SHOP, "z", spec, size, null, 0));
        }
        case 1, 2, 3, 4 -> {
          assertThat(rig.reserve(key, 1, 3_600_000).status()).isEqualTo(fits);
          if (fits == Status.ALLOWED) {
            open.add(key);
          }
        }
        case 5, 6, 7 -> {
          if (!open.isEmpty()) {
            String held = open.remove(random.nextInt(open.size()));
            rig.ask(Decide.commit(SHOP, held, tokens(random.nextInt(4))));
          }
        }
        case 8 -> rig.ask(Decide.record(SHOP, key, tokens(50)));
        case 9 -> assertThat(rig.ask(Decide.check(SHOP, tokens(1))).status()).isEqualTo(fits);
        case 10 -> rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
        default -> {
          if (rig.ranges.size() < 6) {
            rig.split(2);
          }
        }
      }
      rig.settle();
      LimitUsage row = rig.usage();
      assertThat(List.of(row.limit(), row.used(), row.held(), row.overage()))
          .containsExactly(Math.max(size, open.size()), 0L, (long) open.size(), 0L);
    }
    rig.assertSound();
  }
}
