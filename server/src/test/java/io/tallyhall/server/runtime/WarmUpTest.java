package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
  void aRestartedNodeRehearsesOnlyOnceItHasStayedCalm() {
    AtomicInteger looks = new AtomicInteger();
    WarmUp warmUp = new WarmUp(BRIEF, LARGE_HEAP_BYTES, _ -> {});

    warmUp.startOnceCalm(
        () -> {
          released.join();
          return looks.incrementAndGet() != 10;
        },
        BRIEF);

    assertThat(warmUp.firstRound().toCompletableFuture()).isNotDone();
    release();
    warmUp.firstRound().toCompletableFuture().join();
    assertThat(looks).hasValue(25);
  }

  @Test
  void aRestartedNodeWithASmallHeapPlaysNothing() {
    WarmUp warmUp = new WarmUp(BRIEF, SMALL_HEAP_BYTES, _ -> released.join());

    warmUp.startOnceCalm(() -> true, BRIEF);

    assertThat(warmUp.firstRound().toCompletableFuture()).isCompleted();
  }

  @Test
  void aRestartedNodesCompilerMayWaitOnlyOnceTheNodeIsCalm() {
    WarmUp warmUp = new WarmUp(BRIEF, LARGE_HEAP_BYTES, _ -> {});
    warmUp.startOnceCalm(() -> released.join() == null, BRIEF);
    CompletableFuture<Void> cue = warmUp.begunOrSkipped().toCompletableFuture();
    assertThat(cue).isNotDone();

    release();

    cue.join();
    warmUp.firstRound().toCompletableFuture().join();
  }

  @Test
  void aSmallHeapIsNeverSharedWithTheRehearsal() {
    AtomicBoolean played = new AtomicBoolean();
    WarmUp warmUp = new WarmUp(BRIEF, SMALL_HEAP_BYTES, _ -> played.set(true));
    warmUp.startNow();

    warmUp.awaitTurnToServe();

    assertThat(played).isTrue();
    assertThat(warmUp.allocatedBytes()).isPositive();
  }

  @Test
  void aLimitOfZeroPlaysNothing() {
    WarmUp warmUp = new WarmUp(Duration.ZERO, LARGE_HEAP_BYTES, _ -> released.join());
    warmUp.startNow();

    warmUp.awaitTurnToServe();

    assertThat(warmUp.firstRound().toCompletableFuture()).isCompleted();
    assertThat(warmUp.allocatedBytes()).isZero();
  }
}
