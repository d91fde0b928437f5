package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstEntryTest {
  @Test
  void clocksAYearAheadAreNeverBelievedThoughTheOnlyEntryIsNotKnownToBeCommitted()
      throws IOException {
    List<String> names = List.of("a", "b", "c");
    MemoryCluster before = MemoryCluster.found(names, 1);
    MemoryCluster after = new MemoryCluster(names, 2, Duration.ofDays(365).toMillis());
    for (String name : names) {
      after.start(name, before.kill(name));
    }

    assertNobodyLearnsTheTime(after);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void followersRefuseAJumpThoughOnlyTheLostLeaderAppliedTheOnlyEntry(String lost)
      throws IOException {
    MemoryCluster cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);
    cluster.kill(lost);
    cluster.jumpEveryClock(Duration.ofDays(365).toMillis());

    assertNobodyLearnsTheTime(cluster);
  }

  private static void assertNobodyLearnsTheTime(MemoryCluster cluster) {
    for (int step = 0; step < 500; step++) {
      cluster.run(10);
      assertThat(cluster.anyKnowsTheTime()).isFalse();
    }
  }
}
