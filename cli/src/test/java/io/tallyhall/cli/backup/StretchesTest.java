package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class StretchesTest {
  @Test
  void withNoKnownRangeTheKeyspaceIsOneStretch() {
    assertThat(Stretches.inWaves(List.of(), Bounds.ALL)).containsExactly(List.of(Bounds.ALL));
  }

  @Test
  void aHolderComesAfterTheStretchWithItsHome() {
    Position home = new Position(5, 0, 0);
    Position holder = new Position(5, 10, 0);
    Position holderAndLaterHome = new Position(5, 20, 0);
    Position laterHolder = new Position(7, 10, 0);
    Position unrelated = new Position(9, 0, 0);

    assertThat(
            Stretches.inWaves(
                List.of(unrelated, laterHolder, holderAndLaterHome, holder, home), Bounds.ALL))
        .containsExactly(
            List.of(
                between(Position.MIN, home),
                between(home, holder),
                new Bounds(unrelated, Position.MAX)),
            List.of(between(holder, holderAndLaterHome), between(holderAndLaterHome, laterHolder)),
            List.of(between(laterHolder, unrelated)));
  }

  private static Bounds between(Position first, Position next) {
    return new Bounds(first, next.previous());
  }
}
