package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every replica runs and is up to date, and yet some node or zone may not go. */
class RisksTest {
  @ParameterizedTest
  @CsvSource({"aaa, 1", "aab, 1", "aabb, 2", "aabc, 0"})
  void aNamedZoneThatHasMostOfARangeIsARisk(String zones, int risks) {
    TestCluster cluster = new TestCluster().plan(zones.length());
    for (int i = 0; i < zones.length(); i++) {
      cluster.nodes.get(i).zone = zones.substring(i, i + 1);
    }
    cluster.startAll().run(60_000);

    assertThat(health(cluster).risks()).hasSize(risks).allMatch(risk -> risk.startsWith("zone "));
    assertThat(health(cluster).state()).isEqualTo(risks == 0 ? "healthy" : "degraded");
    assertThat(health(cluster).underReplicated()).isZero();
  }

  @Test
  void soIsANodeThatIsNotReady() {
    TestCluster cluster = new TestCluster().plan(3);
    TestNode apart = cluster.node("n3");
    apart.machine = "other";
    cluster.startAll().run(10_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 2).forEach(TestNode::start);
    cluster.run(20_000);
    apart.skewMillis = 60_000;
    apart.start();
    cluster.run(20_000);

    assertThat(apart.isReady()).isFalse();
    assertThat(health(cluster).underReplicated()).isZero();
    assertThat(health(cluster).state()).isEqualTo("degraded");
    assertThat(health(cluster).risks()).singleElement().asString().startsWith("n3 is not ready");

    apart.skewMillis = 0;
    cluster.run(5_000);
    assertThat(health(cluster).state()).isEqualTo("healthy");
  }

  @Test
  void aNodeWhosePeersAreDeadBlamesNoClock() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.nodes.subList(1, 3).forEach(TestNode::kill);
    cluster.run(8_000);

    assertThat(health(cluster).risks())
        .containsExactly(
            "n1 is not ready, since it hears too few of its peers; start them, or check the network");
    assertThat(health(cluster).toString()).doesNotContain("clock");
  }

  @Test
  void oneThatTiesWithAWrongClockBesideADeadPeerDoes() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n2").skewMillis = 60_000;
    cluster.nodes.subList(0, 2).forEach(TestNode::start);
    cluster.run(8_000);

    assertThat(health(cluster).risks()).hasSize(2).allMatch(it -> it.endsWith("check the clocks"));
  }

  @Test
  void refusedSignUpsAreARiskForAMinute() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n2").host.memory().noteRefusedWorkspace();
    cluster.run(55_000);
    assertThat(health(cluster).state()).isEqualTo("degraded");
    assertThat(health(cluster).risks())
        .singleElement()
        .asString()
        .startsWith("n2 has refused new workspaces");

    cluster.run(10_000);
    assertThat(health(cluster).state()).isEqualTo("healthy");
  }

  /** The real node is no member of the trial's ranges, so none of their replicas waits for it. */
  @ParameterizedTest
  @CsvSource({"n1, n2", "n2, n2 n3"})
  void besideATrialThatReplacedDisksBothFoldersAreNamed(String asked, String replaced) {
    TestCluster cluster = TestCluster.ready(3);
    cluster.run(3_000);
    TestCluster trial = new TestCluster(2).plan(3);
    trial.nodes.forEach(node -> node.disk = cluster.node(node.name).disk.copy());
    trial.startAll().run(5_000);
    for (String name : replaced.split(" ", -1)) {
      trial.node(name).kill();
      trial.node(name).disk = new MemoryDisk(new SplittableRandom(3));
      trial.startAll().run(30_000);
    }
    trial.nodes.forEach(TestNode::kill);
    cluster.run(70_000);
    var split = new AdminRequest.Split("wide", 2, true, 0);
    cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class);
    cluster.run(8_000);

    cluster.node("n3").kill();
    cluster.node("n1").kill();
    cluster.node("n1").disk = trial.node("n1").disk;
    cluster.node("n1").start();
    cluster.run(60_000);

    var health =
        cluster.admin(cluster.node(asked), new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.risks().getFirst()).startsWith("the folders of n1 and n2 have different");
    assertThat(health.unavailable())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().startsWith("a choice between the folders"))
        .allMatch(wait -> wait.nodes().equals(List.of("n1", "n2")) && wait.vouch() == null);
  }

  private static AdminReply.Health health(TestCluster cluster) {
    return cluster.admin(
        cluster.node("n1"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }
}
