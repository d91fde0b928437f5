package io.tallyhall.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tallyhall.platform.Network;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays a peer, and a second connection that invites under that peer's address. */
class PeerInvitationTest {
  private static final String GREETING = "TALLYP\0\1";

  private final Sockets sockets = Sockets.onThreads("node", 1);
  private final EventLoop loop = sockets.loops().getFirst();
  private final PeerNetwork network =
      new PeerNetwork(loop, loop, "~highest", null, _ -> {}, _ -> {}, _ -> {});

  @AfterEach
  void close() {
    sockets.close();
  }

  /** Release 0.3.0 names no process. */
  @ParameterizedTest
  @CsvSource({"#peer,#peer,true", "#peer,#clone,false", "#peer,'',false", "'','',true"})
  void onlyTheProcessAtAnAddressCanAskForItsFrames(String peer, String inviter, boolean accepted)
      throws IOException {
    try (ServerSocket peersPort = freePort();
        Socket inviting = connectToNode()) {
      String address = "127.0.0.1:" + peersPort.getLocalPort();
      loop.execute(() -> network.send(address, Network.Lane.URGENT, new byte[1]));
      try (Socket dialled = peersPort.accept()) {
        greet(dialled);
        note(dialled, peer);
        greet(inviting);
        var in = new DataInputStream(inviting.getInputStream());
        assertThat(in.readNBytes(GREETING.length())).asString().isEqualTo(GREETING);

        // Each invitation gets a receipt, which any frame that was sent here would precede.
        boolean gotFrame = false;
        for (int round = 0; round < 3; round++) {
          note(dialled, peer);
          note(inviting, inviter);
          note(inviting, address);
          loop.execute(() -> network.send(address, Network.Lane.URGENT, new byte[1]));
          while (in.readNBytes(in.readInt()).length == 1) {
            gotFrame = true;
          }
        }
        assertThat(gotFrame).isEqualTo(accepted);
      }
    }
  }

  private Socket connectToNode() throws IOException {
    int port;
    try (ServerSocket free = freePort()) {
      port = free.getLocalPort();
    }
    var memory = new CallerMemory(1 << 20, System::nanoTime);
    sockets.listen(
        Address.parse("127.0.0.1:" + port).resolve(),
        null,
        channel -> network.serve(channel, null, memory));
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static ServerSocket freePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  private static void greet(Socket socket) throws IOException {
    socket.getOutputStream().write(GREETING.getBytes(UTF_8));
  }

  private static void note(Socket socket, String note) throws IOException {
    byte[] bytes = (GREETING + note).getBytes(UTF_8);
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.length);
    out.write(bytes);
  }
}
