package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding a cluster, and growing a single one, on real processes. */
class InitCommandTest {
  @TempDir Path dir;

  @Test
  void wipedNodesWaitUntilTheyAreToldToFoundACluster() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      for (int node = 0; node < 3; node++) {
        cluster.kill(node);
        empty(cluster.data(node));
      }
      cluster.restart(0);
      cluster.restart(1);
      ProcessCluster.await(
          "it names the command",
          () -> run(cluster, 1, "status --timeout 1").err().contains("tallyhall init"));
      assertThat(run(cluster, 1, "init --timeout 5").err()).contains(cluster.peer(2), "silent");
      cluster.restart(2);

      for (int repeat = 0; repeat < 2; repeat++) {
        assertThat(run(cluster, 1, "init").ok()).contains("in a replicated cluster");
      }
      cluster.awaitReady(2);
      cluster.http(2).charge(cluster.workspace(1), "k", 1).expect(200, "allowed");
    }
  }

  @Test
  void aRestoreFoundsAClusterThatRefusesCallersFromItsFirstInstant() throws Exception {
    String restore = "restore " + dir.resolve("backup");
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 3)) {
      String workspace = cluster.workspace(100);
      cluster.http(0).charge(workspace, "k", 30).expect(200, "allowed");
      run(cluster, 0, "webhook set http://shop.invalid/alerts").ok();
      String webhook = run(cluster, 0, "webhook show").ok();
      run(cluster, 0, "backup " + dir.resolve("backup")).ok();

      wipe(cluster);
      run(cluster, 0, "init --timeout 120").ok();
      assertThat(run(cluster, 0, restore).err()).contains("do not run `init`");

      wipe(cluster);
      // The call ends with its first answer that is not a refusal.
      var early =
          new FutureTask<>(() -> run(cluster, 1, "lookup " + workspace + " k --timeout 240"));
      Thread.ofVirtual().start(early);
      // These nodes could be a rehearsal's or a recovery's.
      assertThat(run(cluster, 0, restore + " --timeout 120").err())
          .contains("nothing was restored", "--with-webhook", "--without-webhook");
      run(cluster, 0, restore + " --timeout 120 --with-webhook").ok();
      assertThat(early.get().ok()).contains("allowed");
      assertThat(run(cluster, 0, "webhook show").ok()).isEqualTo(webhook);
    }
  }

  private static void wipe(ProcessCluster cluster) throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.kill(node);
      empty(cluster.data(node));
    }
    for (int node = 0; node < 3; node++) {
      cluster.restart(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSingleClusterGrowsOnlyByBackupAndRestore(int nodes) throws Exception {
    Path single = dir.resolve("single");
    String workspace;
    try (ProcessCluster old = ProcessCluster.start(single, nodes)) {
      workspace = old.workspace(100);
      old.http(0).charge(workspace, "k", 30).expect(200, "allowed");
      run(old, 0, "reserve " + workspace + " job tokens=20 --ttl-ms 3600000").ok();
      run(old, 0, "backup " + dir.resolve("backup")).ok();
    }
    assertThatThrownBy(() -> ProcessCluster.start(single, 3))
        .hasMessageContaining("admits no node");

    try (ProcessCluster grown = ProcessCluster.start(dir.resolve("grown"), 3)) {
      run(grown, 0, "restore " + dir.resolve("backup")).ok();

      grown.http(1).charge(workspace, "k", 30).expect(200, "allowed").with("/replayed", "true");
      grown.http(2).usage(workspace).with("/usage/0/used", "30").with("/usage/0/held", "20");
    }
  }

  private static CommandResult run(ProcessCluster cluster, int node, String line) {
    return CommandResult.against(cluster.url(node), line);
  }

  private static void empty(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.skip(1).toList().reversed()) {
        Files.delete(file);
      }
    }
  }
}
