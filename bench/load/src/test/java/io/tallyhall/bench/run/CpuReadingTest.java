package io.tallyhall.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CpuReadingTest {
  @Test
  void aNodeThatDiedRestartedOrWasSilentIsLacking() {
    var before =
        new CpuReading(
            Map.of("steady", 1.0, "died", 5.0, "restarted", 9.0, "late", 1.0), Set.of("early"));
    var after =
        new CpuReading(
            Map.of("steady", 4.0, "restarted", 2.0, "early", 70.0, "new", 2.0), Set.of("late"));

    CpuReading.Used used = after.since(before);

    assertThat(used.lacking()).containsExactly("died", "early", "late", "restarted");
    assertThat(used.seconds()).containsExactlyInAnyOrder(3.0, 2.0);
  }
}
