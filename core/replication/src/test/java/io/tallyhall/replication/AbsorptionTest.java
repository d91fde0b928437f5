package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica has every key after a merge, however much of the merge it missed. */
class AbsorptionTest {
  private static final long FIRST_RIGHT_KEY = 10_000;

  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode c = cluster.node(3);
  private final long right = cluster.split(RANGE, FIRST_RIGHT_KEY);

  @Test
  void keysOutlastAPowerCutEverywhereJustAfterTheMerge() {
    addToTheRight();
    seal();
    absorb();

    cluster.founders().forEach(TestNode::cutPower);
    cluster.founders().forEach(TestNode::start);

    assertMergedEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_500})
  void aVoterThatMissedTheMergeCatchesUp(int laterKeys) {
    addToTheRight();
    cluster.add(0, 1_500);
    seal();
    cluster.run(100);
    cluster.isolate(c);
    absorb();
    cluster.add(2_000, 2_000 + laterKeys);

    cluster.heal();

    assertMergedEverywhere();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_500})
  void aDiskFromWhenTheAbsorbedRangeLaggedGetsItsKeys(int laterKeys) throws IOException {
    cluster.run(2_000);
    keepTheRightFrom(c);
    addToTheRight();
    cluster.add(0, 1_500);
    cluster.run(2_000);
    Map<String, byte[]> lagging = c.backUp();
    cluster.heal();
    seal();
    absorb();
    cluster.add(2_000, 2_000 + laterKeys);

    c.kill();
    c.restore(lagging);
    c.start();

    assertMergedEverywhere();
  }

  /** A snapshot usually leaves out the files from before its receiver's last entry. */
  @Test
  void aVoterBehindTheMergeIsSentTheAbsorbedRangesOlderFilesToo() throws IOException {
    cluster.run(2_000);
    keepTheRightFrom(c);
    cluster.add(FIRST_RIGHT_KEY, FIRST_RIGHT_KEY + 5_000);
    cluster.founders().forEach(node -> node.records().flush(() -> {}));
    cluster.run(2_000);
    cluster.add(0, 1);
    cluster.run(2_000);
    Map<String, byte[]> lagging = c.backUp();
    cluster.heal();
    seal();
    absorb();
    cluster.add(2_000, 3_500);
    c.kill();
    c.restore(lagging);
    c.start();
    assertMergedEverywhere();
  }

  @Test
  void aVoterThatMissedTheMergeAndASplitStandsInForOneThatDies() {
    addToTheRight();
    cluster.add(0, 1_500);
    seal();
    cluster.run(100);
    cluster.isolate(c);
    absorb();
    c.killLeavingItsNote();
    cluster.split(RANGE, FIRST_RIGHT_KEY);
    cluster.add(2_000, 3_500);
    cluster.node(2).cutPower();
    cluster.heal();
    c.start();
    cluster.run(10_000);

    cluster.add(FIRST_RIGHT_KEY + 20, FIRST_RIGHT_KEY + 30);
    cluster.assertComplete(c);
  }

  private void addToTheRight() {
    cluster.add(FIRST_RIGHT_KEY, FIRST_RIGHT_KEY + 20);
  }

  private void keepTheRightFrom(TestNode node) {
    cluster.loses =
        packet ->
            packet.touches(node)
                && (packet.isRaftOf(right) || packet.topic() == Peers.Topic.SNAPSHOT);
  }

  private void seal() {
    cluster.lead(RANGE, host -> host.merges().seal(RANGE, right));
  }

  private void absorb() {
    cluster.lead(RANGE, host -> host.merges().absorb(RANGE, right));
    cluster.await("the merge", () -> a.host().view(right) == null);
  }

  private void assertMergedEverywhere() {
    cluster.run(40_000);
    cluster.assertFoundersComplete();
    assertThat(cluster.founders()).allMatch(node -> node.host().view(right) == null);
  }
}
