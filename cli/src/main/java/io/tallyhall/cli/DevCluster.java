package io.tallyhall.cli;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The node processes of a local cluster. They end when it is closed or this JVM shuts down. */
final class DevCluster implements AutoCloseable {
  private static final String LISTING = "cluster.json";

  /** Present from a change of ports until the nodes have been ready on the new ones. */
  private static final String MOVING = "moving";

  private static final JsonMapper JSON = new JsonMapper();
  private static final int POLL_MS = 50;
  private static final int PROBE_TIMEOUT_MS = 2_000;
  private static final Duration STOP_GRACE = Duration.ofMillis(1_500);
  private static final Duration SLOW_START_WARNING = Duration.ofSeconds(30);

  /** One entry of cluster.json. */
  record Member(
      String name,
      String http,
      String binary,
      String peer,
      long pid,
      String data,
      String log,
      List<String> command) {}

  private final DevLayout layout;
  private final FolderDisk lock;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Member> members = new ArrayList<>();
  private volatile boolean closed;

  private DevCluster(DevLayout layout) throws IOException {
    this.layout = layout;
    this.lock = new FolderDisk(layout.folder());
  }

  /** How many nodes the cluster in this folder has; 0 if there is none. */
  static int sizeOf(Path folder) throws IOException {
    return listedPeers(folder).size();
  }

  private static List<String> listedPeers(Path folder) throws IOException {
    Path listing = folder.resolve(LISTING);
    return Files.notExists(listing)
        ? List.of()
        : JSON.readTree(listing.toFile()).findValuesAsText("peer");
  }

