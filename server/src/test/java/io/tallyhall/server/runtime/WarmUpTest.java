package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final Duration BRIEF = Duration.ofNanos(1);
  private static final long LARGE_HEAP_BYTES = 4L << 30;
  private static final long SMALL_HEAP_BYTES = 128 << 20;

  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @AfterEach
  void release() {
    released.complete(null);
  }

  @Test
  void aRestartedNodeDoesNotWaitForTheFirstRound() {
    WarmUp warmUp = new WarmUp(BRIEF, LARGE_HEAP_BYTES);
    warmUp.start(_ -> released.join());

    warmUp.awaitTurnToServe(true);

    assertThat(warmUp.firstRound().toCompletableFuture()).isNotDone();
  }

  @Test
  void aSmallHeapIsNeverSharedWithTheRehearsal() {
    AtomicBoolean played = new AtomicBoolean();
    WarmUp warmUp = new WarmUp(BRIEF, SMALL_HEAP_BYTES);
    warmUp.start(_ -> played.set(true));

    warmUp.awaitTurnToServe(true);

    assertThat(played).isTrue();
    assertThat(warmUp.allocatedBytes()).isPositive();
  }

  @Test
  void aLimitOfZeroPlaysNothing() {
    WarmUp warmUp = new WarmUp(Duration.ZERO, LARGE_HEAP_BYTES);
    warmUp.start(_ -> released.join());

    warmUp.awaitTurnToServe(false);

    assertThat(warmUp.firstRound().toCompletableFuture()).isCompleted();
    assertThat(warmUp.allocatedBytes()).isZero();
  }
}
