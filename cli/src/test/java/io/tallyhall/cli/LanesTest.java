package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LanesTest {
  private static final int WORKSPACES = 30;

  @Test
  void nodesWithLanesOutliveAKillAndALostIdentityAndAreBackedUpWhole(@TempDir Path dir)
      throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("c"), 3, "--", "--lanes=2")) {
      List<String> workspaces =
          Stream.generate(() -> cluster.workspace(100)).limit(WORKSPACES).toList();
      workspaces.forEach(each -> cluster.http(0).charge(each, "k", 30).expect(200, "allowed"));

      cluster.kill(1);
      Files.delete(cluster.data(1).resolve("lane-1/node-1"));
      Files.delete(cluster.data(1).resolve("lane-1/node-2"));
      cluster.restart(1, word -> word.replace("--lanes=2", "--lanes=3"));
      cluster.awaitReady(1);
      assertThat(cluster.data(1).resolve("lane-2/control")).exists();

      cluster.kill(2);
      for (String each : workspaces) {
        cluster.http(1).charge(each, "k", 30).expect(200, "allowed").with("/replayed", "true");
      }
      assertThat(CommandResult.of("backup " + dir.resolve("b") + " --url " + cluster.url(1)).ok())
          .startsWith("backed up");
    }
  }
}
