package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturningZoneTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void afterAZoneReturnsItIsHealthyOnlyOnceAnyZoneMayGo(int seed) {
    TestCluster cluster = new TestCluster(seed).plan(6);
    for (int i = 0; i < 6; i++) {
      cluster.nodes.get(i).zone = "zone" + i % 3;
    }
    cluster.startAll().run(20_000);
    List<TestNode> zone = cluster.nodes.stream().filter(n -> n.zone.equals("zone0")).toList();
    zone.forEach(TestNode::kill);
    cluster.await("the repair", 700_000, () -> cluster.isWhole(3));
    zone.forEach(TestNode::start);

    for (int look = 0; !health(cluster).state().equals("healthy"); look++) {
      assertThat(look).isLessThan(600);
      cluster.run(100);
    }

    assertThat(cluster.groups())
        .allMatch(
            group ->
                cluster.nodes.stream()
                        .filter(node -> group.voters().contains(node.id()))
                        .map(node -> node.zone)
                        .distinct()
                        .count()
                    == 3);
  }

  private static AdminReply.Health health(TestCluster cluster) {
    return cluster.admin(
        cluster.node("n2"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }
}
