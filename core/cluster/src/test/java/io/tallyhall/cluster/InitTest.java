package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.routes.ClusterKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an operator's order founds a cluster. */
class InitTest {
  private static final AdminRequest REPLICATED =
      new AdminRequest.Init(ClusterKind.REPLICATED, false, false);
  private static final AdminRequest SINGLE =
      new AdminRequest.Init(ClusterKind.SINGLE, false, false);
  private static final String[] SEEDS = {"n1:1", "n2:1", "n3:1"};

  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"3,0,n1", "3,3,n3", "7,7,n6", "7,0,n2"})
  void emptyNodesWaitForAnOrderToAnyOfThem(int nodes, int founders, String asked) {
    start(nodes, founders, SEEDS);
    cluster.run(60_000);
    assertNoCluster();
    assertThat(
            cluster
                .admin(cluster.node(asked), new AdminRequest.ReadStatus(), Failed.class)
                .message())
        .contains("tallyhall init");

    initUntilDone(cluster.node(asked), REPLICATED);

    assertThat(cluster.startAll().listedNodes()).hasSize(nodes);
    assertThat(cluster.isWhole(3)).isTrue();
  }

  @Test
  void ordersToEveryNodeAtOnceFoundOneCluster() {
    start(6, 0, SEEDS);
    cluster.run(1_000);
    cluster.nodes.forEach(node -> cluster.ask(node, REPLICATED));

    assertThat(cluster.startAll().listedNodes()).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void wipedDisksFoundNothing(int nodes) {
    start(nodes, nodes, nodes == 1 ? new String[0] : SEEDS);
    initUntilDone(cluster.node("n1"), nodes == 1 ? SINGLE : REPLICATED);
    cluster.startAll().nodes.forEach(TestNode::wipe);

    cluster.nodes.forEach(TestNode::start);
    cluster.run(120_000);

    assertNoCluster();
  }

  @Test
  void anOrderThatCannotBeMetSaysWhyAndEndsWithItsCall() {
    start(2, 0, "n1:1");
    cluster.run(3_000);
    Failed failed = cluster.admin(cluster.node("n2"), REPLICATED, Failed.class);
    assertThat(failed.message()).contains("3 founders, of which 2 have applied");

    start(1, 0, "n1:1");
    cluster.run(30_000);
    assertNoCluster();
  }

  @Test
  void anOrdersObstacleIsNotHiddenByTheAnswerToARoutineApplication() {
    start(2, 0, SEEDS);
    for (int repeat = 0; repeat < 60; repeat++) {
      Failed failed = cluster.admin(cluster.node("n2"), REPLICATED, Failed.class);
      assertThat(failed.message()).contains("n3:1", "silent");
    }
  }

  @Test
  void anOrderToAWipedNodeOnlyBringsItBackToItsCluster() {
    start(3, 0, SEEDS);
    TestNode first = cluster.node("n1");
    initUntilDone(first, REPLICATED);
    long id = cluster.startAll().node("n2").cluster.id();
    first.wipe();
    first.start();

    initUntilDone(first, REPLICATED);

    assertThat(first.cluster.id()).isEqualTo(id);
  }

  @Test
  void aNodeWhoseSeedsNameOthersFoundsNoSingleCluster() {
    start(1, 1, SEEDS);

    assertThat(cluster.admin(cluster.node("n1"), SINGLE, Failed.class).status())
        .isEqualTo(Status.CONFLICT);
    assertNoCluster();
  }

  @Test
  void aSingleClusterLeavesOutOtherApplicants() {
    start(3, 0, "n1:1");
    cluster.run(3_000);

    initUntilDone(cluster.node("n1"), SINGLE);
    cluster.run(20_000);

    assertThat(cluster.nodes).map(TestNode::isReady).containsExactly(true, false, false);
    assertThat(cluster.admin(cluster.node("n1"), REPLICATED, Failed.class).status())
        .isEqualTo(Status.CONFLICT);
  }

  private void start(int count, int founders, String... seeds) {
    for (TestNode node : cluster.plan(count).nodes) {
      if (!node.isUp()) {
        node.bootstrap = new BootstrapSettings(List.of(seeds), founders, false, 3, 4);
        node.start();
      }
    }
  }

  /** As the command does, which repeats the call while it ends unknown. */
  private void initUntilDone(TestNode node, AdminRequest init) {
    for (int calls = 0; !(cluster.admin(node, init, AdminReply.class) instanceof Done); calls++) {
      assertThat(calls).isLessThan(10);
    }
  }

  private void assertNoCluster() {
    assertThat(cluster.nodes).allMatch(node -> node.cluster.id() == 0);
  }
}
