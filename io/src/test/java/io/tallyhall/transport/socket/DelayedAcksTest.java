package io.tallyhall.transport.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static jdk.net.ExtendedSocketOptions.TCP_QUICKACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class DelayedAcksTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelIsToldOnlyAfterASilence() throws IOException {
    try (SocketChannel socket = SocketChannel.open()) {
      DelayedAcks acks = new DelayedAcks(new NioSocketChannel(socket));
      acks.sendingAfter(MILLISECONDS.toNanos(5));
      assertThat(socket.getOption(TCP_QUICKACK)).isTrue();
      acks.sendingAfter(MILLISECONDS.toNanos(50));
      assertThat(socket.getOption(TCP_QUICKACK)).isFalse();
    }
  }

  @Test
  void aClosedSocketIsLeftToTheWriteThatFollows() throws IOException {
    SocketChannel socket = SocketChannel.open();
    DelayedAcks acks = new DelayedAcks(new NioSocketChannel(socket));
    socket.close();
    assertThatNoException().isThrownBy(() -> acks.sendingAfter(MILLISECONDS.toNanos(50)));
  }
}
