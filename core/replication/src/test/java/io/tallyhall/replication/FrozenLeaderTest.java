package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrozenLeaderTest {
  private static final int ADDED = 150;

  @Test
  void aBusyLeaderThatFallsSilentIsReplacedWithinAQuarterOfASecond() {
    busyClusters()
        .forEach(
            cluster -> {
              cluster.isolate(cluster.node(1));

              assertThat(
                      cluster.await(
                          "a successor",
                          () ->
                              cluster.node(2).view(RANGE).serving()
                                  || cluster.node(3).view(RANGE).serving()))
                  .isBetween(130, 250);
            });
  }

  @Test
  void aLeaderWhoseLoadEndsStaysThoughItsHeartbeatsAreLate() {
    busyClusters()
        .forEach(
            cluster -> {
              cluster.run(5);
              cluster.node(1).delayMillis = 40;
              assertLeaderStays(cluster);
            });
  }

  @Test
  void aBusyLeaderOutlastsAGapOfATenthOfASecond() {
    busyClusters()
        .forEach(
            cluster -> {
              cluster.isolate(cluster.node(1));
              cluster.run(100);
              cluster.heal();
              cluster.add(ADDED, ADDED + 1);

              assertLeaderStays(cluster);
            });
  }

  @Test
  void nodesThatStallTogetherKeepTheirLeader() {
    busyClusters()
        .forEach(
            cluster -> {
              IntStream.rangeClosed(1, 3)
                  .forEach(id -> cluster.node(id).runsEveryMillis = id == 1 ? 280 : 250);
              cluster.run(600);
              IntStream.rangeClosed(1, 3).forEach(id -> cluster.node(id).runsEveryMillis = 1);

              assertLeaderStays(cluster);
            });
  }

  private static void assertLeaderStays(TestCluster cluster) {
    cluster.run(2_000);
    assertThat(cluster.awaitLeader(RANGE).view(RANGE).term()).isEqualTo(1);
  }

  private static Stream<TestCluster> busyClusters() {
    return IntStream.rangeClosed(1, 15)
        .mapToObj(
            seed -> {
              var cluster = new TestCluster(seed, ReplicationSettings.TINY);
              for (int key = 0; key < ADDED; key++) {
                cluster.run(8 + seed);
                cluster.add(key, key + 1);
              }
              return cluster;
            });
  }
}
