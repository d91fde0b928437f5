package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.node.admission.FixedCapacityNode.Trouble;
import io.tallyhall.node.admission.RetryingCallers.Retry;
import org.junit.jupiter.api.Test;

/**
 * A node with 300 light callers and 100 hot ones, in virtual time. Its I/O thread can take 20,000
 * packets a second, and its decision thread has room. Rates are in calls a millisecond.
 */
class FullIoThreadTest {
  private final VirtualTime time = new VirtualTime();
  private final FixedCapacityNode node = new FixedCapacityNode(time, 100);
  private final RetryingCallers light = new RetryingCallers(time, node, 300, 250, Retry.BACKOFF);
  private final RetryingCallers hot = new RetryingCallers(time, node, 100, 100, Retry.BACKOFF);
  private int nowMs;

  FullIoThreadTest() {
    node.io.nanosPerPacket = 50_000;
    hot.reserves = true;
  }

  @Test
  void callsThatCannotEachHaveTheirPacketsShareThem() {
    run(1_000, 6, 0);
    run(5_000, 8, 10);
    run(500, 0, 0);

    assertThat(light.undecided() + hot.undecided()).isZero();
    assertThat(light.worstSecondMs(0.99)).isLessThan(200);
    assertThat(hot.worstSecondMs(0.99)).isLessThan(400);
  }

  @Test
  void theLongPaceEndsWithTheOverload() {
    run(2_000, 8, 10);
    run(2_000, 6, 0);

    assertThat(packetsForACall()).isGreaterThan(1.9);
  }

  @Test
  void aThreadThatIsNearlyFullButKeepsUpPacesNoLightCaller() {
    run(3_000, 9, 0);

    assertThat(light.worstSecondMs(0.99)).isLessThan(20);
  }

  /** Wider windows would only lengthen that queue. */
  @Test
  void norDoesAQueueAtTheDecisionThread() {
    run(1_000, 9, 0);
    node.decisionsPerMs = 8.5;
    long before = node.io.packets;
    run(2_000, 9, 0);

    assertThat(light.mostUndecided()).as("the queue").isGreaterThan(900);
    assertThat((node.io.packets - before) / (2_000 * 8.5)).isGreaterThan(1.9);
  }

  @Test
  void norDoesAHiccup() {
    run(1_000, 6, 0);
    node.trouble = Trouble.FROZEN;
    run(80, 6, 0);
    node.trouble = Trouble.NONE;
    run(300, 6, 0);

    assertThat(packetsForACall()).isGreaterThan(1.9);
  }

  private double packetsForACall() {
    long before = node.io.packets;
    run(200, 6, 0);
    return (node.io.packets - before) / (200.0 * 6);
  }

  private void run(int millis, int lightRate, int hotRate) {
    for (int end = nowMs + millis; nowMs < end; ) {
      light.start(lightRate);
      hot.start(hotRate);
      node.workForAMillisecond();
      time.runUntil(++nowMs * MS);
    }
  }
}
