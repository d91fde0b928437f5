package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallyhall.cluster.load.HttpLoad.Standing;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallerBalanceTest {
  private static final long MEASURE_NANOS = 250_000_000;

  private long nanos;
  private long occupiedNanos;
  private final CallerBalance balance = new CallerBalance(() -> nanos, () -> occupiedNanos);

  @Test
  void theShareFollowsTheThreadsOnlyWhileThereAreCallers() {
    assertThat(shareAfterServing(10, 0.8)).isCloseTo(0.8, within(0.01));
    assertThat(shareAfterServing(0, 0.8)).isZero();
  }

  @Test
  void aFullerNodeAsksOneCallerAtATimeAndARobbedOneAll() {
    shareAfterServing(10, 0.8);
    assertThat(askedOf(10)).isZero();
    balance.compared(Standing.FULLER);
    assertThat(askedOf(10)).isOne();
    balance.compared(Standing.LESS_STEADY);
    assertThat(askedOf(10)).isEqualTo(10);
    balance.compared(Standing.AS_WELL);
    assertThat(askedOf(10)).isZero();
  }

  @Test
  void aNearlyFullNodeAsksSeveralAtATime() {
    shareAfterServing(10, 0.95);
    balance.compared(Standing.FULLER);

    assertThat(askedOf(10)).isEqualTo(4);
  }

  @Test
  void anOldVerdictSendsNoNewCallerAway() {
    shareAfterServing(10, 0.8);
    balance.compared(Standing.LESS_STEADY);
    shareAfterServing(0, 0);

    assertThat(askedOf(10)).isZero();
  }

  private double shareAfterServing(int responses, double occupied) {
    for (int measure = 0; measure < 12; measure++) {
      askedOf(responses);
      nanos += MEASURE_NANOS;
      occupiedNanos += (long) (occupied * MEASURE_NANOS);
      balance.ioShare();
    }
    return balance.latestShare();
  }

  private long askedOf(int responses) {
    return IntStream.range(0, responses)
        .filter(
            _ -> {
              HttpHeaders headers = new DefaultHttpHeaders();
              balance.tell(headers);
              return headers.contains(CallerBalance.HEADER);
            })
        .count();
  }
}
