package io.tallyhall.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedFlushTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private PacedFlush paced;
  private int flushes;

  @BeforeEach
  void paceAtEightMillis() {
    channel.freezeTime();
    paced = new PacedFlush(channel.eventLoop(), () -> flushes++);
    paced.setGapMicros(8_000);
  }

  @Test
  void onlyTheFirstFlushAfterAQuietSpellGoesAtOnce() {
    paced.request();
    assertThat(flushesAfter(0)).isEqualTo(1);

    paced.request();
    paced.request();
    assertThat(flushesAfter(0) + flushesAfter(7)).isEqualTo(2);
    assertThat(flushesAfter(1)).isEqualTo(2);
    assertThat(flushesAfter(100)).isEqualTo(2);
  }

  private int flushesAfter(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    return flushes;
  }
}
