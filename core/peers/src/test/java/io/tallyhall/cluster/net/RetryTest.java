package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Timers;
import io.tallyhall.platform.inmemory.ManualClock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryTest {
  private final ManualClock clock = new ManualClock();
  private final Timers timers = new Timers(clock);
  private final List<String> events = new ArrayList<>();

  @Test
  void pausesGrowToTheLongestAndTheTimeoutEndsThem() {
    tryUntil(Long.MAX_VALUE);
    assertThat(events).containsExactly("0", "10", "30", "60", "90", "timed out");
  }

  @Test
  void successEndsTheAttempts() {
    tryUntil(30);
    assertThat(events).containsExactly("0", "10", "30");
  }

  private void tryUntil(long successMillis) {
    Retry.run(
        timers,
        Retry.Policy.backingOff(10, 1, 30).within(100),
        retry -> {
          events.add(Long.toString(retry.elapsedMillis()));
          if (retry.elapsedMillis() < successMillis) {
            retry.again();
          }
        },
        () -> events.add("timed out"));
    for (int i = 0; i < 200; i++) {
      clock.advanceMillis(1);
      timers.runDue();
    }
  }
}
