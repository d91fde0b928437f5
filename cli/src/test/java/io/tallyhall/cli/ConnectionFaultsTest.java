package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Status;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.TallyhallClient;
import io.tallyhall.server.net.Address;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.server.security.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with TLS, whose connections are slow, unfinished or too many. */
class ConnectionFaultsTest {
  private final List<Socket> crowd = new ArrayList<>();
  @TempDir Path dir;
  private ProcessCluster cluster;
  private SSLContext tls;
  private String token;
  private Http admin;

  @BeforeEach
  void start() throws Exception {
    Path secrets = dir.resolve("secrets");
    CertificateAuthority.issue(secrets, List.of(), List.of());
    cluster =
        ProcessCluster.start(
            dir.resolve("cluster"),
            1,
            "--credentials=" + secrets.resolve("node"),
            "--jvm-option=-Xmx128m",
            "--",
            "--testing");
    tls = ((JdkSslContext) Credentials.read(secrets.resolve("node")).toNodes()).context();
    token = Files.readString(secrets.resolve("admin.token")).strip();
    admin =
        new Http(
            Http.builder().sslContext(tls).build(),
            cluster.url(0),
            List.of("Authorization", "Bearer " + token));
    admin.putLimit("w", "tokens", 1_000);
  }

  @AfterEach
  void stop() throws IOException {
    dismissCrowd();
    cluster.close();
  }

  @Test
  void aSlowNodeDelaysItsHandshakesAndIsStillReached() throws Exception {
    Duration delay = Duration.ofSeconds(3);
    admin.post("/v1/testing/slow", "{'delay_ms':" + delay.toMillis() + "}").expect(200, "ok");
    for (String port : ports()) {
      long began = System.nanoTime();
      try (var socket = (SSLSocket) overTls(connect(port))) {
        socket.startHandshake();
        assertThat(Duration.ofNanos(System.nanoTime() - began)).as(port).isGreaterThan(delay);
      }
    }

    try (TallyhallClient client =
        new TallyhallClient(
            ClientSettings.of(List.of(cluster.binary(0)))
                .withAuthority(dir.resolve("secrets/ca.pem"))
                .withToken(token)
                .withTimeout(Duration.ofMinutes(1)))) {
      assertThat(client.charge("w", Amounts.of("tokens", 1)).status()).isEqualTo(Status.ALLOWED);
    }
  }

  /** Both lie unfinished: one outside the TLS library, and one within it. */
  @Test
  void partsOfRecordsAndOfHandshakeMessagesCountAsCallersMemory() throws Exception {
    for (String port : ports()) {
      for (int missing : new int[] {1, 0}) {
        for (int i = 0; i < 20; i++) {
          connect(port).getOutputStream().write(startOfClientHello(missing));
        }
        ProcessCluster.await(port + " counts them", () -> callerMemory() >= 20 * 15_000);
        dismissCrowd();
        ProcessCluster.await("they count no longer", () -> callerMemory() < 15_000);
      }
    }
  }

  @Test
  void aCrowdAtEveryPortLeavesTheNodeItsFiles() throws Exception {
    cluster.stop(0);
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
    new JsonMapper()
        .readTree(dir.resolve("cluster/cluster.json").toFile())
        .at("/nodes/0/command")
        .forEach(word -> command.add(word.asText()));
    Path log = dir.resolve("few-files.log");
    Process node =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      ProcessCluster.await("the node is ready", admin::isReady);
      for (String port : ports()) {
        for (int i = 0; i < 250; i++) {
          connect(port);
        }
      }
      assertThat(crowd.getLast().getInputStream().read()).as("closed at once").isEqualTo(-1);
      admin.charge("w", "k", 1).expect(200, "allowed");

      // A clean stop opens files.
      node.destroy();
      assertThat(node.waitFor()).isZero();
      assertThat(log).content().contains("ulimit -n", "Stopped").doesNotContain("Exception");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /** A record of 16,000 bytes, but for those that are missing, of a message that is longer. */
  private static byte[] startOfClientHello(int missing) {
    return ByteBuffer.allocate(5 + 16_000 - missing)
        .put(new byte[] {22, 3, 1})
        .putShort((short) 16_000)
        .putInt(1 << 24 | 16_300)
        .array();
  }

  private List<String> ports() {
    return List.of(cluster.url(0).replace("https://", ""), cluster.binary(0), cluster.peer(0));
  }

  private Socket connect(String port) throws IOException {
    Address address = Address.parse(port);
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(60_000);
    crowd.add(socket);
    return socket;
  }

  private Socket overTls(Socket socket) throws IOException {
    return tls.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
  }

  private void dismissCrowd() throws IOException {
    for (Socket socket : crowd) {
      socket.close();
    }
    crowd.clear();
  }

  private double callerMemory() {
    return SlowReadersTest.metric(admin, "caller_memory_bytes");
  }
}
