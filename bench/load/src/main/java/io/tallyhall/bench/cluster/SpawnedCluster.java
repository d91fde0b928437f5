package io.tallyhall.bench.cluster;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code tallyhall dev --testing} that lives as long as the run. */
final class SpawnedCluster implements AutoCloseable {
  final Path dir;

  /** The words before each node's command. */
  final List<String> launcher;

  private final String classPath;

  private final Process dev;
  private final boolean temporary;
  private final int portsPerNode;
  private int nextPort;

  SpawnedCluster(ClusterOptions options, int nodes) throws IOException, InterruptedException {
    classPath = classPathOf(options.nodeBuild);
    Path given = options.dir;
    temporary = given == null;
    dir = given == null ? Files.createTempDirectory("tallyhall-bench") : given;
    portsPerNode = options.grpc ? 4 : 3;
    int port =
        options.port != 0
            ? options.port
            : freePorts(
                portsPerNode * nodes + 1, ThreadLocalRandom.current().nextInt(15_000, 28_000));
    nextPort = port + portsPerNode * nodes;
    launcher =
        Stream.concat(options.launcher.stream(), PacketCost.launcher(options, dir).stream())
            .toList();
    List<String> command = new ArrayList<>(launcher);
    command.addAll(
        tallyhall(
            "dev",
            "--testing",
            "--nodes=" + nodes,
            "--dir=" + dir.toAbsolutePath(),
            "--port=" + port));
    if (options.grpc) {
      command.add("--grpc-port=" + (nextPort - nodes));
    }
    if (options.tls) {
      command.add("--credentials=" + makeCredentials().resolve("node"));
    }
    options.jvmOptions.forEach(option -> command.add("--jvm-option=" + option));
    if (!options.nodeOptions.isEmpty()) {
      command.add("--");
      command.addAll(options.nodeOptions);
    }
    dev = new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  /** A further node, not yet started, with the same options as {@code model}. */
  TargetNode newNode(TargetNode model, int number) throws IOException {
    String name = "node" + number;
    Path data = dir.toAbsolutePath().resolve(name);
    nextPort = freePorts(portsPerNode, nextPort);
    String host = model.http.getHost() + ":";
    String http = host + nextPort++;
    String binary = host + nextPort++;
    List<String> command = new ArrayList<>(model.process().command);
    Map.of(
            "--name",
            name,
            "--data",
            data.toString(),
            "--http",
            http,
            "--binary",
            binary,
            "--peer",
            host + nextPort++)
        .forEach((option, value) -> command.set(command.indexOf(option) + 1, value));
    if (command.contains("--grpc")) {
      command.set(command.indexOf("--grpc") + 1, host + nextPort++);
    }
    return new TargetNode(
        name,
        URI.create(model.http.getScheme() + "://" + http),
        binary,
        new TargetProcess(command, data, data.resolveSibling(name + ".log")));
  }

  Path credentials() {
    return dir.toAbsolutePath().resolve("secrets");
  }

  private Path makeCredentials() throws IOException, InterruptedException {
    Commands.run(tallyhall("credentials", credentials().toString()));
    return credentials();
  }

  private static String classPathOf(@Nullable Path build) throws IOException {
    if (build != null && !Files.isDirectory(build.resolve("lib"))) {
      throw new IOException("--node-build: " + build + " has no lib folder");
    }
    return build == null
        ? System.getProperty("java.class.path")
        : build.toAbsolutePath().resolve("lib") + "/*";
  }

  private List<String> tallyhall(String... arguments) {
    return Stream.concat(
            Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                classPath,
                "io.tallyhall.cli.Main"),
            Stream.of(arguments))
        .toList();
  }

  void awaitReady() throws IOException {
    BufferedReader output = dev.inputReader(StandardCharsets.UTF_8);
    StringBuilder said = new StringBuilder();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.startsWith("ready")) {
        Thread.ofPlatform().daemon().start(() -> discard(output));
        return;
      }
      said.append('\n').append(line);
    }
    throw new IOException("the cluster did not start:" + said);
  }

  /** The data is of no further use, so nobody waits for leadership to be handed over. */
  @Override
  public void close() {
    List<ProcessHandle> nodes = dev.descendants().toList();
    nodes.forEach(ProcessHandle::destroyForcibly);
    dev.destroy();
    nodes.forEach(TargetProcess::awaitEnd);
    TargetProcess.awaitEnd(dev.toHandle());
  }

  void deleteIfTemporary() throws IOException {
    if (temporary) {
      Folders.delete(dir);
    }
  }

  private static void discard(BufferedReader output) {
    try {
      output.transferTo(Writer.nullWriter());
    } catch (IOException closed) {
      // The process is gone.
    }
  }

  /** The first of that many free ports in a row. */
  private static int freePorts(int count, int from) throws IOException {
    for (int first = from; first + count < 65_536; first += count) {
      if (IntStream.range(first, first + count).allMatch(SpawnedCluster::isFree)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports in a row; give --port");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
