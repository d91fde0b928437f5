package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptTest {
  private static final String EPOCH = "Tallyhall-Epoch";

  @Test
  void anAdoptedClusterKeepsItsKeysAndItsEpochShutsCallersOutOfEarlierOnes(@TempDir Path dir)
      throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 1)) {
      Http http = cluster.http(0);
      String workspace = cluster.workspace(100);
      var before = http.charge(workspace, "before", 30).expect(200, "allowed");
      assertThat(before.headers().firstValue(EPOCH)).isEmpty();
      http.header(EPOCH, "1").charge(workspace, "refused", 5).expect(503, "busy");
      http.header(EPOCH, "-1").charge(workspace, "refused", 5).expectInvalid(EPOCH);
      assertThat(adopt(cluster.data(0)).code()).as("while its node runs").isOne();
      assertThat(adopt(dir.resolve("typo")).err()).contains("not a folder");

      cluster.stop(0);
      boolean isRoot = System.getProperty("user.name").equals("root");
      // As on a mounted volume, the folder is root's and the node's files are not.
      Path lock = cluster.data(0).resolve(".lock");
      if (isRoot) {
        Files.setAttribute(lock, "unix:uid", 65_534);
      }
      var nodesUser = Files.getOwner(lock);
      assertThat(adopt(cluster.data(0)).ok()).contains("is adopted as move");
      assertThat(Files.getOwner(cluster.data(0).resolve("node-1"))).isEqualTo(nodesUser);
      assertThat(adopt(cluster.data(0)).ok()).contains("before");
      cluster.restart(0);
      cluster.awaitReady(0);

      var replay = http.header(EPOCH, "1").charge(workspace, "before", 30);
      assertThat(replay.with("/replayed", "true").headers().firstValue(EPOCH)).contains("1");
      http.usage(workspace).with("/usage/0/used", "30");
    }
  }

  private static CommandResult adopt(Path data) {
    return CommandResult.of("adopt move --data " + data);
  }
}
