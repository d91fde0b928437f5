package io.tallyhall.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedDemandTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aWorkspaceThatIsOnlyEverRefusedIsSplitAndSpread(long seed) throws IOException {
    assertThat(leadersOfARefusedWorkspace(seed)).hasSizeGreaterThan(2);
  }

  private static List<String> leadersOfARefusedWorkspace(long seed) throws IOException {
    try (RehearsalCluster cluster = new RehearsalCluster(new SplittableRandom(seed))) {
      for (int steps = 0; !cluster.isReady(); steps++) {
        assertThat(steps).isLessThan(10_000);
        cluster.step(2);
      }
      for (int steps = 0; steps < 1_500; steps++) {
        RehearsalCluster.NAMES.forEach(name -> cluster.node(name).noteRefusals("hot", 127));
        cluster.step(2);
      }

      List<AdminReply> replies = new ArrayList<>();
      cluster.node("a").admin(new AdminRequest.ListRanges("hot"), replies::add);
      for (int steps = 0; steps < 100; steps++) {
        cluster.step(2);
      }
      return ((AdminReply.Ranges) replies.getFirst())
          .ranges().stream()
              .map(AdminReply.RangeInfo::leader)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
    }
  }
}
