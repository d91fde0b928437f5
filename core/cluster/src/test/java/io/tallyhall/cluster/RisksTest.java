package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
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

  private static AdminReply.Health health(TestCluster cluster) {
    return cluster.admin(
        cluster.node("n1"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }
}
