package io.tallyhall.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneThreadTest {
  private final LaneThread thread = LaneThread.start("lane");

  @AfterEach
  void stop() {
    thread.stop();
  }

  @ParameterizedTest
  @ValueSource(longs = {LaneThread.WHEN_WOKEN, 100_000})
  void turnsComeUnaskedAndEachIsWrittenBeforeTheNext(long beatNanos) {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> firstSteps = new CompletableFuture<>();
    Runnable write =
        () -> {
          steps.add("write");
          if (steps.size() == 4) {
            firstSteps.complete(List.copyOf(steps));
          }
        };
    Runnable turn =
        () -> {
          steps.add("turn");
          thread.loop().execute(write);
        };

    thread.loop().execute(() -> thread.takeTurns(turn, beatNanos));

    assertThat(firstSteps.join()).containsExactly("turn", "write", "turn", "write");
  }

  @Test
  void aTurnThatThrowsFailsTheNextQuestion() {
    RuntimeException bug = new IllegalStateException("a bug");
    CompletableFuture<Boolean> taken = new CompletableFuture<>();
    Runnable turn =
        () -> {
          taken.complete(true);
          throw bug;
        };

    thread.loop().execute(() -> thread.takeTurns(turn, LaneThread.WHEN_WOKEN));
    taken.join();

    assertThatThrownBy(thread.ask(() -> "drained?")::join).hasCause(bug);
  }
}
