package io.tallyhall.ledger.command;

import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.IdleRun;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.claims.DenialGrounds;

/** Commands as they stand in the log: a {@link Tag}, a position, and their family's fields. */
public final class CommandCodec {
  private CommandCodec() {}

  public static void write(Command command, ByteWriter out) {
    switch (command) {
      case Command.OnKey onKey -> KeyCommandCodec.write(onKey, out);
      case Command.OnLimits onLimits -> LimitCommandCodec.write(onLimits, out);
      case Command.OfEscrow ofEscrow -> EscrowCommandCodec.write(ofEscrow, out);
      case SubjectCommand ofSubjects -> SubjectCommandCodec.write(ofSubjects, out);
      case Command.OfPlans ofPlans -> ofPlans.write(out);
      case RecountCommand ofRecounts -> ofRecounts.write(out);
      case Command.Restore restore ->
          restore.write(start(Tag.RESTORE, restore.bounds().first(), out));
      case Command.Upgrade _ -> start(Tag.UPGRADE, Position.MIN, out);
    }
  }

  public static Command read(ByteReader in) {
    CommandRow row = new CommandRow();
    row.read(in);
    return row.toCommand();
  }

  /** The rest of a command that is about no key. */
  static Command read(Tag tag, Position at, ByteReader in) {
    return switch (tag) {
      case PUT,
          PUT_OMITTING,
          VERSION_1_PUT,
          DELETE,
          VERSION_1_DELETE,
          GRANT,
          GRANT_CREDIT,
          OPEN,
          OPEN_KEEPING,
          ADOPT,
          SETTLE ->
          LimitCommandCodec.read(tag, at, in);
      case ROUND, JUDGE, COPY, OWE, EXPECT, GIVE, RECEIVE -> EscrowCommandCodec.read(tag, at, in);
      case BIND, UNPIN, UNPIN_ENDED, TIDY, FORGET_PARTY_ALERT, OVERRIDE ->
          SubjectCommandCodec.read(tag, at, in);
      case CHANGE_WORKSPACE -> WorkspaceCommand.read(at, in);
      case CHANGE_PLAN -> new PlanCommand.Asked(PlanChange.read(in));
      case PUT_PLAN_OMITTING -> new PlanCommand.Asked(PlanChange.readOmitting(in));
      case RENEW_DEFAULT_COPY -> new PlanCommand.RenewCopy();
      case KEEP_DEFAULT_COPY -> new PlanCommand.KeepCopy(at, DefaultCopy.read(in));
      case PLAN_APPLIED -> new PlanCommand.Applied(in.string(), in.varint(), in.varint());
      case REFUSE_WAITING_CHANGE ->
          new RefuseWaitingChange(at, in.string(), in.varint(), in.string());
      case TELL_PARTIES -> new AlertCommand.TellParties(at, in.string());
      case PURGE_ROWS -> new PurgeCommand(at, in.string());
      case BOOK_GRANTS -> new BookCommand(at, in.string(), Units.read(in));
      case SETTLE_CREDIT -> CreditCommand.read(at, in);
      case ADVANCE_WALLETS ->
          new WalletCommand.Advance(at, in.string(), in.varint(), in.list(IdleRun::read));
      case COUNT_WALLETS ->
          new WalletCommand.Counted(
              at, in.string(), in.list(DenialGrounds.Gathering::read), in.varint());
      case TAKE_BACK -> new WalletCommand.TakeBack(at, in.string(), in.string(), in.string());
      case FOLD_WALLETS -> new WalletCommand.Fold(at, in.string(), in.varint());
      case LOOK_FOR_ALERTS -> AlertCommand.Look.read(at, in);
      case FORGET_ALERTS -> AlertCommand.Forget.read(at, in);
      case MISS_RECOUNT, BEGIN_RECOUNT, END_CLAIMS, END_HOLDS, REBUILD, RESUME ->
          RecountCommand.read(tag, at, in);
      case RESTORE -> Command.Restore.read(in);
      case UPGRADE -> new Command.Upgrade();
      default -> throw new MalformedException("a claim lies within a claim");
    };
  }

  static ByteWriter start(Tag tag, Command.OnAccount command, ByteWriter out) {
    return start(tag, command.home(), out).string(command.workspace());
  }

  static ByteWriter start(Tag tag, Position position, ByteWriter out) {
    position.write(out.u8(tag.code));
    return out;
  }
}
