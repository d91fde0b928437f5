package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PollBeatTest {
  private static final long SECOND = 1_000_000_000;

  private long now;
  private long slept;
  private long nextFrameNanos;
  private long frameGapNanos;
  private boolean tasksWait;
  private final PollBeat beat =
      new PollBeat(
          answering(IoHandler.class, this::awaitFrames),
          () -> now,
          nanos -> {
            now += nanos;
            slept += nanos;
          });

  @Test
  void aQuietThreadTakesEachFrameAsItComes() {
    assertThat(pollsInASecondOf(4_000)).isBetween(3_999, 4_001);
    assertThat(slept).isZero();
  }

  @Test
  void aBusyThreadPollsOnTheBeatUntilItIsQuietAgain() {
    pollsInASecondOf(20_000);
    assertThat(pollsInASecondOf(20_000)).isEqualTo(SECOND / PollBeat.BEAT_NANOS);

    pollsInASecondOf(4_000);
    slept = 0;
    pollsInASecondOf(4_000);
    assertThat(slept).isZero();
  }

  @Test
  void aThreadWithTasksLeftDoesNotSleep() {
    tasksWait = true;
    pollsInASecondOf(20_000);

    assertThat(slept).isZero();
  }

  private int pollsInASecondOf(int frames) {
    frameGapNanos = SECOND / frames;
    IoHandlerContext context = answering(IoHandlerContext.class, () -> !tasksWait);
    int polls = 0;
    for (long end = now + SECOND; now < end; polls++) {
      beat.run(context);
    }
    return polls;
  }

  private int awaitFrames() {
    now = Math.max(now, nextFrameNanos);
    int frames = 0;
    for (; nextFrameNanos <= now; nextFrameNanos += frameGapNanos) {
      frames++;
    }
    return frames;
  }

  private static <T> T answering(Class<T> type, Supplier<Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> answer.get()));
  }
}
