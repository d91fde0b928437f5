package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tallyhall.server.runtime.AnswerRounds.Hold;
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
    b.hold(Hold.FOR_A_TURN);
    a.send();
    a.hold(Hold.FOR_A_TURN);
    b.send();

    assertThat(flushes).isEmpty();
    assertThat(flushesAfter(0)).containsExactly("a", "b");
    assertThat(thread.runScheduledPendingTasks()).as("no timer").isNegative();
  }

  @Test
  void aSlowCallHoldsTheOthersOnlyForAMoment() {
    a.hold(Hold.FOR_A_TURN);
    assertThat(flushesAfter(0)).isEmpty();
    assertThat(flushesAfter(Hold.FOR_A_TURN.nanos - 1)).isEmpty();
    a.hold(Hold.FOR_A_TURN);

    assertThat(flushesAfter(1)).containsExactly("a");
    assertThat(flushesAfter(Hold.FOR_A_TURN.nanos)).containsExactly("a");
  }

  @Test
  void theLastAnswerEndsAHold() {
    a.hold(Hold.FOR_A_TURN);
    b.hold(Hold.FOR_A_TURN);
    assertThat(flushesAfter(0)).isEmpty();
    b.send();

    assertThat(flushesAfter(0)).containsExactly("b");
    assertThat(flushesAfter(Hold.FOR_A_TURN.nanos)).containsExactly("b", "a");
  }

  @Test
  void theShortestHoldCounts() {
    a.hold(Hold.FOR_A_COMMIT);
    assertThat(flushesAfter(0)).isEmpty();
    assertThat(flushesAfter(2 * Hold.FOR_A_TURN.nanos)).isEmpty();
    a.hold(Hold.FOR_A_TURN);
    a.hold(Hold.FOR_ANY_ANSWER);
    assertThat(flushesAfter(0)).isEmpty();
    assertThat(flushesAfter(Hold.FOR_A_TURN.nanos)).containsExactly("a");
  }

  @Test
  void anEarlierHoldsTimerDoesNotEndTheNext() {
    a.hold(Hold.FOR_A_COMMIT);
    assertThat(flushesAfter(0)).isEmpty();
    a.send();
    assertThat(flushesAfter(Hold.FOR_A_COMMIT.nanos - 1)).containsExactly("a");
    a.hold(Hold.FOR_A_COMMIT);
    assertThat(flushesAfter(0)).containsExactly("a");
    assertThat(flushesAfter(1)).containsExactly("a");
    assertThat(flushesAfter(Hold.FOR_A_COMMIT.nanos)).containsExactly("a", "a");
  }

  private List<String> flushesAfter(long nanos) {
    thread.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    thread.runScheduledPendingTasks();
    thread.runPendingTasks();
    return flushes;
  }
}
