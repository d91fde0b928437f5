package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChargeRowsTest {
  private static final long MINUTE_MS = 60_000;

  private final Random random = new Random(1);
  private final Ledger ledger = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
  private final Ledger withoutRows = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
  private final List<Position> held = new ArrayList<>();
  private long changes;
  private boolean withHolds;
  private int endedHolds;
  private int chargesByRow;

  @Test
  void rowsChangeNoOutcomeAndNoImage() {
    compareTheLedgers();
    assertThat(chargesByRow).isGreaterThan(5_000);
  }

  @Test
  void norDoThoseThatOutlastHolds() {
    withHolds = true;
    compareTheLedgers();
    assertThat(chargesByRow).isGreaterThan(2_000);
    assertThat(endedHolds).isGreaterThan(500);
  }

  private void compareTheLedgers() {
    for (int number = 0; number < 20; number++) {
      put("w" + number, "a", "t");
      put("w" + number, "b", "u");
    }
    for (int round = 0; round < 40; round++) {
      var frozen = ledger.freeze();
      List<String> whenFrozen = piecesOf(withoutRows.freeze());
      for (int step = 0; step < 500; step++) {
        takeAStep("w" + random.nextInt(20));
      }
      assertThat(piecesOf(frozen)).isEqualTo(whenFrozen);
    }
  }

  @Test
  void theyNeverTakeMoreThanAQuarterAsMuchAsTheirAccounts() {
    // Four longs and four compressed references.
    long rowBytes = 48;
    Accounts accounts = ledger.state().accounts();
    for (int number = 0; number < 3_000; number++) {
      String name = "w" + number;
      Position home = Position.home(name);
      // No account is smaller than one with a single lifetime limit.
      var put = new Request.PutLimit(name, "a", LimitSpec.of("t", PeriodKind.LIFETIME), 9, null, 0);
      apply(new Command.Change(home, put, Period.ALL_TIME, false));
      apply(
          new Command.Admit(
              Position.of(name, "k"), 0, Cost.of(0, 1), 0, new byte[0], "", Proof.NONE));
      assertThat(accounts.chargeRows().rows() * rowBytes)
          .isLessThanOrEqualTo(accounts.heapBytes() / 4);
    }
    assertThat(accounts.chargeRows().rows()).isGreaterThan(3_000);
  }

  private void takeAStep(String name) {
    ledger.state().advanceTo(ledger.state().timeMs() + random.nextInt(50));
    withoutRows.state().advanceTo(ledger.state().timeMs());
    Position home = Position.home(name);
    var limits = ledger.state().accounts().get(home, 0).limitSet();
    int kind = random.nextInt(50);
    if (kind == 0) {
      put(name, random.nextBoolean() ? "a" : "c", "t");
    } else if (kind < 4) {
      limits.limits().forEach(limit -> apply(new Command.Open(home, name, limit.id(), minute())));
    } else if (kind >= 44 && !held.isEmpty()) {
      Position key = held.remove(random.nextInt(held.size()));
      HoldTerms hold = ledger.state().holds().terms(key);
      if (hold != null) {
        Cost work = Cost.of(hold.cost().meter(0), random.nextInt(150));
        apply(
            kind == 44
                ? new Command.Release(key)
                : new Command.Commit(key, work, true, Proof.NONE));
        endedHolds++;
      }
    } else {
      Amounts amounts = Amounts.of(kind < 8 ? "u" : "t", random.nextInt(100));
      Cost cost = requireNonNull(limits.costOf(amounts));
      long nowMs = ledger.state().timeMs();
      Cost byRow = ledger.state().accounts().chargeRows().costOf(home, name, amounts, nowMs, nowMs);
      assertThat(byRow).isIn(null, cost);
      chargesByRow += byRow == null ? 0 : 1;
      Position key = new Position(home.workspace(), 1, random.nextLong());
      long ttlMs = withHolds && kind % 8 == 7 ? 10 * MINUTE_MS : 0;
      apply(new Command.Admit(key, 0, cost, ttlMs, new byte[ttlMs == 0 ? 0 : 1], "", Proof.NONE));
      if (ttlMs > 0) {
        held.add(key);
      }
    }
  }

  private void put(String name, String limit, String meter) {
    LimitSpec spec = LimitSpec.of(meter, PeriodKind.MINUTE);
    var put =
        new Request.PutLimit(name, limit, spec, 1_000 + random.nextInt(6_000), null, ++changes);
    apply(new Command.Change(Position.home(name), put, minute(), false));
  }

  private Period minute() {
    long startMs = ledger.state().timeMs() / MINUTE_MS * MINUTE_MS;
    return new Period(startMs, startMs + MINUTE_MS);
  }

  private void apply(Command command) {
    withoutRows.state().accounts().chargeRows().forgetAll();
    assertThat(ledger.apply(command)).isEqualTo(withoutRows.apply(command));
  }

  private static List<String> piecesOf(LedgerImage image) {
    List<String> pieces = new ArrayList<>();
    image.encode(piece -> pieces.add(HexFormat.of().formatHex(piece)));
    return pieces;
  }
}
