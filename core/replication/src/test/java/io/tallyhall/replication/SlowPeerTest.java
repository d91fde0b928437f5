package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader dies beside a slow voter, which the other then needs. Times are virtual. */
class SlowPeerTest {
  private static final int SEEDS = 6;

  @ParameterizedTest
  @CsvSource({"450, 1, 7000", "1500, 1, 20000", "0, 500, 4000", "0, 1000, 8000", "0, 2000, 15000"})
  void aLeaderIsElectedAndStays(int delayMillis, int runsEveryMillis, int withinMillis) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var cluster = new TestCluster(seed, ReplicationSettings.TINY);
      TestNode slow = cluster.node(3);
      // In every other run only the slow one has the last entry, and so must lead.
      cluster.isolate(cluster.node(seed % 2 == 0 ? 2 : 4));
      cluster.add(0, 1);
      cluster.run(5);
      cluster.heal();
      cluster.node(1).cutPower();
      slow.delayMillis = delayMillis;
      slow.runsEveryMillis = runsEveryMillis;

      assertThat(cluster.await("a leader", () -> cluster.serving(RANGE).isPresent()))
          .as("seed " + seed)
          .isLessThan(withinMillis);
      long term = cluster.awaitLeader(RANGE).view(RANGE).term();
      cluster.run(15_000);
      cluster.add(1, 3);
      assertThat(cluster.awaitLeader(RANGE).view(RANGE).term()).isEqualTo(term);
    }
  }

  @ParameterizedTest
  @CsvSource({"1500, 1", "0, 2000"})
  void aSlowVoterThatTheLeaderNeedsGetsItsSnapshot(int delayMillis, int runsEveryMillis) {
    var cluster = new TestCluster();
    TestNode slow = cluster.node(3);
    cluster.isolate(slow);
    cluster.add(0, 300);
    cluster.run(1_500);
    cluster.node(2).cutPower();
    slow.delayMillis = delayMillis;
    slow.runsEveryMillis = runsEveryMillis;
    cluster.heal();

    cluster.assertComplete(slow);
    cluster.add(300, 301);
  }
}
