package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's binary port, greeted by clients of other versions. */
@ExtendWith(ProcessCluster.Shared.class)
class ProtocolVersionTest {
  /** Id 1, 1,000 ms and 9 bytes: a look-up of "k" in the workspace "1". */
  private static final String LOOK_UP = "01" + "e807" + "09" + "060131016b00000000";

  /** What follows the version in a node's hello: a cluster that is not 0. */
  private static final String CLUSTER = "01(?!0{16})\\p{XDigit}{16}0[01]";

  private static final String EPOCH_AND_NAME =
      "0005" + HexFormat.of().formatHex("node1".getBytes(StandardCharsets.UTF_8));

  /** The client of 0.6.0 then fails with "it speaks protocol version 4, and this client 3". */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anEarlierVersionIsToldTheOldestAndClosed(int version, ProcessCluster cluster)
      throws IOException {
    try (Socket socket = connect(cluster)) {
      assertThat(exchange(socket, hello(version))).matches(hello(4) + CLUSTER + EPOCH_AND_NAME);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aLaterVersionIsServedInTheNodes(ProcessCluster cluster) throws IOException {
    try (Socket socket = connect(cluster)) {
      assertThat(exchange(socket, hello(99))).matches(hello(5) + CLUSTER + EPOCH_AND_NAME);
      assertThat(exchange(socket, LOOK_UP)).isNotEmpty();
    }
  }

  @Test
  void aClientOfRelease07IsServedInItsOwnVersion(ProcessCluster cluster) throws IOException {
    try (Socket socket = connect(cluster)) {
      assertThat(exchange(socket, hello(4))).matches(hello(4) + CLUSTER + EPOCH_AND_NAME);
      assertThat(exchange(socket, LOOK_UP)).isNotEmpty();
    }
  }

  private static String hello(int version) {
    return "54414c4c5948414c%02x00".formatted(version);
  }

  private static Socket connect(ProcessCluster cluster) throws IOException {
    URI address = URI.create("tcp://" + cluster.binary(0));
    Socket socket = new Socket(address.getHost(), address.getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static String exchange(Socket socket, String body) throws IOException {
    socket
        .getOutputStream()
        .write(HexFormat.of().parseHex("%08x".formatted(body.length() / 2) + body));
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return HexFormat.of().formatHex(in.readNBytes(in.readInt()));
  }
}
