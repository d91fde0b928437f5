package io.tallyhall.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private static final int INTERVALS_PER_SECOND = 25;

  private long now;
  private final Admission thread = new Admission(now, Admission.MOST_ROOM, () -> now / 5);
  private final Pace pace = thread.pace;

  @Test
  void aConnectionWithAHundredTimesTheCallsGetsATenthOfThePace() {
    callFor(2, 300, 500);
    assertThat(microsAt(500)).isBetween(11_000, 12_000);
    assertThat(microsAt(2_000)).isBetween(5_000, 6_000);
    assertThat(microsAt(50_000)).isEqualTo(1_000);
    assertThat(microsAt(150)).as("the longest").isEqualTo(16_000);
    assertThat(microsAt(30)).as("it would gather too little").isZero();
  }

  private void callFor(int seconds, int callers, int callsPerSecond) {
    int calls = callsPerSecond / INTERVALS_PER_SECOND;
    for (int interval = 0; interval < seconds * INTERVALS_PER_SECOND; interval++) {
      int frames = Math.min(calls, Math.ceilDiv(40_000, Math.max(1, microsAt(callsPerSecond))));
      for (int frame = 0; frame < callers * frames; frame++) {
        pace.frameRead(frame < callers);
      }
      for (int call = 0; call < callers * calls; call++) {
        pace.requestRead();
      }
      endInterval();
    }
  }

  private void endInterval() {
    now += Admission.INTERVAL_NANOS;
    thread.adapt(now);
  }

  private int microsAt(double callsPerSecond) {
    return pace.microsFor(callsPerSecond / 1e6);
  }
}