  /** Returns once every node is ready. */
  static DevCluster start(DevLayout layout) throws IOException, InterruptedException {
    DevCluster cluster = new DevCluster(layout);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes, "stop"));
    try {
      cluster.launch();
      cluster.awaitReady();
      Files.deleteIfExists(layout.folder().resolve(MOVING));
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  List<Member> members() {
    return members;
  }

  void reportDeaths(Consumer<String> report) {
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      Process process = processes.get(i);
      Thread.startVirtualThread(() -> reportDeath(member, process, report));
    }
  }

  private void reportDeath(Member member, Process process, Consumer<String> report) {
    try {
      int code = process.waitFor();
      if (!closed) {
        report.accept("%s ended with code %d; see %s".formatted(member.name(), code, member.log()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    stopNodes();
    lock.close();
  }

  private synchronized void launch() throws IOException {
    // Otherwise another cluster on these ports would seem to be ours, and ready.
    for (int port : layout.ports().toArray()) {
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(DevLayout.HOST))) {
        // The bind succeeded, so the port is free.
      } catch (BindException e) {
        throw new IOException(
            "cannot listen on port %d (%s); choose other ports with --port"
                .formatted(port, e.getMessage()),
            e);
      }
    }
    List<String> formerPeers = listedPeers(layout.folder());
    Path moving = layout.folder().resolve(MOVING);
    if (!formerPeers.isEmpty() && !formerPeers.getFirst().equals(layout.peer(1))) {
      Files.write(moving, new byte[0]);
    }
    for (int node = 1; node <= layout.nodes() && !closed; node++) {
      List<String> command = layout.command(node);
      List<String> thisStart = new ArrayList<>(command);
      if (!command.contains(layout.foundingFlag())) {
        thisStart.add(layout.foundingFlag());
      }
      if (Files.exists(moving)) {
        // Its last run had this very folder, which it locks.
        thisStart.add(NodeCommand.VOUCH_FOR_MOVE);
      }
      Process process = startNode(thisStart, layout.log(node));
      processes.add(process);
      members.add(
          new Member(
              layout.name(node),
              layout.url(node),
              layout.binary(node),
              layout.peer(node),
              process.pid(),
              layout.data(node).toString(),
              layout.log(node).toString(),
              command));
    }
    Path draft = layout.folder().resolve(LISTING + ".new");
    JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), Map.of("nodes", members));
    Files.move(draft, layout.folder().resolve(LISTING), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Process startNode(List<String> command, Path log) throws IOException {
    // To name a missing archive would lose the JDK's own.
    ClassArchive.ofLauncher()
        .filter(archive -> Files.notExists(archive.file()))
        .ifPresent(archive -> command.remove(archive.jvmOption()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    // This process makes it for all of them.
    builder.environment().remove(ClassArchive.VARIABLE);
    return builder.redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())).start();
  }

  private void awaitReady() throws IOException, InterruptedException {
    Path credentials = layout.credentials();
    SSLSocketFactory tls =
        credentials == null
            ? null
            : ((JdkSslContext) Credentials.read(credentials).toNodes())
                .context()
                .getSocketFactory();
    Instant complainAt = Instant.now().plus(SLOW_START_WARNING);
    for (Member member : members) {
      while (!isReady(member, tls)) {
        checkAllAlive();
        if (ClusterKind.foundedBy(members.size()) == ClusterKind.SINGLE) {
          members.forEach(each -> initExisting(each, tls));
        }
        if (Instant.now().isAfter(complainAt)) {
          System.err.println("still waiting for " + member.name() + "; see " + member.log());
          complainAt = complainAt.plus(SLOW_START_WARNING);
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  private void checkAllAlive() throws IOException {
    for (int i = 0; i < members.size(); i++) {
      if (!processes.get(i).isAlive()) {
        Member member = members.get(i);
        String log = new String(Files.readAllBytes(Path.of(member.log())), StandardCharsets.UTF_8);
        List<String> lines = log.lines().toList();
        throw new IOException(
            "%s ended before it was ready. The end of %s:%n%s"
                .formatted(
                    member.name(),
                    member.log(),
                    String.join(
                        "\n", lines.subList(Math.max(0, lines.size() - 10), lines.size()))));
      }
    }
  }

  private static boolean isReady(Member member, @Nullable SSLSocketFactory tls) {
    try {
      HttpURLConnection probe = connect(member, "/health/ready", tls);
      int code = probe.getResponseCode();
      InputStream refusal = probe.getErrorStream();
      String why =
          refusal == null ? "" : new String(refusal.readAllBytes(), StandardCharsets.UTF_8);
      probe.disconnect();
      if (why.contains(RestoreMark.UNFINISHED)) {
        // Waiting would never end: the nodes are ready only for the rest of that restore.
        System.err.println(member.name() + ": " + RestoreMark.UNFINISHED + "; run it again");
        return true;
      }
      return code == HttpURLConnection.HTTP_OK;
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  /**
   * A folder of an earlier release needs this word, and the listing shows that it has not grown.
   */
  private static void initExisting(Member member, @Nullable SSLSocketFactory tls) {
    try {
      HttpURLConnection call = connect(member, "/v1/admin/init", tls);
      String token = System.getenv("TALLYHALL_TOKEN");
      if (token != null) {
        call.setRequestProperty("Authorization", "Bearer " + token.strip());
      }
      call.setDoOutput(true);
      call.getOutputStream().write(JSON.writeValueAsBytes(Map.of("existing", true)));
      call.getResponseCode();
      call.disconnect();
    } catch (IOException notListeningYet) {
      // It is asked again until it is ready.
    }
  }

  private static HttpURLConnection connect(
      Member member, String path, @Nullable SSLSocketFactory tls) throws IOException {
    var link =
        (HttpURLConnection) URI.create(member.http() + path).toURL().openConnection(Proxy.NO_PROXY);
    if (link instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
    }
    link.setReadTimeout(PROBE_TIMEOUT_MS);
    return link;
  }

  /** The grace is short, since no node stays up to take over leadership. */
  private synchronized void stopNodes() {
    closed = true;
    try {
      Processes.stop(processes, STOP_GRACE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
