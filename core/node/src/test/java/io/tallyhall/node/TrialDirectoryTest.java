package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrialDirectoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aNodeThatOnlyATrialReplacedKeepsItsReplicas(String putBack) throws IOException {
    List<String> names = List.of("a", "b", "c");
    MemoryCluster cluster = MemoryCluster.found(names, 1);
    cluster.run(3_000);
    MemoryCluster trial = cluster.restartBesideATrial();
    trial.awaitReady();
    trial.kill("c");
    trial.start("c", new MemoryDisk(new SplittableRandom(3)));
    trial.run(30_000);
    cluster.charge(0, 10);
    cluster.run(45_000);
    int replicas = cluster.node("c").stats().replicas();

    for (String name : names) {
      MemoryDisk real = cluster.kill(name);
      cluster.start(name, name.equals(putBack) ? trial.kill(name) : real);
    }

    for (int step = 0; step < 200; step++) {
      cluster.run(100);
      assertThat(cluster.node("c").stats().replicas()).isEqualTo(replicas);
    }
  }
}
