package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private static final long PATIENT_MS = 10_000;
  private static final long WINDOW_NANOS = 40_000_000;

  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(0);
  private long now;

  @Test
  void aFloodIsBoundedAndLeavesRoomForOtherWorkspaces() {
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
    assertThat(limiter.isCrowded(PATIENT_MS)).isTrue();
    assertThat(enter("quiet", -1)).isFalse();
    assertThat(enter("quiet", 20)).isTrue();
    assertThat(limiter.floods(ConcurrencyLimiter.counterOf("hot"))).isTrue();
    assertThat(limiter.floods(ConcurrencyLimiter.counterOf("quiet"))).isFalse();
    assertThat(enter("hot", PATIENT_MS)).isFalse();
    assertThat(limiter.admits(ConcurrencyLimiter.counterOf("hot"), PATIENT_MS, true))
        .as("a commit")
        .isTrue();
    serve("hot", 2);
    assertThat(enter("hot", PATIENT_MS)).isTrue();
  }

  @Test
  void fullPagesCountByTheirRows() {
    int lister = ConcurrencyLimiter.counterOf("lister");
    int weight =
        ConcurrencyLimiter.weightOf(
            new Request.ListHolds("lister", Position.home("lister"), 1_000));
    int pages = 0;
    for (; limiter.admits(lister, PATIENT_MS, false); pages++) {
      limiter.enter(lister, weight);
    }
    assertThat(pages).isEqualTo(33);
    assertThat(enter("quiet", PATIENT_MS)).isTrue();
    limiter.leave(lister, weight, true);
    assertThat(limiter.admits(lister, PATIENT_MS, false)).isTrue();
  }

  @Test
  void manyWorkspacesTogetherAreBoundedToo() {
    long admitted = IntStream.range(0, 200_000).filter(i -> enter("w" + i, PATIENT_MS)).count();
    assertThat(admitted).isBetween(32_768L, 65_536L);
  }

  @Test
  void aCallerIsLetInOnlyIfTheNodeHasShownThatItCanAnswerInTime() {
    assertThat(flood("hot", 100)).isEqualTo(3_000);
    assertThat(flood("hot", 200)).isEqualTo(3_000);
    serve("hot", 6_000);
    nextWindow();
    assertThat(flood("hot", 100)).as("at 150 answers a millisecond").isEqualTo(11_250);
  }

  @Test
  void aLastingOverloadKeepsAShortQueueUntilRefusalsEnd() {
    for (int window = 0; window < 10; window++) {
      serve("hot", window == 0 ? 0 : 32_768);
      assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
      nextWindow();
    }
    serve("hot", 32_768);
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(4_096);

    nextWindow();
    nextWindow();
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768 - 4_096);
  }

  private void nextWindow() {
    now += WINDOW_NANOS;
    limiter.adapt(now);
  }

  private long flood(String workspace, long timeoutMs) {
    return IntStream.range(0, 100_000).filter(_ -> enter(workspace, timeoutMs)).count();
  }

  private boolean enter(String workspace, long timeoutMs) {
    boolean admitted = limiter.admits(ConcurrencyLimiter.counterOf(workspace), timeoutMs, false);
    if (admitted) {
      limiter.enter(ConcurrencyLimiter.counterOf(workspace), 1);
    }
    return admitted;
  }

  private void serve(String workspace, int attempts) {
    IntStream.range(0, attempts)
        .forEach(_ -> limiter.leave(ConcurrencyLimiter.counterOf(workspace), 1, true));
  }
}
