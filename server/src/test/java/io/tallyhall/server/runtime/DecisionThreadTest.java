package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DecisionThreadTest {
  private final DecisionThread thread = new DecisionThread(new SystemClock(), new Linger(200, 8));
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void workersGoBeforeClientsAndResultsLeaveAfterTheTurn() throws InterruptedException {

    Runnable request =
        () -> {
          events.add("request");
          thread.afterTurn(() -> events.add("answer"));
        };
    thread.submit(new DecisionThread.Batch(1, request));
    thread.execute(() -> events.add("callback"));
    thread.start(
        () -> {
          events.add("turn");
          return Long.MAX_VALUE;
        },
        () -> 0);
    for (String expected : List.of("callback", "request", "turn", "answer")) {
      assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo(expected);
    }
  }

  @Test
  void noWakeUpIsLost() throws InterruptedException {
    thread.start(() -> Long.MAX_VALUE, () -> 0);
    for (int i = 0; i < 20_000; i++) {
      thread.execute(() -> events.add("ran"));
      assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("ran");
    }
  }
}
