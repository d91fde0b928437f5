package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    for (int step = 0; step < 500; step++) {
      after.run(10);
      assertThat(after.anyKnowsTheTime()).isFalse();
    }
  }
}
