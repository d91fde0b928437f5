package io.tallyhall.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.server.security.Credentials;
import io.tallyhall.transport.socket.DirectSocket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A {@link DirectSocket} against the JDK's own TLS socket. However the bytes are cut, it must hear
 * exactly what was written. Each piece is read before the next is sent, so the cuts are real.
 * {@code -Dtls.seeds=N} and {@code -Dtls.firstSeed=S} choose the random streams.
 */
class DirectSocketSplitsTest {
  private static final int SEEDS = Integer.getInteger("tls.seeds", 40);
  private static final long FIRST_SEED = Long.getLong("tls.firstSeed", 0);
  private static final int PATIENCE_SECONDS = 30;
  private static final int RECORD_BYTES = 16 << 10;
  private static final IntUnaryOperator UNCUT = _ -> Integer.MAX_VALUE;

  /** The part that the socket under test plays. */
  private enum Role {
    ACCEPTS_PEER(Credentials::forPeers, Credentials::toNodes, "TLSv1.3"),
    DIALS_PEER(Credentials::toNodes, Credentials::forPeers, "TLSv1.3"),
    ACCEPTS_CALLER(Credentials::forCallers, Credentials::toNodes, "TLSv1.3"),
    ACCEPTS_OLD_CALLER(Credentials::forCallers, Credentials::toNodes, "TLSv1.2");

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<Credentials, SslContext> own;

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<Credentials, SslContext> other;

    final String version;

    Role(
        Function<Credentials, SslContext> own,
        Function<Credentials, SslContext> other,
        String version) {
      this.own = own;
      this.other = other;
      this.version = version;
    }
  }

  private record Setup(Role role, SslProvider provider, boolean resumes) {}

  @TempDir static Path folder;
  private static Sockets sockets;
  private static Credentials jdk;
  private static Credentials best;
  private static InetSocketAddress address;
  private static volatile Link accepting;
  private static int hosts;

  static List<Setup> setups() {
    List<Setup> all = new ArrayList<>();
    for (SslProvider provider : List.of(SslProvider.JDK, SslContext.defaultServerProvider())) {
      for (Role role : Role.values()) {
        all.add(new Setup(role, provider, false));
      }
      all.add(new Setup(Role.ACCEPTS_CALLER, provider, true));
    }
    return all;
  }

  @BeforeAll
  static void listen() throws IOException {
    CertificateAuthority.issue(folder, List.of(), List.of());
    jdk = Credentials.read(folder.resolve("node"));
    best = Credentials.read(folder.resolve("node"), SslContext.defaultServerProvider());
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    sockets = Sockets.onThreads("test", 1);
    sockets.listen(address, null, channel -> accepting.attach(channel));
  }

  @AfterAll
  static void close() {
    sockets.close();
  }

  @ParameterizedTest
  @MethodSource("setups")
  void aStreamMayBeCutAtAnyOneByteOrAtAll(Setup setup) throws Exception {
    int length = echoShortText(setup, at -> at + 1);
    for (int cut = 1; cut < length; cut++) {
      int only = cut;
      echoShortText(setup, at -> at < only ? only : Integer.MAX_VALUE);
    }
  }

