package io.tallyhall.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallyhall.platform.inmemory.ManualClock;
import org.junit.jupiter.api.Test;

class ReadLagTest {
  private static final int FULL = ReadLag.MAX_READ_BYTES;

  private final ManualClock clock = new ManualClock();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReadLag lag = ReadLag.watch(channel, clock);

  @Test
  void lagAddsUpUntilTheSocketHasBeenEmptied() {
    assertThat(read(500, FULL)).isZero();
    assertThat(read(20, FULL)).isEqualTo(20);
    assertThat(read(30, 100)).as("the end of the backlog").isEqualTo(50);
    assertThat(read(10, 100)).isZero();
  }

  @Test
  void aPauseAfterOneFullReadIsNotTakenForLag() {
    assertThat(read(0, FULL)).isZero();
    assertThat(read(60_000, 100)).isEqualTo(50);
  }

  private long read(long afterMillis, int bytes) {
    clock.advanceMillis(afterMillis);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    return lag.millis();
  }
}
