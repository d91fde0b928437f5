package io.tallyhall.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RefusedDemandTest {
  @Test
  void aWorkspaceThatIsOnlyEverRefusedIsSplitAndShared() throws IOException {
    assertThat(leadersOfARefusedWorkspace()).hasSizeGreaterThan(1);
  }

  /** A known issue: every node should lead a part. */
  @Test
  void expectedToFailItIsSpreadOverAllThreeNodes() throws IOException {
    List<String> leaders = leadersOfARefusedWorkspace();
    assertThatThrownBy(() -> assertThat(leaders).hasSizeGreaterThan(2))
        .isInstanceOf(AssertionError.class);
  }

  private static List<String> leadersOfARefusedWorkspace() throws IOException {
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
      return ((AdminReply.Ranges) replies.getFirst())
          .ranges().stream()
              .map(AdminReply.RangeInfo::leader)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
    }
  }
}
