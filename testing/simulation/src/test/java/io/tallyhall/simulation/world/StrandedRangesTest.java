package io.tallyhall.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.replication.ReplicaProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrandedRangesTest {
  private static final ReplicaProgress ROTTEN =
      new ReplicaProgress(38, true, 50, 1, 50, List.of(), List.of());

  @Test
  void aRangeWaitsIfItsOtherRunningVoterNeedsASnapshot() {
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN, soundAt(37)), 2, 3)).isTrue();
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN), 2, 3)).isTrue();
  }

  @Test
  void notIfThatVoterCanCatchUpFromTheLog() {
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN, soundAt(38)), 2, 3)).isFalse();
  }

  @Test
  void notIfASoundVoterCanSendTheSnapshot() {
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN, soundAt(50), soundAt(9)), 3, 5))
        .isFalse();
  }

  @Test
  void notIfNoRecordsAreLost() {
    ReplicaProgress whole = new ReplicaProgress(38, false, 50, 1, 50, List.of(), List.of());

    assertThat(StrandedRanges.mustWait(whole, List.of(whole), 1, 3)).isFalse();
  }

  @Test
  void notIfOnlyAMinorityIsRottenOrDeadHoweverFarBehindTheRestAre() {
    ReplicaProgress behind = soundAt(9);

    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN, behind, behind), 3, 3)).isFalse();
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN), 3, 3)).isFalse();
    assertThat(StrandedRanges.mustWait(ROTTEN, List.of(ROTTEN, behind, behind, behind), 4, 5))
        .isFalse();
  }

  private static ReplicaProgress soundAt(long index) {
    return new ReplicaProgress(0, false, index, 1, index, List.of(), List.of());
  }
}
