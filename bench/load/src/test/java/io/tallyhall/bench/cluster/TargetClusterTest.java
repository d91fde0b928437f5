package io.tallyhall.bench.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileNotFoundException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetClusterTest {
  @Test
  void cleaningUpDoesNotHideWhyAClusterCouldNotBeOpened(@TempDir Path dir) {
    ClusterOptions options = new ClusterOptions();
    options.cluster = dir.resolve("missing.json").toString();
    assertThatThrownBy(() -> TargetCluster.open(options, 3))
        .isInstanceOf(FileNotFoundException.class);
  }
}
