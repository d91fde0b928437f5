package io.tallyhall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerPartsTest {
  private static final Version1 UNUSED = new Version1((_, _, _) -> null, () -> {});
  private static final Position MIDDLE = new Position(Long.MIN_VALUE, 0, 0);

  private final Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});

  @BeforeEach
  void fill() {
    ledger.beginEntry(6, 1_000);
    for (int i = 0; i < 40; i++) {
      String name = "w" + i;
      Position home = Position.home(name);
      var put = new Request.PutLimit(name, "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
      ledger.apply(new Command.Change(home, put, new Period(0, 86_400_000), false));
      Cost cost = ledger.state().accounts().find(home, name).limitSet().costOf(Amounts.of("t", 60));
      Position key = Position.of(name, "k");
      ledger.apply(new Command.Admit(key, 0, cost, 60_000, new byte[] {1}, "", Proof.NONE));
      Cost excess =
          ledger.state().accounts().find(home, name).limitSet().costOf(Amounts.of("t", 200));
      ledger.apply(new Command.Commit(key, excess, true, Proof.WITHHELD));
    }
  }

  @Test
  void whatIsCutAndJoinedAgainIsAsItWas() {
    List<byte[]> before = piecesOf(ledger);
    Ledger upper = ledger.split(List.of(new Bounds(MIDDLE, Position.MAX))).getFirst();
    assertThat(upper.state().holds().waitingCommits().all()).hasSizeBetween(1, 39);

    LedgerImage.join(ledger.state(), upper.state().bounds(), UNUSED, piecesOf(upper).iterator());

    assertThat(ledger.state().bounds()).isEqualTo(Bounds.ALL);
    assertThat(piecesOf(ledger).getLast()).isEqualTo(before.getLast());
    assertThat(ledger.state().accounts().footprint().accounts()).isEqualTo(40);
  }

  @Test
  void aHolderThatIsBornAfterAJoinSucceedsAnyThatTheOtherRangeCouldName() {
    Ledger upper = ledger.split(List.of(new Bounds(MIDDLE, Position.MAX))).getFirst();
    Position cut = new Position(Position.home("w0").workspace(), 5, 0);
    HolderName earlier = HolderName.of(cut, upper.state().generation());
    LedgerImage.join(ledger.state(), upper.state().bounds(), UNUSED, piecesOf(upper).iterator());

    Ledger child = ledger.split(List.of(new Bounds(cut, Position.MAX))).getFirst();

    assertThat(child.state().accounts().find(cut, "w0").holder().succeeds(earlier)).isTrue();
  }

  @Test
  void twoHoldersAwayFromHomeAreNotJoined() {
    Position cut = new Position(Position.home("w0").workspace(), 5, 0);
    Ledger lower = ledger.split(List.of(new Bounds(cut, Position.MAX))).getFirst();
    Position next = new Position(cut.workspace(), 9, 0);
    Ledger upper = lower.split(List.of(new Bounds(next, Position.MAX))).getFirst();

    assertThatThrownBy(
            () ->
                LedgerImage.join(
                    lower.state(), upper.state().bounds(), UNUSED, piecesOf(upper).iterator()))
        .isInstanceOf(MalformedException.class);
  }

  private static List<byte[]> piecesOf(Ledger range) {
    List<byte[]> pieces = new ArrayList<>();
    range.freeze().encode(pieces::add);
    return pieces;
  }
}
