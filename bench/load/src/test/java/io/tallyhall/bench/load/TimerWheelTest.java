package io.tallyhall.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private static final long MS = 1_000_000;

  private final TimerWheel wheel = new TimerWheel();
  private final List<String> fired = new ArrayList<>();

  @Test
  void aTimerBeyondOneTurnWaitsForItsOwn() {
    wheel.at(5 * MS, () -> fired.add("soon"));
    wheel.at((5 + 16_384) * MS, () -> fired.add("a turn later"));
    wheel.fireDue(16_388 * MS);
    assertThat(fired).containsExactly("soon");
    wheel.fireDue(16_389 * MS);
    assertThat(fired).containsExactly("soon", "a turn later");
  }

  @Test
  void aTimerMayCancelAnotherOfItsSlotOrSetOneInThePast() {
    TimerWheel.Timer cancelled =
        new TimerWheel.Timer() {
          @Override
          void fire() {
            fired.add("cancelled");
          }
        };
    wheel.at(MS, cancelled::cancel);
    wheel.at(MS, cancelled);
    wheel.at(MS, () -> wheel.at(0, () -> fired.add("overdue")));
    wheel.fireDue(2 * MS);
    assertThat(fired).containsExactly("overdue");
  }
}
