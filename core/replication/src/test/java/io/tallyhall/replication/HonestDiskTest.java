package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.VouchOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Old and damaged disks amid quick restarts, which must never be taken for folders from a trial.
 * Each case follows a simulation seed; see journal/histories.md.
 */
class HonestDiskTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);
  private long nextKey;

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 400})
  void oldDisksInTurnAfterRotWhileAllRestart(int gapMillis) throws IOException {
    decide();
    Map<String, byte[]> earlier = b.backUp();
    restart(b, gapMillis);
    decide();
    Map<String, byte[]> later = b.backUp();
    putBack(b, without(later, "log"), gapMillis);
    putBack(b, earlier, gapMillis);
    decide();
    cluster.founders().forEach(node -> restart(node, gapMillis));
    putBack(b, later, gapMillis);

    assertThatAllGoOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 400})
  void aReplacedNodeRejoinsOnOneOldDiskAndGetsAnotherInAPowerCut(int gapMillis) throws IOException {
    decide();
    Map<String, byte[]> earlier = b.backUp();
    restart(b, gapMillis);
    decide();
    Map<String, byte[]> later = b.backUp();
    b.kill();
    cluster.lead(RANGE, host -> host.remove(RANGE, b.id));
    decide();
    putBack(b, earlier, 2_000);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, b.id));
    cluster.run(2_000);
    cluster.lead(RANGE, host -> host.promote(RANGE, b.id));
    decide();
    List.of(a, c).forEach(node -> restart(node, 0));
    putBack(b, later, gapMillis);

    assertThatAllGoOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 400})
  void aNodeLosesItsLogInAPowerCutAndAllKeepRestarting(int gapMillis) throws IOException {
    decide();
    restart(b, gapMillis);
    decide();
    cluster.founders().forEach(TestNode::cutPower);
    putBack(b, without(b.backUp(), "log"), 0);
    c.start();
    for (int start = 0; start < 3; start++) {
      restart(a, gapMillis);
      restart(b, gapMillis);
    }

    assertThatAllGoOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 400})
  void aNodeThatWasRebuiltIsLostJustAfterAPeerRestarts(int gapMillis) throws IOException {
    decide();
    restart(b, gapMillis);
    decide();
    putBack(b, without(without(b.backUp(), "checkpoint"), "log"), gapMillis);
    decide();
    restart(c, gapMillis);
    b.kill();
    restart(a, 2_000);

    assertThat(a.host().vouch(RANGE, List.of(b.id))).isEqualTo(VouchOutcome.ACCEPTED);
    c.host().vouch(RANGE, List.of(b.id));
    decide();
    List.of(a, c).forEach(cluster::assertComplete);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 400})
  void oneNodeGoesThroughItsOldDisksInAnyOrder(int gapMillis) throws IOException {
    List<Map<String, byte[]>> copies = new ArrayList<>();
    for (int copy = 0; copy < 3; copy++) {
      decide();
      copies.add(b.backUp());
      restart(b, gapMillis);
    }
    for (int copy : List.of(0, 2, 1, 0, 2)) {
      putBack(b, copies.get(copy), gapMillis);
      restart(c, gapMillis);
      copies.set(copy, b.backUp());
      decide();
    }

    assertThatAllGoOn();
  }

  private void assertThatAllGoOn() {
    decide();
    cluster.assertFoundersComplete();
    for (TestNode node : cluster.founders()) {
      cluster.await("recovery", () -> node.view(RANGE).waitsFor() == ReplicaView.Wait.NOTHING);
      assertThat(node.host().peersOfAnotherHistory()).isEmpty();
    }
  }

  private void decide() {
    cluster.run(1_000);
    cluster.add(nextKey, nextKey + 10);
    nextKey += 10;
    cluster.run(1_500);
  }

  private void restart(TestNode node, int thenMillis) {
    node.cutPower();
    node.start();
    cluster.run(thenMillis);
  }

  private void putBack(TestNode node, Map<String, byte[]> files, int thenMillis)
      throws IOException {
    node.kill();
    node.restore(files);
    node.start();
    cluster.run(thenMillis);
  }

  private static Map<String, byte[]> without(Map<String, byte[]> files, String prefix) {
    var rest = new TreeMap<>(files);
    rest.keySet().removeIf(name -> name.startsWith(prefix));
    return rest;
  }
}
