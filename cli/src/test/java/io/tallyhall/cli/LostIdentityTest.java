package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostIdentityTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWithoutItsIdentityRejoinsBesideSoundPeersAndKeepsItsOldFiles(
      boolean isOnlySeed, @TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      String workspace = cluster.workspace(100);
      cluster.http(0).charge(workspace, "before", 30).expect(200, "allowed");
      cluster.kill(1);
      Path data = cluster.data(1);
      Files.delete(data.resolve("node-1"));
      Files.delete(data.resolve("node-2"));
      byte[] control = Files.readAllBytes(data.resolve("control"));

      cluster.restart(
          1, word -> isOnlySeed && word.contains(cluster.peer(0)) ? cluster.peer(1) : word);
      cluster.awaitReady(1);

      cluster.kill(2);
      cluster
          .http(1)
          .charge(workspace, "before", 30)
          .expect(200, "allowed")
          .with("/replayed", "true");
      try (Stream<Path> files = Files.list(data)) {
        List<Path> aside =
            files.filter(it -> Files.isDirectory(it) && !it.endsWith("follow-ups")).toList();
        assertThat(aside).hasSize(1);
        assertThat(aside.getFirst().resolve("control")).hasBinaryContent(control);
      }
    }
  }
}
