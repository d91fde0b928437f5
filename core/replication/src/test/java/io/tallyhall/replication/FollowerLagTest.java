package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower whose own callers wait for its thread. */
class FollowerLagTest {
  private final TestCluster cluster = new TestCluster();
  private final TestNode full = cluster.node(2);

  @BeforeEach
  void lag() {
    cluster.add(0, 10);
    cluster.run(200);
    full.callsWait = true;
    cluster.add(10, 70);
  }

  @Test
  void itAcknowledgesAtOnceAndAppliesABoundedNumberOfEntriesLater() {
    cluster.isolate(cluster.node(3));
    cluster.add(70, 400);

    assertThat(unappliedOf(400)).isBetween(128L, 130L);
  }

  @Test
  void itCatchesUpGraduallyOnceNoCallsWait() {
    cluster.add(70, 200);
    full.callsWait = false;

    cluster.add(200, 203);
    assertThat(unappliedOf(203)).isBetween(64L, 127L);
    cluster.add(203, 400);
    assertThat(unappliedOf(400)).isLessThan(3);
  }

  @Test
  void aQuietRangeIsNotLeftBehind() {
    cluster.run(300);

    assertThat(unappliedOf(70)).isZero();
  }

  @Test
  void aSplitIsAppliedAtOnce() {
    long child = cluster.split(RANGE, 1_000);
    cluster.add(70, 75);

    assertThat(full.host().view(child)).isNotNull();
  }

  private long unappliedOf(int keys) {
    return LongStream.range(0, keys).filter(key -> !full.hasRecord(key)).count();
  }
}
