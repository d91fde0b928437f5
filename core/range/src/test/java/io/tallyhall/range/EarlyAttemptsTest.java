package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.inmemory.ManualClock;
import io.tallyhall.range.leader.RangeAttempt;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyAttemptsTest {
  private static final long COMING = 7;

  private final ManualClock clock = new ManualClock();
  private final Timers timers = new Timers(clock);
  private final List<RangeAttempt> givenUp = new ArrayList<>();
  private final EarlyAttempts early =
      new EarlyAttempts(timers, range -> range == COMING, givenUp::add);

  @Test
  void onlyAttemptsForARangeThatIsComingWaitAndEachIsHandedOnOnce() {
    List<RangeAttempt> attempts = List.of(attempt(), attempt());

    assertThat(early.keep(COMING + 1, attempt())).isFalse();
    assertThat(attempts).allMatch(attempt -> early.keep(COMING, attempt));

    assertThat(early.take(COMING)).isEqualTo(attempts);
    pass(EarlyAttempts.MAX_WAIT_MILLIS);
    assertThat(givenUp).isEmpty();
  }

  @Test
  void theWaitEndsIfTheRangeDoesNotCome() {
    RangeAttempt attempt = attempt();
    early.keep(COMING, attempt);

    pass(EarlyAttempts.MAX_WAIT_MILLIS - 1);
    assertThat(givenUp).isEmpty();
    pass(1);

    assertThat(givenUp).containsExactly(attempt);
    assertThat(early.take(COMING)).isEmpty();
  }

  @Test
  void theirNumberIsBounded() {
    RangeAttempt attempt = attempt();
    for (int i = 0; i < EarlyAttempts.MAX_ATTEMPTS; i++) {
      assertThat(early.keep(COMING, attempt)).isTrue();
    }

    assertThat(early.keep(COMING, attempt)).isFalse();
    early.take(COMING);
    assertThat(early.keep(COMING, attempt)).isTrue();
  }

  private void pass(long millis) {
    clock.advanceMillis(millis);
    timers.runDue();
  }

  private static RangeAttempt attempt() {
    Request request = new Request.ReadUsage(Rig.SHOP, null);
    return RangeAttempt.of(request, request.position(), Long.MAX_VALUE, _ -> {});
  }
}