  @ParameterizedTest
  @MethodSource("setups")
  void randomStreamsComeBackWhole(Setup setup) throws Exception {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      Random cuts = new Random(random.nextLong());
      int least = random.nextInt(3) == 0 ? 3 * RECORD_BYTES : 0;
      int readBytes = random.nextBoolean() ? 64 << 10 : 100 + anySize(random, 15);
      try (Link link = new Link(setup, readBytes, at -> at + least + anySize(cuts, 17))) {
        for (int writes = 1 + random.nextInt(6); writes > 0; writes--) {
          link.write(random, least + anySize(random, 18));
          if (random.nextInt(4) == 0 && setup.role().version.equals("TLSv1.3")) {
            link.other.startHandshake(); // Asks for new keys.
          }
          if (random.nextInt(3) == 0) {
            link.expectEcho();
          }
        }
        link.expectEcho();
        link.expectCleanEnd();
      } catch (AssertionError | IOException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("setups")
  void anyAmountMayFollowTheHandshakeAndTheSenderMayThenLeave(Setup setup) throws Exception {
    for (int size : new int[] {1, 30_000, 40_000, 65_536, 229_376}) {
      try (Link link = new Link(setup, 64 << 10, UNCUT)) {
        link.echoes = false;
        link.write(new Random(size), size);
        link.expectCleanEnd();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("setups")
  void aDamagedRecordClosesTheSocketAtOnce(Setup setup) throws Exception {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      try (Link link = new Link(setup, 64 << 10, UNCUT)) {
        link.write(random, 10);
        link.expectEcho();
        int body = link.wire.bytesWritten() + 5;
        link.other.getOutputStream().write(new byte[anySize(random, 13)]);
        link.wire.damage(random.nextInt(body, link.wire.bytesWritten()));
        link.wire.sendGathered();

        assertThat(link.closed.get(PATIENCE_SECONDS, SECONDS))
            .as("seed " + seed)
            .containsInstanceOf(SSLException.class);
        assertThat(link.heard.size()).isEqualTo(10);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("setups")
  void anUnfinishedRecordIsReportedUntilItIsWhole(Setup setup) throws Exception {
    int[] cut = {0};
    try (Link link = new Link(setup, 64 << 10, at -> at < cut[0] ? cut[0] : Integer.MAX_VALUE)) {
      link.write(new Random(0), 10);
      link.expectEcho();
      cut[0] = link.wire.bytesWritten() + 9_000;
      link.write(new Random(1), 10_000);
      link.expectEcho();
      link.expectCleanEnd();

      assertThat(link.reports).containsSubsequence(9_000, 0);
    }
  }

  /** Returns the length of the stream that was cut. */
  private static int echoShortText(Setup setup, IntUnaryOperator cuts) throws Exception {
    try (Link link = new Link(setup, 64 << 10, cuts)) {
      Random random = new Random(0);
      link.write(random, 1);
      link.write(random, 20);
      link.expectEcho();
      link.expectCleanEnd();
      return link.wire.bytesWritten();
    }
  }

  /** As often small as large, and often within a few bytes of whole records. */
  private static int anySize(Random random, int mostBits) {
    int size = 1 + random.nextInt(1 << random.nextInt(1, mostBits + 1));
    return size > RECORD_BYTES && random.nextBoolean()
        ? size - size % RECORD_BYTES + random.nextInt(-40, 40)
        : size;
  }

  /** The JDK's socket at one end, and at the other a {@link DirectSocket} that echoes. */
  private static final class Link implements DirectSocket.Listener, AutoCloseable {
    final ByteArrayOutputStream heard = new ByteArrayOutputStream();
    final CompletableFuture<Optional<Throwable>> closed = new CompletableFuture<>();
    final List<Integer> reports = new ArrayList<>();
    final ChoppedSocket wire;
    final SSLSocket other;
    volatile boolean echoes = true;
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final SslContext tls;
    private final int readBytes;
    private DirectSocket socket;
    private int echoed;

    Link(Setup setup, int readBytes, IntUnaryOperator cuts) throws IOException {
      this.readBytes = readBytes;
      tls = setup.role().own.apply(setup.provider() == SslProvider.JDK ? jdk : best);
      accepting = this;
      wire = new ChoppedSocket(sockets.loops().getFirst(), cuts, this::awaitRead);
      wire.setTcpNoDelay(true);
      wire.setSoTimeout(PATIENCE_SECONDS * 1_000);
      wire.connect(address);
      var context = ((JdkSslContext) setup.role().other.apply(jdk)).context();
      // The JDK resumes the session of a host that it knows, which skips the certificates.
      String host = setup.resumes() ? "known" : "host" + ++hosts;
      other = (SSLSocket) context.getSocketFactory().createSocket(wire, host, 0, true);
      other.setUseClientMode(tls.isServer());
      if (tls.isClient()) {
        other.setNeedClientAuth(true);
      }
      other.setEnabledProtocols(new String[] {setup.role().version});
      other.startHandshake();
    }

    void attach(Channel channel) {
      SSLEngine engine = tls.newEngine(channel.alloc());
      socket = new DirectSocket(channel, engine, readBytes, this);
    }

    void write(Random random, int size) throws IOException {
      byte[] text = new byte[size];
      random.nextBytes(text);
      written.write(text);
      other.getOutputStream().write(text);
    }

    void expectEcho() throws IOException {
      byte[] all = written.toByteArray();
      assertThat(other.getInputStream().readNBytes(all.length - echoed))
          .as("the echo, after %s", closed)
          .isEqualTo(Arrays.copyOfRange(all, echoed, all.length));
      echoed = all.length;
    }

    void expectCleanEnd() throws Exception {
      try {
        other.shutdownOutput();
      } catch (SocketException alreadyClosedAfterTheAlert) {
        // What counts is what the socket under test has heard.
      }
      assertThat(closed.get(PATIENCE_SECONDS, SECONDS)).isEmpty();
      assertThat(heard.toByteArray()).isEqualTo(written.toByteArray());
    }

    private void awaitRead(int total) {
      long deadlineNanos = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
      while (CompletableFuture.supplyAsync(this::bytesRead, sockets.loops().getFirst()).join()
          < total) {
        assertThat(System.nanoTime())
            .as("%d bytes are read, after %s", total, closed)
            .isLessThan(deadlineNanos);
      }
    }

    private long bytesRead() {
      return socket == null ? 0 : socket.readBytes();
    }

    @Override
    public void received(byte[] bytes, int offset, int length) {
      heard.write(bytes, offset, length);
      if (echoes) {
        socket.write(bytes, offset, length);
      }
    }

    @Override
    public void undecrypted(int bytes) {
      reports.add(bytes);
    }

    @Override
    public void closed(@Nullable Throwable cause) {
      closed.complete(Optional.ofNullable(cause));
    }

    @Override
    public void close() throws IOException {
      wire.close();
    }
  }
}
