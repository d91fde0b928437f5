package io.tallyhall.ledger;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.TransferTotals;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** Commands as they stand in the log. Those about a key are read by {@link CommandRow}. */
public final class CommandCodec {
  private CommandCodec() {}

  public static void write(Command command, ByteWriter out) {
    switch (command) {
      case Command.Admit admit -> writeAdmit(admit, out);
      case Command.RecordWork work -> {
        Tag tag = work.link() == null ? Tag.RECORD : Tag.ADD_WORK;
        work.cost().write(start(tag, work.position(), out).varint(work.rank()));
        work.proof().write(out);
        if (work.link() != null) {
          work.link().write(out);
        }
      }
      case Command.Commit commit -> writeCommit(commit, out);
      case Command.Report(Position position, Cost totals, long ttlMs) ->
          totals.write(start(Tag.REPORT, position, out).varint(ttlMs));
      case Command.Grow(Position position, Cost size, Proof proof) -> {
        size.write(start(Tag.GROW, position, out));
        proof.write(out);
      }
      case Command.Release(Position position) -> writeRelease(position, out);
      case Command.Extend(Position position, long ttlMs) ->
          start(Tag.EXTEND, position, out).varint(ttlMs);
      case Command.ExtendUntil(Position position, long untilMs) ->
          start(Tag.EXTEND_UNTIL, position, out).varint(untilMs);
      case Command.Review(Position position) -> start(Tag.REVIEW, position, out);
      case Command.Close(Position position) -> start(Tag.CLOSE, position, out);
      case Command.Restore restore ->
          restore.write(start(Tag.RESTORE, restore.bounds().first(), out));
      case Command.MayClaim mayClaim -> {
        mayClaim.grounds().write(out.u8(Tag.MAY_CLAIM.code));
        write(mayClaim.command(), out);
      }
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
      case Command.Upgrade _ -> start(Tag.UPGRADE, Position.MIN, out);
      case Command.Owe owe -> owe.overage().write(start(Tag.OWE, owe, out));
      case Command.Change change -> writeChange(change, out);
      case Command.Open open ->
          open.period().write(start(Tag.OPEN, open, out).varint(open.limit()));
      case Command.Adopt adopt -> adopt.limitSet().write(start(Tag.ADOPT, adopt, out));
      case Command.Settle settle -> start(Tag.SETTLE, settle, out).varint(settle.limitSetVersion());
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

  /** A charge leaves out the key and the owner. */
  public static void writeAdmit(Command.Admit admit, ByteWriter out) {
    Tag tag = tagOf(admit.ttlMs(), admit.owner());
    admit.cost().write(start(tag, admit.position(), out).varint(admit.rank()));
    if (tag != Tag.CHARGE) {
      out.varint(admit.ttlMs()).bytes(admit.key());
    }
    if (tag == Tag.OWNED_RESERVE) {
      out.string(admit.owner());
    }
    admit.proof().write(out);
  }

  public static void writeCommit(Command.Commit commit, ByteWriter out) {
    Tag tag =
        switch (commit.form()) {
          case PLAIN -> Tag.COMMIT;
          case VERSION_1 -> Tag.VERSION_1_COMMIT;
          case FINAL_REPORT -> Tag.FINAL_REPORT;
        };
    commit.asked().write(start(tag, commit.position(), out));
    commit.proof().write(out.bool(commit.keptOpen()));
  }

  public static void writeRelease(Position position, ByteWriter out) {
    start(Tag.RELEASE, position, out);
  }

  public static Command read(ByteReader in) {
    CommandRow row = new CommandRow();
    row.read(in);
    return row.toCommand();
  }

  /** The rest of a command that is about no key. */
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
      case UPGRADE -> new Command.Upgrade();
      case OWE -> new Command.Owe(at, in.string(), Units.read(in));
      case RESTORE -> Command.Restore.read(in);
      case VERSION_1_PUT -> new Command.Change(at, readPut(true, in), null, true);
      case PUT ->
          new Command.Change(at, readPut(false, in), in.bool() ? Period.read(in) : null, false);
      case OPEN ->
          new Command.Open(at, in.string(), in.upTo(LimitSet.MAX_LIMITS_EVER), Period.read(in));
      case DELETE, VERSION_1_DELETE ->
          new Command.Change(
              at,
              new Request.DeleteLimit(
                  in.string(),
                  in.string(),
                  readVersion(in),
                  in.fixed64(),
                  tag == Tag.DELETE ? in.string() : ""),
              null,
              tag == Tag.VERSION_1_DELETE);
      case GRANT ->
          new Command.Change(
              at, new Request.Grant(in.string(), in.string(), in.string(), in.varint()));
      case ADOPT -> new Command.Adopt(at, in.string(), LimitSet.read(in));
      case SETTLE -> new Command.Settle(at, in.string(), in.varint());
      case GIVE -> new Command.Give(at, in.string(), HolderName.read(in), Units.read(in));
      case RECEIVE ->
          new Command.Receive(
              at, in.string(), HolderName.read(in), Budget.read(in), TransferTotals.readTotal(in));
      default -> throw new MalformedException("a claim lies within a claim");
    };
  }

  private static Tag tagOf(long ttlMs, String owner) {
    if (ttlMs == 0) {
      return Tag.CHARGE;
    }
    return owner.isEmpty() ? Tag.RESERVE : Tag.OWNED_RESERVE;
  }

  private static void writeChange(Command.Change change, ByteWriter out) {
    switch (change.request()) {
      case Request.PutLimit put -> {
        Tag tag = change.version1() ? Tag.VERSION_1_PUT : Tag.PUT;
        put.spec().write(start(tag, change, out).string(put.name()));
        writeVersion(put.ifVersion(), out.varint(put.size())).fixed64(put.changeId());
        if (!change.version1()) {
          writePeriod(change.period(), out.bool(put.replace()).string(put.key()));
        }
      }
      case Request.DeleteLimit delete -> {
        Tag tag = change.version1() ? Tag.VERSION_1_DELETE : Tag.DELETE;
        writeVersion(delete.ifVersion(), start(tag, change, out).string(delete.name()))
            .fixed64(delete.changeId());
        if (!change.version1()) {
          out.string(delete.key());
        }
      }
      case Request.Grant grant ->
          start(Tag.GRANT, change, out)
              .string(grant.name())
              .string(grant.key())
              .varint(grant.amount());
      default -> throw new AssertionError(change);
    }
  }

  private static ByteWriter start(Tag tag, Command.OnAccount command, ByteWriter out) {
    return start(tag, command.home(), out).string(command.workspace());
  }

  private static ByteWriter start(Tag tag, Position position, ByteWriter out) {
    position.write(out.u8(tag.code));
    return out;
  }

  private static Request.PutLimit readPut(boolean version1, ByteReader in) {
    return new Request.PutLimit(
        in.string(),
        in.string(),
        LimitSpec.read(in),
        in.varint(),
        readVersion(in),
        in.fixed64(),
        !version1 && in.bool(),
        version1 ? "" : in.string());
  }

  private static void writePeriod(@Nullable Period period, ByteWriter out) {
    out.bool(period != null);
    if (period != null) {
      period.write(out);
    }
  }

  private static ByteWriter writeVersion(@Nullable Long version, ByteWriter out) {
    return out.varint(version == null ? 0 : version + 1);
  }

  private static @Nullable Long readVersion(ByteReader in) {
    long shifted = in.varint();
    return shifted == 0 ? null : shifted - 1;
  }
}
