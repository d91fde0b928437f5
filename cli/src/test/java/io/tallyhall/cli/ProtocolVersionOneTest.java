package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A node's binary port, spoken to in the bytes of release 0.1.0's client. */
@ExtendWith(ProcessCluster.Shared.class)
class ProtocolVersionOneTest {
  private static final String HELLO = "54414c4c5948414c" + "01" + "00";

  /** Id 1, 1,000 ms and 9 bytes: a look-up of "k" in the workspace "1". */
  private static final String LOOK_UP = "01" + "e807" + "09" + "060131016b00000000";

  /** Id 1, 1,000 ms and 12 bytes: a reserve of it, with no owner after its last field. */
  private static final String RESERVE = "01" + "e807" + "0c" + "010131016b01017405010000";

  @Test
  void itIsGreetedAndAnsweredInItsOwnVersion(ProcessCluster cluster) throws InterruptedException {
    cluster.http(0).putLimit("1", "t", 0);
    // The id, then "denied".
    ProcessCluster.await("a denial", () -> !fromTheLeader(cluster, RESERVE, "0101").isEmpty());

    // The id; "found", denied, 5 of "t"; a time; no hold and nothing committed, and there it ends.
    ProcessCluster.await(
        "a look-up",
        () -> fromTheLeader(cluster, LOOK_UP, "0106").matches("01060201017405.{12}0000"));
  }

  /** The first node's answer that starts so, or nothing: the others answer "moving". */
  private static String fromTheLeader(ProcessCluster cluster, String request, String start) {
    for (int node = 0; node < 3; node++) {
      URI address = URI.create("tcp://" + cluster.binary(node));
      try (Socket socket = new Socket(address.getHost(), address.getPort())) {
        socket.setSoTimeout(30_000);
        assertThat(exchange(socket, HELLO)).isEqualTo(HELLO);
        String answer = exchange(socket, request);
        if (answer.startsWith(start)) {
          return answer;
        }
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return "";
  }

  private static String exchange(Socket socket, String body) throws IOException {
    socket
        .getOutputStream()
        .write(HexFormat.of().parseHex("%08x".formatted(body.length() / 2) + body));
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return HexFormat.of().formatHex(in.readNBytes(in.readInt()));
  }
}
