package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The procedures of the runbook in docs/operations.md, on real processes. Each leaves every key as
 * it was.
 */
class RunbookTest {
  private static final int WORKSPACES = 20;

  @TempDir Path dir;
  private final List<String> workspaces = new ArrayList<>();
  private int rounds;

  @Test
  void nodesAreRestartedInTurnAndReplaced() throws Exception {
    try (ProcessCluster cluster = start("cluster", 5)) {
      for (int node = 4; node >= 0; node--) {
        cluster.stop(node);
        cluster.restart(node);
        cluster.awaitReady(node);
        awaitHealthy(cluster);
      }
      run(cluster, "split " + workspaces.getFirst() + " 4 --servers 4").ok();
      ProcessCluster.await("four servers lead it", () -> leadersOfTheFirst(cluster) == 4);
      chargeAndCheck(cluster.http(0));

      cluster.kill(1);
      emptyFolder(dir.resolve("cluster").resolve(cluster.name(1)));
      cluster.restart(1);
      cluster.awaitReady(1);
      awaitHealthy(cluster);
      chargeAndCheck(cluster.http(1));

      run(cluster, "drain node5 --wait").ok();
      cluster.stop(4);
      run(cluster, "remove node5").ok();
      awaitHealthy(cluster);
      chargeAndCheck(cluster.http(0));

      cluster.kill(3);
      ProcessCluster.await(
          "the dead node is removed", () -> run(cluster, "remove node4").code() == 0);
      awaitHealthy(cluster);
      assertThat(run(cluster, "ranges").ok()).doesNotContain("node4", "node5");
      chargeAndCheck(cluster.http(0));
    }
  }

  @Test
  void unavailableRangesAreBroughtBackVouchedForAndAtLastSalvaged() throws Exception {
    Path backup = dir.resolve("salvage");
    try (ProcessCluster cluster = start("cluster", 3)) {
      IntStream.range(0, 3).forEach(cluster::kill);
      for (int node = 0; node < 3; node++) {
        cluster.restart(node);
      }
      awaitHealthy(cluster);
      chargeAndCheck(cluster.http(0));

      cluster.kill(2);
      cluster.cutPower(1);
      cluster.restart(1);
      ProcessCluster.await(
          "status advises it", () -> run(cluster, "status").out().contains("vouch node2"));
      run(cluster, "vouch node2 --accept-loss").ok();
      ProcessCluster.await("all ranges decide", () -> run(cluster, "status").code() == 0);
      chargeAndCheck(cluster.http(0));

      cluster.kill(1);
      CommandResult refused = run(cluster, "backup " + backup + " --timeout 4");
      assertThat(refused.code()).isOne();
      assertThat(refused.err()).contains("--salvage");
      assertThat(run(cluster, "backup " + backup + " --salvage").ok())
          .contains("node2,node3", "survivor");
    }
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1)) {
      assertThat(run(fresh, "restore " + backup).ok()).contains("survivor");
      chargeAndCheck(fresh.http(0));
    }
  }

  @Test
  void aNodeRestartsCleanlyWhileAnotherIsDead() throws Exception {
    try (ProcessCluster cluster = start("cluster", 3)) {
      awaitHealthy(cluster);
      cluster.kill(2);
      chargeAndCheck(cluster.http(0));

      cluster.stop(1);
      cluster.restart(1);

      cluster.awaitReady(1);
      chargeAndCheck(cluster.http(1));
    }
  }

  @Test
  void supportFindsADoubleChargeAndTheHoldBehindADenial() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      Http http = cluster.http(0);
      http.putLimit("acme", "tokens", 100);
      for (String key : List.of("first", "retry", "retry")) {
        http.charge("acme", key, 30).expect(200, "allowed");
        assertThat(run(cluster, "lookup acme " + key).ok()).containsPattern("allowed +tokens=30");
      }
      run(cluster, "grant acme tokens 30 --key ticket").ok();
      http.usage("acme").with("/usage/0/used", "60").with("/usage/0/remaining", "70");

      run(cluster, "reserve acme leaked tokens=70").ok();
      http.charge("acme", "late", 10).expect(429, "denied");
      assertThat(run(cluster, "lookup acme late").ok()).contains("denied", "tokens");
      assertThat(run(cluster, "usage acme --json").json().at("/usage/0/held").asInt())
          .isEqualTo(70);
      assertThat(run(cluster, "holds acme").ok()).contains("leaked");
      run(cluster, "release acme leaked").ok();
      http.charge("acme", "late", 10).expect(429, "denied");
      http.charge("acme", "new", 10).expect(200, "allowed");
    }
  }

  private ProcessCluster start(String name, int nodes) throws Exception {
    ProcessCluster cluster = ProcessCluster.start(dir.resolve(name), nodes);
    while (workspaces.size() < WORKSPACES) {
      workspaces.add(cluster.workspace(100));
    }
    chargeAndCheck(cluster.http(0));
    return cluster;
  }

  /** Every earlier key replays, a new one is charged, and the usage is theirs. */
  private void chargeAndCheck(Http http) {
    for (String workspace : workspaces) {
      for (int key = 0; key < rounds; key++) {
        http.charge(workspace, "k" + key, 1).expect(200, "allowed").with("/replayed", "true");
      }
      http.charge(workspace, "k" + rounds, 1).expect(200, "allowed");
      http.usage(workspace).with("/usage/0/used", Integer.toString(rounds + 1));
    }
    rounds++;
  }

  private long leadersOfTheFirst(ProcessCluster cluster) {
    String path = "/v1/admin/ranges?workspace=" + workspaces.getFirst();
    return cluster.http(0).get(path).json().findValuesAsText("leader").stream()
        .filter(leader -> leader.startsWith("node"))
        .distinct()
        .count();
  }

  private static void awaitHealthy(ProcessCluster cluster) throws InterruptedException {
    ProcessCluster.await(
        "status is clean", () -> run(cluster, "status --json").out().contains("\"healthy\""));
  }

  private static CommandResult run(ProcessCluster cluster, String line) {
    return CommandResult.against(cluster.url(0), line);
  }

  private static void emptyFolder(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.skip(1).toList().reversed()) {
        Files.delete(file);
      }
    }
  }
}
