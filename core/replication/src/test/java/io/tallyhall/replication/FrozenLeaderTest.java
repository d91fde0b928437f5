package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrozenLeaderTest {
  private static final int ADDED = 150;

  @Test
  void aLeaderThatHasJustBecomeBusyIsReplacedWithinAQuarterOfASecond() {
    busyClusters().forEach(cluster -> assertThat(millisToReplace(cluster)).isBetween(130, 250));
  }

  @ParameterizedTest
  @CsvSource({"0, 30, 55", "24, 65, 95", "60, 135, 170"})
  void oneThatHasLongBeenBusyIsReplacedAsSoonAsItsUsualGapsAllow(int gap, int least, int most) {
    for (int seed = 1; seed <= 4; seed++) {
      assertThat(millisToReplace(longBusy(seed, gap))).isBetween(least, most);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24, 60})
  void itStaysWhenItsLoadEnds(int gap) {
    assertLeaderStays(longBusy(gap, gap));
  }

  @Test
  void itOutlastsAGapThatIsLittleLongerThanUsual() {
    TestCluster cluster = longBusy(1, 24);
    cluster.node(1).suspended = true;
    cluster.run(45);
    cluster.node(1).suspended = false;
    cluster.add(5_000, 5_001);
    assertLeaderStays(cluster);
  }

  @Test
  void itStaysWhenAllStallTogether() {
    TestCluster cluster = longBusy(1, 0);
    cluster.founders().forEach(node -> node.runsEveryMillis = node.id == 1 ? 110 : 100);
    cluster.run(110);
    cluster.founders().forEach(node -> node.runsEveryMillis = 1);
    assertLeaderStays(cluster);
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

  private static int millisToReplace(TestCluster cluster) {
    cluster.isolate(cluster.node(1));
    return cluster.await(
        "a successor",
        () -> cluster.node(2).view(RANGE).serving() || cluster.node(3).view(RANGE).serving());
  }

  private static TestCluster longBusy(int seed, int longestGapMillis) {
    var cluster = new TestCluster(seed, ReplicationSettings.TINY);
    for (int key = 0; key < 1_000; key++) {
      cluster.run(key % 100 == 50 ? longestGapMillis + 2 : 2);
      cluster.add(key, key + 1);
    }
    return cluster;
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
