package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.Fit;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommandRowsTest {
  private static final Position HOME = Position.home("w");

  private final Random random = new Random(1);

  @Test
  void aRowKeepsNothingOfItsEarlierCommands() {
    List<String> byRows = new ArrayList<>();
    List<String> oneByOne = new ArrayList<>();
    Ledger ledger = ledgerInto(byRows);
    Ledger oracle = ledgerInto(oneByOne);
    CommandRows rows = new CommandRows();
    for (int entry = 1; entry <= 50; entry++) {
      List<Command> commands = new ArrayList<>();
      ByteWriter bytes = new ByteWriter();
      for (int left = random.nextInt(200); left > 0; left--) {
        commands.add(someCommand(ledger));
        CommandCodec.write(commands.getLast(), bytes);
      }
      ledger.state().advanceTo(10L * entry);
      oracle.state().advanceTo(10L * entry);

      rows.begin(new ByteReader(bytes.toArray()));
      for (Command command : commands) {
        assertThat(rows.applyNext(ledger))
            .usingRecursiveComparison()
            .isEqualTo(oracle.apply(command));
        assertThat(rows.lastCommand()).usingRecursiveComparison().isEqualTo(command);
      }
      assertThat(rows.hasNext()).isFalse();
    }

    ledger.freeze().encode(piece -> byRows.add(HexFormat.of().formatHex(piece)));
    oracle.freeze().encode(piece -> oneByOne.add(HexFormat.of().formatHex(piece)));
    assertThat(byRows).hasSizeGreaterThan(1_000).isEqualTo(oneByOne);
  }

  private static Ledger ledgerInto(List<String> records) {
    Ledger ledger =
        new Ledger(
            Bounds.ALL,
            (position, endedAtMs, payload, length) ->
                records.add(
                    position + " " + endedAtMs + HexFormat.of().formatHex(payload, 0, length)));
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100_000, null, 1);
    ledger.apply(new Command.Change(HOME, put, new Period(0, 86_400_000), false));
    return ledger;
  }

  private Command someCommand(Ledger ledger) {
    Position key = new Position(HOME.workspace(), 1, random.nextInt(100));
    Amounts amounts = Amounts.of("t", random.nextInt(200));
    Cost cost = requireNonNull(ledger.state().accounts().get(HOME, 0).limitSet().costOf(amounts));
    Proof proof = random.nextInt(4) == 0 ? Proof.WITHHELD : Proof.NONE;
    long ttlMs = 1 + random.nextInt(100);
    String owner = random.nextBoolean() ? "" : "owner";
    return switch (random.nextInt(13)) {
      case 0 -> new Command.Admit(key, 0, cost, 0, new byte[0], "", proof);
      case 1, 2 -> new Command.Admit(key, 0, cost, ttlMs, new byte[(int) ttlMs], owner, proof);
      case 3 -> new Command.Commit(key, cost, random.nextBoolean(), proof);
      case 4 -> new Command.MayClaim(new Command.Release(key), DenialGrounds.NONE);
      case 5 ->
          ttlMs % 2 == 0
              ? new Command.Extend(key, ttlMs)
              : new Command.ExtendUntil(key, ledger.state().timeMs() + ttlMs);
      case 6 -> new Command.Review(key);
      case 7 -> new Command.RecordWork(key, 0, cost, proof, null);
      case 9 -> new Command.Report(key, cost, ttlMs);
      case 10 -> new Command.Commit(key, cost, true, proof, Command.Commit.Form.FINAL_REPORT);
      case 11 ->
          new Command.RecordWork(key, 0, cost, proof, new EndedHold.Link(1, 2, cost, Fit.of(cost)));
      case 8 -> new Command.Close(key);
      default -> new Command.Settle(HOME, "w", 1);
    };
  }
}
