package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open links outlast a certificate, so such a node could go on leading where no caller reaches. */
class ExpiredCertificateTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "7, 1"})
  void itsNodeIsNamedAndLeadsNothingUntilItHolds(int nodes, int expiring) {
    TestCluster cluster = TestCluster.ready(nodes);
    cluster.run(10_000);
    List<TestNode> expired = cluster.nodes.subList(0, expiring);
    expired.forEach(node -> node.ranges.expired = true);

    cluster.run(3_000);
    for (int tenth = 0; tenth < 300; tenth++) {
      cluster.run(100);
      assertThat(expired).allMatch(node -> node.cluster.replicas().led().isEmpty());
    }
    assertThat(status(cluster).state()).isEqualTo("degraded");
    assertThat(status(cluster).expired())
        .isEqualTo(expired.stream().map(node -> node.name).toList());

    expired.forEach(node -> node.ranges.expired = false);
    cluster.run(30_000);
    assertThat(expired).noneMatch(node -> node.cluster.replicas().led().isEmpty());
    assertThat(status(cluster).state()).isEqualTo("healthy");
  }

  @Test
  void nothingMovesWhenEveryCertificateExpires() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.run(10_000);
    List<RangeDescriptor> before = cluster.groups();

    cluster.nodes.forEach(node -> node.ranges.expired = true);
    cluster.run(60_000);

    assertThat(cluster.groups()).hasSize(13).isEqualTo(before);
  }

  @Test
  void aRangeWithNoOtherReplicaWaitsForTheRenewal() {
    TestCluster cluster = TestCluster.ready(2);
    cluster.node("n1").ranges.expired = true;
    cluster.run(5_000);

    assertThat(status(cluster).state()).isEqualTo("partly_unavailable");
    assertThat(status(cluster).unavailable())
        .hasSize(4)
        .allMatch(wait -> wait.waitsFor().endsWith("renew the certificate of n1"));
  }

  @Test
  void renewedNodesAdviseOnlyTheRenewalOfTheRest() {
    TestCluster cluster = allExpired();

    renew(cluster, "n3");
    assertAdvisesRenewing(status(cluster), "n1", "n2");
    renew(cluster, "n2");
    assertAdvisesRenewing(status(cluster), "n1");
    renew(cluster, "n1");

    assertThat(status(cluster).state()).isEqualTo("healthy");
  }

  @Test
  void aVouchIsAdvisedOnceTheExpiredNodeIsGone() {
    TestCluster cluster = allExpired();
    renew(cluster, "n3");
    renew(cluster, "n2");

    cluster.silent.add(cluster.node("n1").address);
    cluster.run(5_000);

    assertThat(status(cluster).expired()).isEmpty();
    assertThat(status(cluster).unavailable()).isNotEmpty().allMatch(wait -> wait.vouch() != null);
  }

  @Test
  void aRestartedReplicaThatWaitsForAnExpiredNodeIsListed() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n1").ranges.expired = true;
    cluster.run(10_000);

    renew(cluster, "n2");

    assertThat(status(cluster).unavailable()).isEmpty();
    assertThat(status(cluster).recovering())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().endsWith("restart n1 with a renewed one"));
  }

  @Test
  void noRenewalIsAdvisedInPlaceOfAMajority() {
    TestCluster cluster = allExpired();
    cluster.node("n1").kill();
    cluster.node("n2").kill();
    cluster.run(10_000);

    assertThat(status(cluster).unavailable())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().startsWith("a majority of its replicas"));
  }

  private static TestCluster allExpired() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.run(10_000);
    cluster.nodes.forEach(node -> node.ranges.expired = true);
    return cluster;
  }

  private static void renew(TestCluster cluster, String name) {
    TestNode node = cluster.node(name);
    node.kill();
    cluster.mustDial.add(node);
    node.start();
    node.ranges.expired = false;
    cluster.run(10_000);
  }

  private static void assertAdvisesRenewing(AdminReply.Health health, String... names) {
    assertThat(health.expired()).containsExactly(names);
    assertThat(health.unavailable()).hasSize(13);
    for (AdminReply.Wait wait : health.unavailable()) {
      assertThat(wait.nodes()).containsExactlyInAnyOrder(names);
      assertThat(wait.waitsFor()).contains("certificate").doesNotContain("salvage", "vouch");
      assertThat(wait.vouch()).isNull();
    }
  }

  private static AdminReply.Health status(TestCluster cluster) {
    return cluster.admin(
        cluster.nodes.getLast(), new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }
}
