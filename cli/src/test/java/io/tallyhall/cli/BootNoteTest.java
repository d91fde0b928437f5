package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BootNoteTest {
  @TempDir Path dir;

  @Test
  void besideADeadNodeRestartsNeedNoOperatorAndAnOldFolderTakesNoVouch() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 3)) {
      Http http = cluster.http(0);
      http.putLimit("acme", "tokens", 100).expect(200, "ok");
      http.charge("acme", "first", 1).expect(200, "allowed");
      cluster.cutPower(2);

      cluster.stop(1);
      Path folder = cluster.data(1);
      Path old = dir.resolve("old");
      copy(folder, old);
      cluster.restart(1);
      cluster.awaitReady(1);
      http.charge("acme", "second", 2).expect(200, "allowed");

      cluster.kill(0);
      cluster.kill(1);
      cluster.restart(0);
      cluster.restart(1);
      cluster.awaitReady(0);
      cluster.awaitReady(1);
      cluster.http(0).charge("acme", "second", 2).expect(200, "allowed").with("/replayed", "true");

      cluster.kill(1);
      Files.move(folder, dir.resolve("current"));
      Files.move(old, folder);
      cluster.restart(1);
      ProcessCluster.await(
          "the vouch is refused",
          () ->
              CommandResult.against(cluster.url(1), "vouch node2 --accept-loss")
                  .toString()
                  .contains("an old copy"));
      assertThat(cluster.log(1)).contains("it lacks what the node's boot note knows of");
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
  }
}
