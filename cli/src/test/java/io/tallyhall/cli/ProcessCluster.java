package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import picocli.CommandLine;

/**
 * Real node processes, started as {@code tallyhall dev} starts them. With {@code
 * ExtendWith(ProcessCluster.Shared.class)} a parameter of this type is one three-node cluster that
 * all tests share: such tests keep to workspaces of their own, and harm no node.
 */
public final class ProcessCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Tells apart the JVMs that run test classes at once. */
  private static final int FORK = Integer.getInteger("tallyhall.test.fork", 0);

  private static final int PORTS_PER_FORK = 1_000;

  private final DevCluster cluster;
  private final Map<Integer, Process> restarted = new HashMap<>();
  private final AtomicInteger workspaces = new AtomicInteger();

  /** {@code options} are further arguments of {@code dev}. */
  public ProcessCluster(Path dir, int nodes, int port, String... options)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--dir=" + dir,
                "--nodes=" + nodes,
                "--port=" + port,
                "--jvm-option=-XX:TieredStopAtLevel=1"));
    arguments.addAll(List.of(options));
    if (!arguments.contains("--")) {
      arguments.add("--");
    }
    arguments.add("--warm-up-seconds=0");
    if (arguments.stream().noneMatch(word -> word.startsWith("--lanes"))) {
      arguments.add("--lanes=1");
    }
    cluster =
        CommandLine.populateCommand(new DevCommand(), arguments.toArray(String[]::new)).start();
  }

  public static ProcessCluster start(Path dir, int nodes, String... options)
      throws IOException, InterruptedException {
    return new ProcessCluster(dir, nodes, freePorts(3 * nodes), options);
  }

  /**
   * The first of that many free ports among this fork's own. They are below 15,000, where those of
   * {@code bench} and the other checks begin.
   */
  public static int freePorts(int count) {
    int lowest = 10_000 + FORK % 5 * PORTS_PER_FORK;
    while (true) {
      int first = lowest + ThreadLocalRandom.current().nextInt(PORTS_PER_FORK - count);
      if (IntStream.range(first, first + count).allMatch(ProcessCluster::isFree)) {
        return first;
      }
    }
  }

  /** Polls, for what a cluster does in its own time. */
  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("waiting until " + what).isBefore(deadline);
      Thread.sleep(50);
    }
  }

  /** Nodes count from 0. */
  public Http http(int node) {
    return new Http(url(node));
  }

  public String url(int node) {
    return member(node).http();
  }

  public String binary(int node) {
    return member(node).binary();
  }

  public String peer(int node) {
    return member(node).peer();
  }

  public Path data(int node) {
    return Path.of(member(node).data());
  }

  public String name(int node) {
    return member(node).name();
  }

  /** A new workspace with a lifetime limit named {@code tokens}. */
  public String workspace(long limit) {
    String name = "workspace-" + workspaces.incrementAndGet();
    http(0).putLimit(name, "tokens", limit);
    return name;
  }

  public void kill(int node) {
    ProcessHandle process = process(node);
    process.destroyForcibly();
    process.onExit().join();
  }

  /** Of all its runs. */
  public String log(int node) throws IOException {
    return Files.readString(Path.of(member(node).log()));
  }

  /** SIGKILL, and the node loses its boot note as in a reboot. */
  public void cutPower(int node) throws IOException {
    kill(node);
    Matcher note = Pattern.compile("The boot note is (.+)").matcher(log(node));
    while (note.find()) {
      Files.deleteIfExists(Path.of(note.group(1)));
    }
  }

  /** SIGTERM. */
  public void stop(int node) {
    ProcessHandle process = process(node);
    process.destroy();
    process.onExit().join();
  }

  /** Runs the node's command from cluster.json, without waiting for it to be ready. */
  public void restart(int node) throws IOException {
    restart(node, UnaryOperator.identity());
  }

  /** The same, with each word of the command passed through {@code change}. */
  public void restart(int node, UnaryOperator<String> change) throws IOException {
    restarted.put(
        node,
        new ProcessBuilder(member(node).command().stream().map(change).toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of(member(node).log()).toFile()))
            .start());
  }

  public void awaitReady(int node) throws InterruptedException {
    await(name(node) + " is ready", () -> http(node).isReady());
  }

  @Override
  public void close() throws IOException {
    restarted.values().forEach(process -> process.destroyForcibly().onExit().join());
    cluster.close();
  }

  private ProcessHandle process(int node) {
    return restarted.containsKey(node)
        ? restarted.get(node).toHandle()
        : ProcessHandle.of(member(node).pid()).orElseThrow();
  }

  private DevCluster.Member member(int node) {
    return cluster.members().get(node);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Starts the shared cluster on first use. Its logs stay under target/. */
  public static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == ProcessCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(ProcessCluster.class, _ -> startShared());
    }

    private static ProcessCluster startShared() {
      try {
        Path dir = Path.of("target", "shared-cluster-" + FORK);
        if (Files.exists(dir)) {
          try (Stream<Path> old = Files.walk(dir)) {
            for (Path path : old.sorted(Comparator.reverseOrder()).toList()) {
              Files.delete(path);
            }
          }
        }
        return start(dir, 3);
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException("the shared cluster did not start", e);
      }
    }
  }
}
