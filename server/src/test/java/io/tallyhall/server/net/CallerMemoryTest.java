package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class CallerMemoryTest {
  private long nanos;
  private final CallerMemory memory = new CallerMemory(1_000, () -> nanos);

  @Test
  void anAnswerCountsUntilItIsSentOrItsConnectionEnds() {
    EmbeddedChannel channel = new EmbeddedChannel();
    CallerMemory.Share share = memory.open(channel);
    channel.write(Unpooled.wrappedBuffer(new byte[300]), channel.voidPromise());
    assertThat(memory.heldBytes()).isEqualTo(300);
    channel.flush();
    assertThat(memory.heldBytes()).isZero();

    channel.write(Unpooled.wrappedBuffer(new byte[300]));
    share.setUndecoded(200);
    share.setUndecoded(100);
    assertThat(memory.heldBytes()).isEqualTo(400);
    channel.close();
    share.giveBack(100);
    assertThat(memory.heldBytes()).isZero();
  }

  @Test
  void whoeverHeldMostForLongestIsClosedAndNobodyElse() {
    EmbeddedChannel idle = holding(0);
    EmbeddedChannel waiting = holding(5);
    nanos += 1_000_000;
    EmbeddedChannel slow = holding(400);
    nanos += 1_000;
    EmbeddedChannel prompt = holding(600);

    assertThat(slow.isOpen()).isFalse();
    assertThat(idle.isOpen() && waiting.isOpen() && prompt.isOpen()).isTrue();
    assertThat(memory.heldBytes()).isEqualTo(605);
    assertThat(memory.evictions()).isEqualTo(1);
  }

  @Test
  void aCallerThatMakesProgressOutlastsOneThatDoesNot() {
    EmbeddedChannel reading = new EmbeddedChannel();
    CallerMemory.Share share = memory.open(reading);
    share.take(600);
    EmbeddedChannel stuck = holding(300);
    nanos += 1_000;
    share.giveBack(10);
    share.take(200);

    assertThat(reading.isOpen()).isTrue();
    assertThat(stuck.isOpen()).isFalse();
  }

  private EmbeddedChannel holding(long bytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    memory.open(channel).take(bytes);
    return channel;
  }
}
