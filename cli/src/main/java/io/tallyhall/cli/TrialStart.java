package io.tallyhall.cli;

import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.server.Server;
import io.tallyhall.server.runtime.Halt;
import io.tallyhall.server.runtime.WarmUp;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.server.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import picocli.CommandLine;

/**
 * Loads what belongs in the {@link ClassArchive}, by running three nodes in one JVM. They listen on
 * loopback, with new credentials. HTTP calls are forwarded, and so use the binary protocol too.
 */
final class TrialStart {
  private static final int NODES = 3;
  private static final int MOST_TRIES = 3_000;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Path folder;
  private final Path credentials;
  private final String token;
  private final SSLSocketFactory tls;
  private final List<String> addresses = freeAddresses(3 * NODES);

  private TrialStart(Path folder) throws IOException {
    this.folder = folder;
    CertificateAuthority.issue(folder, List.of(), List.of());
    credentials = folder.resolve(CertificateAuthority.NODE_FOLDER);
    token = Files.readString(folder.resolve(CertificateAuthority.ADMIN_TOKEN)).strip();
    tls = ((JdkSslContext) Credentials.read(credentials).toNodes()).context().getSocketFactory();
  }

  /** The argument is a folder to work in. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(Halt::because);
    Thread.ofPlatform().start(TrialStart::endWithParent);
    TrialStart trial = new TrialStart(Path.of(arguments[0]));
    trial.startNodes();
    for (int node = 0; node < NODES; node++) {
      trial.decideThrough(node);
    }
    Halt.with(0);
  }

  private void startNodes() throws IOException {
    String[] first = Stream.concat(Stream.of("node"), options(0)).toArray(String[]::new);
    Thread.ofPlatform().start(() -> Main.main(first));
    for (int node = 1; node < NODES; node++) {
      NodeCommand command =
          CommandLine.populateCommand(new NodeCommand(), options(node).toArray(String[]::new));
      Server.start(command.settings(), new WarmUp(Duration.ZERO, 0, _ -> {}));
    }
  }

  private Stream<String> options(int node) {
    return Stream.of(
        "--name=trial" + node,
        "--data=" + folder.resolve("trial" + node),
        "--credentials=" + credentials,
        "--http=" + addresses.get(node),
        "--binary=" + addresses.get(NODES + node),
        "--peer=" + addresses.get(2 * NODES + node),
        "--seeds=" + String.join(",", addresses.subList(2 * NODES, 3 * NODES)),
        "--founders=" + NODES,
        "--lanes=1",
        "--io-threads=1");
  }

  private void decideThrough(int node) throws IOException, InterruptedException {
    String work = "{\"workspace\": \"w\", \"key\": \"%s\", \"amounts\": {\"tokens\": 1}}";
    call(node, "PUT", "workspaces/w/limits/tokens", "{\"limit\": 100, \"period\": \"month\"}");
    call(node, "POST", "charge", work.formatted("charge" + node));
    call(node, "POST", "reserve", work.formatted("hold" + node));
    call(node, "POST", "commit", work.formatted("hold" + node));
  }

  private void call(int node, String method, String path, String body)
      throws IOException, InterruptedException {
    URI uri = URI.create("https://" + addresses.get(node) + "/v1/" + path);
    for (int tries = 1; !succeeds(uri, method, body); tries++) {
      if (tries == MOST_TRIES) {
        throw new IOException(uri + " never succeeded");
      }
      Thread.sleep(PAUSE);
    }
  }

  private boolean succeeds(URI uri, String method, String body) {
    try {
      var call = (HttpsURLConnection) uri.toURL().openConnection();
      call.setSSLSocketFactory(tls);
      call.setRequestMethod(method);
      call.setRequestProperty("Authorization", "Bearer " + token);
      call.setDoOutput(true);
      call.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      return call.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private static List<String> freeAddresses(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    while (sockets.size() < count) {
      sockets.add(new ServerSocket(0, 1, InetAddress.ofLiteral(DevLayout.HOST)));
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return sockets.stream().map(socket -> DevLayout.HOST + ":" + socket.getLocalPort()).toList();
  }

  private static void endWithParent() {
    try {
      System.in.readAllBytes();
      Halt.with(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
