package io.tallyhall.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void itReachesSplitsAMoveAndEveryCommonAnswer() throws IOException {
    Rehearsal.Outcome outcome = Rehearsal.run(() -> true);
    assertThat(outcome.replies()).hasSize(12).noneMatch(AdminReply.Failed.class::isInstance);
    var slices = (AdminReply.Ranges) outcome.replies().get(5);
    assertThat(slices.ranges())
        .as("the balancer has copied a hot range's slices to the fourth node")
        .flatMap(AdminReply.RangeInfo::replicas)
        .containsAll(RehearsalCluster.NAMES);
    assertThat(outcome.answers())
        .containsKeys(
            Status.ALLOWED,
            Status.DENIED,
            Status.BUSY,
            Status.VOIDED,
            Status.COMMITTED,
            Status.RELEASED,
            Status.EXTENDED,
            Status.EXPIRED,
            Status.GRANTED);
  }

  @Test
  void itEndsWhenItsTimeIsUp() throws IOException {
    assertThat(Rehearsal.run(() -> false).answers()).doesNotContainKey(Status.ALLOWED);
  }
}
