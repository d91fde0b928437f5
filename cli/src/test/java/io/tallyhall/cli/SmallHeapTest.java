package io.tallyhall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with the least heap has lost its majority, so every call that it takes waits in it. */
class SmallHeapTest {
  private final List<Socket> callers = new ArrayList<>();
  private ProcessCluster cluster;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = ProcessCluster.start(dir, 3, "--jvm-option=-Xmx128m");
    cluster.kill(1);
    cluster.kill(2);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    cluster.close();
  }

  @Test
  void batchesOfWideChargesDoNotEndIt() throws Exception {
    byte[] batch =
        batch(IntStream.range(0, 1_000).mapToObj(this::wideCharge).collect(joining(",")));
    for (int i = 0; i < 40; i++) {
      send(Arrays.copyOf(batch, batch.length - 1));
    }
    ProcessCluster.await(
        "all but their last bytes are read",
        () -> metric("caller_memory_bytes") > 40 * batch.length);
    callers.forEach(caller -> unlessEvicted(() -> caller.getOutputStream().write('}')));
    for (Socket caller : callers) {
      caller.setSoTimeout(60_000);
      unlessEvicted(() -> caller.getInputStream().read());
      caller.close();
    }
    ProcessCluster.await(
        "only the scrape holds memory",
        () -> metric("caller_memory_bytes") < 4_096 && metric("http_body_bytes") == 0);
  }

  @Test
  void refusalsThatWaitForTheRestOfTheirBatchAreCounted() throws Exception {
    byte[] batch = batch(wideCharge(0) + ",1".repeat(999));
    ProcessCluster.await(
        "a batch that waits counts for all its items",
        () -> {
          unlessEvicted(send(batch)::shutdownOutput);
          return metric("caller_memory_bytes") > 999 * 500;
        });
  }

  private double metric(String name) {
    return SlowReadersTest.metric(cluster.http(0), name);
  }

  private String wideCharge(int item) {
    String amounts =
        IntStream.range(64 * item, 64 * (item + 1))
            .mapToObj("'%04x':1"::formatted)
            .collect(joining(","));
    return "{'op':'charge','workspace':'w','key':'k%d','amounts':{%s}}".formatted(item, amounts);
  }

  private static byte[] batch(String items) {
    return HttpProtocolTest.request("POST /v1/batch", "", "{'requests':[" + items + "]}")
        .getBytes(UTF_8);
  }

  private Socket send(byte[] request) {
    Socket caller = new Socket();
    callers.add(caller);
    URI address = URI.create(cluster.url(0));
    unlessEvicted(
        () -> {
          caller.connect(new InetSocketAddress(address.getHost(), address.getPort()));
          caller.getOutputStream().write(request);
        });
    return caller;
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void unlessEvicted(Step step) {
    try {
      step.run();
    } catch (SocketException evicted) {
      // Closing a connection is one of the node's two ways to refuse.
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
