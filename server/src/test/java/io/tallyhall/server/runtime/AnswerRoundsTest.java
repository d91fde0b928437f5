package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AnswerRoundsTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final AnswerRounds rounds = new AnswerRounds(thread.eventLoop());
  private final List<String> flushes = new ArrayList<>();
  private final AnswerRounds.Outbox a = rounds.open(() -> flushes.add("a"));
  private final AnswerRounds.Outbox b = rounds.open(() -> flushes.add("b"));

  @BeforeEach
  void stopTheClock() {
    thread.freezeTime();
  }

  @Test
  void eachConnectionSendsOnceWhenTheRoundEnds() {
    a.send();
    b.hold();
    a.send();
    a.hold();
    b.send();

    assertThat(flushes).isEmpty();
    assertThat(flushesAfter(0)).containsExactly("a", "b");
    assertThat(thread.runScheduledPendingTasks()).as("no timer").isNegative();
  }

  @Test
  void aSlowCallHoldsTheOthersOnlyForAMoment() {
    a.hold();
    assertThat(flushesAfter(0)).isEmpty();
    assertThat(flushesAfter(AnswerRounds.HOLD_NANOS - 1)).isEmpty();
    a.hold();

    assertThat(flushesAfter(1)).containsExactly("a");
    assertThat(flushesAfter(AnswerRounds.HOLD_NANOS)).containsExactly("a");
  }

  @Test
  void theLastAnswerEndsAHold() {
    a.hold();
    b.hold();
    assertThat(flushesAfter(0)).isEmpty();
    b.send();

    assertThat(flushesAfter(0)).containsExactly("b");
    assertThat(flushesAfter(AnswerRounds.HOLD_NANOS)).containsExactly("b", "a");
  }

  private List<String> flushesAfter(long nanos) {
    thread.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    thread.runScheduledPendingTasks();
    thread.runPendingTasks();
    return flushes;
  }
}
