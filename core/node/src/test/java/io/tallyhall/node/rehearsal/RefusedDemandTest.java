package io.tallyhall.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RefusedDemandTest {
  @Test
  void aWorkspaceThatIsOnlyEverRefusedIsSplitAndSpread() throws IOException {
    try (RehearsalCluster cluster = new RehearsalCluster(new SplittableRandom(1))) {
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
      assertThat(((AdminReply.Ranges) replies.getFirst()).ranges())
          .extracting(AdminReply.RangeInfo::leader)
          .satisfies(leaders -> assertThat(leaders.stream().distinct()).hasSizeGreaterThan(2));
    }
  }
}
