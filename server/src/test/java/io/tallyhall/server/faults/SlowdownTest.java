package io.tallyhall.server.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tallyhall.platform.Network;
import io.tallyhall.wire.ByteSink;
import java.util.ArrayList;
import java.util.List;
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
  void answersAreDelayedInOrderAndOutliveTheirBuffer() {
    channel.freezeTime();
    List<Byte> sent = new ArrayList<>();
    ByteSink caller = slowdown.toCaller((bytes, at, _) -> sent.add(bytes[at]), channel.eventLoop());
    byte[] reused = {1};
    slowdown.set(new Slowdown.Settings(100, 0, 100, 0, 0));
    caller.write(reused, 0, 1);
    slowdown.set(Slowdown.Settings.NONE);
    reused[0] = 2;
    caller.write(reused, 0, 1);

    pass(99);
    assertThat(sent).isEmpty();
    pass(1);
    assertThat(sent).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void aLostFrameHoldsUpOnlyItsOwnConnection() {
    channel.freezeTime();
    List<String> sent = new ArrayList<>();
    Network network = slowdown.toPeers((address, _, _) -> sent.add(address), channel.eventLoop());
    slowdown.set(new Slowdown.Settings(0, 100, 100, 0, 0));
    network.send("a", Network.Lane.URGENT, new byte[1]);
    slowdown.set(Slowdown.Settings.NONE);
    network.send("a", Network.Lane.URGENT, new byte[1]);
    network.send("b", Network.Lane.URGENT, new byte[1]);
    assertThat(sent).containsExactly("b");
    pass(200);
    assertThat(sent).containsExactly("b", "a", "a");
  }

  private void pass(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
