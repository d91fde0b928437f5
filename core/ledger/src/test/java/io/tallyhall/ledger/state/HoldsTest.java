package io.tallyhall.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private static final Position KEY = new Position(1, 5, 5);
  private static final Position NEIGHBOUR = new Position(1 + 64, 5, 5);
  private static final long EXPIRY_MS = 5_000;
  private static final long OVERDUE_MS = EXPIRY_MS + Holds.GRACE_MS;

  private final Holds holds = new Holds();

  @Test
  void whetherAHoldIsOverdueFollowsTheWorkspaceTheTimeAndEachChange() {
    holds.put(holdAt(new Position(3, 0, 0), 100));
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isFalse();
    holds.put(holdAt(KEY, EXPIRY_MS));
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isTrue();
    assertThat(holds.hasOverdue(NEIGHBOUR, OVERDUE_MS)).isFalse();
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS - 1)).isFalse();
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isTrue();
    holds.remove(KEY);
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isFalse();

    holds.put(holdAt(KEY, EXPIRY_MS));
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isTrue();
    assertThat(holds.cutAt(KEY).hasOverdue(KEY, OVERDUE_MS)).isTrue();
    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isFalse();
  }

  @Test
  void aReplicaThatNeverSweepsForgetsTheExpiryOfAHoldThatHasEnded() {
    holds.put(holdAt(KEY, EXPIRY_MS));
    holds.put(holdAt(NEIGHBOUR, 2 * EXPIRY_MS));
    holds.remove(KEY);

    assertThat(holds.hasOverdue(KEY, OVERDUE_MS)).isFalse();
    assertThat(holds.soonestExpiryMs()).isEqualTo(2 * EXPIRY_MS);
  }

  @Test
  void aHoldsTermsAreThoseOfTheWholeHold() {
    Hold hold = holdAt(KEY, EXPIRY_MS);
    holds.put(hold);

    assertThat(holds.terms(KEY))
        .usingRecursiveComparison()
        .isEqualTo(
            new HoldTerms(KEY, 1, hold.cost(), hold.limits(), 50, EXPIRY_MS, null, null, null));
    assertThat(holds.get(KEY)).usingRecursiveComparison().isEqualTo(hold);
    assertThat(holds.terms(NEIGHBOUR)).isNull();
  }

  private static Hold holdAt(Position position, long expiresAtMs) {
    Cost twoMeters = Cost.read(new ByteReader(new byte[] {1, 60, 2, 70}));
    List<Period> periods = List.of(new Period(0, 60_000), new Period(10, 86_400_000));
    return new Hold(
        position,
        1,
        new byte[200],
        "owner",
        twoMeters,
        new int[] {0, 3},
        periods,
        50,
        expiresAtMs,
        null,
        null);
  }
}
