package io.tallyhall.server.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowdownTest {
  private final Slowdown slowdown = new Slowdown();
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void writesAreDelayedAndNotOvertakenOnceTheFaultEnds() {
    channel.freezeTime();
    slowdown.delayWrites(channel);
    slowdown.set(new Slowdown.Settings(100, 0, 100, 0, 0));
    var _ = channel.writeAndFlush("first");
    slowdown.set(Slowdown.Settings.NONE);
    var _ = channel.writeAndFlush("second");
    pass(99);
    assertThat(channel.outboundMessages()).isEmpty();
    pass(1);
    assertThat(channel.outboundMessages()).containsExactly("first", "second");
  }

  @Test
  void aLostPacketHoldsUpOnlyItsOwnConnection() {
    EmbeddedChannel other = new EmbeddedChannel();
    channel.freezeTime();
    slowdown.delayWrites(channel);
    slowdown.delayWrites(other);
    slowdown.set(new Slowdown.Settings(0, 100, 100, 0, 0));
    var _ = channel.writeAndFlush("lost");
    slowdown.set(Slowdown.Settings.NONE);
    var _ = channel.writeAndFlush("behind");
    var _ = other.writeAndFlush("elsewhere");
    pass(199);
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(other.outboundMessages()).containsExactly("elsewhere");
    pass(1);
    assertThat(channel.outboundMessages()).containsExactly("lost", "behind");
  }

  private void pass(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
