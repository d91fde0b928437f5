package io.tallyhall.ledger.command;

import static io.tallyhall.ledger.command.CommandCodec.start;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.budget.TransferTotals;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;

/** The commands that move budget and judge claims between the ranges of a split workspace. */
final class EscrowCommandCodec {
  private EscrowCommandCodec() {}

  static void write(Command.OfEscrow command, ByteWriter out) {
    switch (command) {
      case Command.Round round -> {
        round.budget().write(start(Tag.ROUND, round, out));
        TransferTotals.writeTotal(round.given(), out.varint(round.round()));
      }
      case Command.Judge judge -> {
        judge.holder().write(start(Tag.JUDGE, judge, out));
        out.varint(judge.copied()).varint(judge.first()).list(judge.claims(), Claim::write);
        judge.grounds().write(out);
      }
      case Command.Copy copy ->
          start(Tag.COPY, copy, out).varint(copy.first()).list(copy.verdicts(), Verdict::write);
      case Command.Owe owe -> owe.overage().write(start(Tag.OWE, owe, out));
      case Command.Expect expect -> expect.overruns().write(start(Tag.EXPECT, expect, out));
      case Command.Give give -> {
        give.peer().write(start(Tag.GIVE, give, out));
        give.units().write(out);
      }
      case Command.Receive receive -> {
        receive.peer().write(start(Tag.RECEIVE, receive, out));
        receive.budget().write(out);
        TransferTotals.writeTotal(receive.total(), out);
      }
    }
  }

  static Command read(Tag tag, Position at, ByteReader in) {
    return switch (tag) {
      case ROUND ->
          new Command.Round(
              at, in.string(), Budget.read(in), in.varint(), TransferTotals.readTotal(in));
      case JUDGE ->
          new Command.Judge(
              at,
              in.string(),
              HolderName.read(in),
              in.varint(),
              in.varint(),
              in.list(Claim::read),
              DenialGrounds.read(in));
      case COPY -> new Command.Copy(at, in.string(), in.varint(), in.list(Verdict::read));
      case OWE -> new Command.Owe(at, in.string(), Units.read(in));
      case EXPECT -> new Command.Expect(at, in.string(), Overruns.read(in));
      case GIVE -> new Command.Give(at, in.string(), HolderName.read(in), Units.read(in));
      case RECEIVE ->
          new Command.Receive(
              at, in.string(), HolderName.read(in), Budget.read(in), TransferTotals.readTotal(in));
      default -> throw new AssertionError(tag);
    };
  }
}
