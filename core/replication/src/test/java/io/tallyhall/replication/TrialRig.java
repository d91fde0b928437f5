package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A cluster, and the copies of it in which its folders are tried out. */
abstract class TrialRig {
  static final int MANY_STARTS = 34;

  final TestCluster cluster = new TestCluster();
  final TestNode a = cluster.node(1);
  final TestNode b = cluster.node(2);
  final TestNode c = cluster.node(3);
  final TestNode newcomer = cluster.node(4);

  void loseARunThatOnlyTheFirstNodeSaw(
      Predicate<TestCluster.Packet> lostMeanwhile, List<TestNode> restarted) throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> old = b.backUp();
    for (TestNode node : restarted) {
      node.killLeavingItsNote();
      cluster.loses = lostMeanwhile;
      node.start();
      cluster.run(2_000);
      node.host().vouch(RANGE, List.of(c.id));
    }
    decideAndRest(10, 20);
    a.kill();
    putBack(b, old);
    cluster.heal();
    cluster.run(2_000);
    b.host().vouch(RANGE, List.of(a.id));
    decideAndRest(20, 30);
  }

  void assertThatItWaitsForAChoiceBeside(TestNode... rivals) {
    for (int start = 0; start < 2; start++) {
      if (start > 0) {
        b.kill();
        b.start();
      }
      cluster.run(10_000);
      assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
      assertThat(b.view(RANGE).unheard())
          .containsExactlyInAnyOrderElementsOf(Stream.of(rivals).map(one -> one.id).toList());
    }
  }

  void replace(TestNode voter) {
    replace(cluster, voter, newcomer, c);
  }

  static void replace(TestCluster cluster, TestNode voter, TestNode heir, TestNode nextLeader) {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, heir.id));
    cluster.run(2_000);
    heir.host().vouch(RANGE, heir.view(RANGE).unheard());
    cluster.lead(RANGE, host -> host.swap(RANGE, heir.id, voter.id));
    cluster.run(2_000);
    if (cluster.awaitLeader(RANGE) == voter) {
      cluster.lead(RANGE, host -> host.transferLeadership(RANGE, nextLeader.id));
    }
    cluster.lead(RANGE, host -> host.remove(RANGE, voter.id));
  }

  TestCluster runTrialWithout(TestNode absent) throws IOException {
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    trial.run(10_000);
    trial.founders().forEach(TestNode::kill);
    List<TestNode> tried = trial.founders().stream().filter(one -> one.id != absent.id).toList();
    for (TestNode node : tried) {
      putBack(node, cluster.node(node.id).backUp());
    }
    trial.run(2_000);
    tried.forEach(node -> node.host().vouch(RANGE, List.of(absent.id)));
    trial.add(2_000, 2_005);
    trial.run(2_000);
    cluster.run(20_000);
    return trial;
  }

  TestCluster startTrial() throws IOException {
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    trial.run(10_000);
    for (TestNode node : trial.founders()) {
      putBack(node, cluster.node(node.id).backUp());
    }
    return trial;
  }

  void restartAll(long nextKey) {
    cluster.founders().forEach(TestNode::kill);
    cluster.founders().forEach(TestNode::start);
    decideAndRest(nextKey, nextKey + 10);
  }

  void decideAndRest(long first, long end) {
    cluster.run(2_000);
    cluster.add(first, end);
    cluster.run(2_000);
  }

  static void putBack(TestNode node, Map<String, byte[]> files) throws IOException {
    node.kill();
    node.restore(files);
    node.start();
  }
}
