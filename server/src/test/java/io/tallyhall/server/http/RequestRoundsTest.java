package io.tallyhall.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestRoundsTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final List<String> started = new ArrayList<>();
  private int links = 23;
  private double ioShare = 0.9;
  private final RequestRounds rounds =
      new RequestRounds(thread.eventLoop(), () -> links, () -> ioShare);

  @BeforeEach
  void stopTheClock() {
    thread.freezeTime();
  }

  @Test
  void aThreadWithRoomOrWithFewLeadersRunsEachRequestAtOnce() {
    ioShare = 0.1;
    assertThat(defers("a")).isFalse();
    ioShare = 1;
    links = 2;
    assertThat(defers("b")).isFalse();
  }

  @Test
  void requestsRunTogetherInTheirOrderAndAGapAfterTheLastRound() {
    long gap = rounds.gapNanos();
    assertThat(defers("a")).isTrue();
    assertThat(startedAfter(gap)).containsExactly("a");

    assertThat(defers("b")).isTrue();
    assertThat(startedAfter(gap - 1)).containsExactly("a");
    ioShare = 0;
    assertThat(defers("c")).isTrue();
    assertThat(startedAfter(1)).containsExactly("a", "b", "c");
  }

  @Test
  void noClusterIsSoLargeThatARequestWaitsLongerThanABinaryCall() {
    links = 999;
    assertThat(rounds.gapNanos()).isEqualTo(16_000_000);
  }

  private boolean defers(String request) {
    return rounds.defers(() -> started.add(request));
  }

  private List<String> startedAfter(long nanos) {
    thread.advanceTimeBy(nanos, NANOSECONDS);
    thread.runPendingTasks();
    return started;
  }
}
