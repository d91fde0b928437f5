package io.tallyhall.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.earlier.Version1;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LossMarkTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  private final Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});

  @Test
  void anImageOfFormat6KeepsAMarkWithoutAnItemThatItsReleaseWouldRefuse() {
    ledger.state().lossMark().note(OptionalLong.of(0));
    ledger.beginEntry(6, NOW_MS);
    List<byte[]> pieces = new ArrayList<>();
    ledger.freeze().encode(pieces::add);

    Ledger restored =
        LedgerImage.restore(
            Bounds.ALL,
            (_, _, _, _) -> {},
            new Version1((_, _, _) -> null, () -> {}),
            pieces.iterator());

    assertThat(pieces).as("the head alone").hasSize(1);
    assertThat(restored.state().lossMark().covers(NOW_MS - 1)).isTrue();
    assertThat(restored.state().lossMark().covers(NOW_MS)).isFalse();
    assertThat(restored.state().restoreState()).isEqualTo(RestoreState.NONE);
  }

  @Test
  void aReplicaThatMissedTheNewsMakesOneMarkAtItsNextEntry() {
    for (long stampMs : List.of(NOW_MS, NOW_MS + 1_000)) {
      ledger.state().lossMark().note(OptionalLong.empty());
      ledger.beginEntry(7, stampMs);
    }

    assertThat(ledger.state().lossMark().covers(NOW_MS - 1)).isTrue();
    assertThat(ledger.state().lossMark().covers(NOW_MS)).isFalse();
  }
}
