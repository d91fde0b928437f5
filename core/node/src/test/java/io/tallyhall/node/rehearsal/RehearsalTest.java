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
    assertThat(outcome.replies()).hasSize(20).noneMatch(AdminReply.Failed.class::isInstance);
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
