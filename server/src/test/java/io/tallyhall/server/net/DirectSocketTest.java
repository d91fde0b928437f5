package io.tallyhall.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.server.security.Credentials;
import io.tallyhall.transport.socket.BestTransport;
import io.tallyhall.transport.socket.DirectSocket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All sockets of a test share one thread, and so its buffers. */
class DirectSocketTest {
  private final Sockets sockets = Sockets.onThreads("test", 1);
  private final EventLoop loop = sockets.loops().getFirst();
  private final CompletableFuture<Optional<Throwable>> serverClosed = new CompletableFuture<>();
  private InetSocketAddress address;
  private DirectSocket lastServed;
  @TempDir Path folder;

  @AfterEach
  void close() {
    sockets.close();
  }

  @ParameterizedTest
  @CsvSource({",", "jdk, jdk", "jdk, best", "best, jdk", "best, best"})
  void streamsThatOverflowTheKernelComeBackWhole(@Nullable String server, @Nullable String client)
      throws Exception {
    echo(server == null ? null : credentials("a", server).forPeers());
    SslContext tls = client == null ? null : credentials("a", client).toNodes();
    List<Caller> callers = new ArrayList<>();
    for (int size : new int[] {1, 16_384, 16_385, 100_000, 3_000_000, 3_000_001}) {
      callers.add(new Caller(tls, size));
    }

    for (Caller caller : callers) {
      assertThat(caller.closed.get(60, SECONDS)).isEmpty();
      assertThat(caller.heard.toByteArray()).isEqualTo(caller.message);
    }
    assertThat(callers.getLast().backlog).as("what the kernel did not take").isPositive();
  }

  @Test
  void singleBytesAreEachHeardOnceAndSoIsTheEnd() throws Exception {
    echo(null);
    try (Socket plain = new Socket(address.getAddress(), address.getPort())) {
      for (int sent = 0; sent < 50; sent++) {
        plain.getOutputStream().write(sent);
        assertThat(plain.getInputStream().read()).isEqualTo(sent);
      }
      plain.getOutputStream().write(50);
      plain.shutdownOutput();
      assertThat(plain.getInputStream().readAllBytes()).containsExactly(50);
      assertThat(serverClosed.get(60, SECONDS)).isEmpty();
    }
  }

  @Test
  void aCloseAfterAReadIsNoReset() throws Exception {
    echo(null);
    try (Socket plain = new Socket(address.getAddress(), address.getPort())) {
      plain.getOutputStream().write(new byte[] {1, 2});
      assertThat(plain.getInputStream().readNBytes(2)).containsExactly(1, 2);
      loop.execute(() -> lastServed.close());
      assertThat(plain.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"jdk", "best"})
  void aNodeOfAnotherClusterIsNeitherBelievedNorServed(String provider) throws Exception {
    echo(credentials("a", provider).forPeers());
    Caller caller = new Caller(credentials("b", provider).toNodes(), 10);

    assertThat(caller.closed.get(60, SECONDS).orElseThrow())
        .isInstanceOf(SSLException.class)
        .hasMessageContaining("PKIX path");
    assertThat(serverClosed.get(60, SECONDS)).containsInstanceOf(SSLException.class);
    assertThat(caller.heard.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jdk", "best"})
  void plainTextToATlsPortIsClosed(String provider) throws Exception {
    echo(credentials("a", provider).forCallers());
    try (Socket plain = new Socket(address.getAddress(), address.getPort())) {
      plain.getOutputStream().write(new byte[] {0, 0, 0, 6, 'T', 'A', 'L', 'Y', 2, 0});

      assertThat(serverClosed.get(60, SECONDS)).containsInstanceOf(SSLException.class);
    }
  }

  private Credentials credentials(String cluster, String provider) throws IOException {
    Path secrets = folder.resolve(cluster);
    if (!secrets.toFile().exists()) {
      CertificateAuthority.issue(secrets, List.of(), List.of());
    }
    return Credentials.read(
        secrets.resolve("node"),
        provider.equals("jdk") ? SslProvider.JDK : SslContext.defaultServerProvider());
  }

  private void echo(@Nullable SslContext tls) throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    sockets.listen(address, null, channel -> lastServed = new Echo(channel, tls).socket);
  }

  private static @Nullable SSLEngine engine(@Nullable SslContext tls, Channel channel) {
    return tls == null ? null : tls.newEngine(channel.alloc());
  }

  private final class Echo implements DirectSocket.Listener {
    private final DirectSocket socket;

    /** Its reads are so short that they end within records. */
    Echo(Channel channel, @Nullable SslContext tls) {
      socket = new DirectSocket(channel, engine(tls, channel), 777, this);
      socket.readBy(new QuietReads());
    }

    @Override
    public void received(byte[] bytes, int offset, int length) {
      socket.write(bytes, offset, length);
    }

    @Override
    public void closed(@Nullable Throwable cause) {
      serverClosed.complete(Optional.ofNullable(cause));
    }
  }

  /** Sends a message in two writes, and closes when as much has come back. */
  private final class Caller extends ChannelInitializer<Channel> implements DirectSocket.Listener {
    final byte[] message;
    final ByteArrayOutputStream heard = new ByteArrayOutputStream();
    final CompletableFuture<Optional<Throwable>> closed = new CompletableFuture<>();
    private final @Nullable SslContext tls;
    private DirectSocket socket;
    long backlog;

    Caller(@Nullable SslContext tls, int size) {
      this.tls = tls;
      message = new byte[size];
      new Random(size).nextBytes(message);
      var _ =
          new Bootstrap()
              .group(loop)
              .channel(BestTransport.CHANNEL_TYPE)
              .option(ChannelOption.SO_SNDBUF, 64 << 10)
              .handler(this)
              .connect(address);
    }

    @Override
    protected void initChannel(Channel channel) {
      socket = new DirectSocket(channel, engine(tls, channel), 64 << 10, this);
    }

    @Override
    public void opened() {
      int half = message.length / 2;
      socket.write(message, 0, half);
      socket.write(message, half, message.length - half);
      backlog = socket.queuedBytes();
    }

    @Override
    public void received(byte[] bytes, int offset, int length) {
      heard.write(bytes, offset, length);
      if (heard.size() >= message.length) {
        socket.close();
      }
    }

    @Override
    public void closed(@Nullable Throwable cause) {
      closed.complete(Optional.ofNullable(cause));
    }
  }
}
