package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.range.leader.LeaderTerm;
import org.junit.jupiter.api.Test;

class EndedTermTest {
  @Test
  void whatItSubmitsLateStaysOutOfTheNextTermsLog() {
    Rig rig = Rig.withLimit(100, 1);
    LeaderTerm ended = requireNonNull(rig.service.termAt(Position.MIN));
    rig.ranges.getFirst().changeLeader(true);
    rig.settle();
    int entries = rig.entriesLogged;

    ended.pipeline().afterLog(() -> {});
    rig.settle();

    assertThat(rig.entriesLogged).isEqualTo(entries);
    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.ALLOWED);
  }
}
