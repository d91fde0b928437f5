package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.range.leader.RangeAttempt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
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

  @Test
  void statusNamesBothSidesWhileTheOthersDecide() throws IOException {
    MemoryCluster cluster = withATrialsFolderOnB(List.of("a", "b", "c"));
    cluster.charge(10, 20);

    var health = (AdminReply.Health) cluster.admin("a", new AdminRequest.ReadStatus());

    assertThat(health.unavailable()).isEmpty();
    assertThat(health.recovering())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().contains("of b on one side and a, c on the other"));
    assertThat(cluster.used()).isEqualTo(20);
  }

  @Test
  void itHandsOutNoRoutes() throws IOException {
    MemoryCluster cluster = withATrialsFolderOnB(List.of("a", "b", "c"));
    List<Answer> answers = new ArrayList<>();

    var request = new Request.FindRoutes(Position.MIN);
    cluster.node("b").attempt(RangeAttempt.of(request, Position.MIN, Long.MAX_VALUE, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());

    assertThat(answers).containsExactly(new Answer.Routes(List.of()));
  }

  @Test
  void itsReplicasAreRebuiltOnAnotherNode() throws IOException {
    MemoryCluster cluster = withATrialsFolderOnB(List.of("a", "b", "c", "d"));

    cluster.run(660_000);

    var health = (AdminReply.Health) cluster.admin("a", new AdminRequest.ReadStatus());
    assertThat(health.underReplicated()).isZero();
    assertThat(cluster.node("b").isReady()).isFalse();
    assertThat(cluster.node("b").stats().replicas()).as("kept as evidence").isPositive();
    assertThat(cluster.used()).isEqualTo(10);
  }

  private static MemoryCluster withATrialsFolderOnB(List<String> names) throws IOException {
    MemoryCluster cluster = MemoryCluster.found(names, 1);
    cluster.run(3_000);
    MemoryCluster trial = cluster.restartBesideATrial();
    trial.charge(100, 110);
    trial.run(3_000);
    cluster.charge(0, 10);
    cluster.run(20_000);
    cluster.kill("b");
    cluster.start("b", trial.kill("b"));
    cluster.run(8_000);
    return cluster;
  }
}
