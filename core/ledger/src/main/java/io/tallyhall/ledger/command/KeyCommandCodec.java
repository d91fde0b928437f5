package io.tallyhall.ledger.command;

import static io.tallyhall.ledger.command.CommandCodec.start;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/** Writes the commands about one key. {@link CommandRow} reads them, with no object made. */
public final class KeyCommandCodec {
  private KeyCommandCodec() {}

  static void write(Command.OnKey command, ByteWriter out) {
    switch (command) {
      case Command.Admit admit -> writeAdmit(admit, out);
      case Command.RecordWork work -> {
        writeDetails(work.details(), out);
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
      case Command.Grow(Position position, Cost size, long call, Proof proof) -> {
        size.write(
            call == 0
                ? start(Tag.GROW, position, out)
                : start(Tag.NUMBERED_GROW, position, out).varint(call));
        proof.write(out);
      }
      case Command.Release(Position position) -> writeRelease(position, out);
      case Command.Extend(Position position, long ttlMs) ->
          start(Tag.EXTEND, position, out).varint(ttlMs);
      case Command.ExtendUntil(Position position, long untilMs) ->
          start(Tag.EXTEND_UNTIL, position, out).varint(untilMs);
      case Command.Renew(Position position, long call, long fromMs, long ttlMs, Cost totals) ->
          start(Tag.RENEW, position, out)
              .varint(call)
              .varint(fromMs)
              .varint(ttlMs)
              .optional(totals, Cost::write);
      case Command.Review(Position position) -> start(Tag.REVIEW, position, out);
      case Command.Close(Position position, Details details) -> {
        writeDetails(details, out);
        start(Tag.CLOSE, position, out);
      }
      case Command.Refund refund -> {
        writeDetails(refund.details(), out);
        refund.work().write(start(Tag.REFUND, refund.position(), out).varint(refund.rank()));
        out.u8(RecordCodec.refundFlags(refund.whole(), refund.isNamedByItsKey()))
            .list(refund.limits(), (limit, to) -> to.varint(limit));
      }
      case Command.MayClaim mayClaim -> {
        mayClaim.grounds().write(out.u8(Tag.MAY_CLAIM.code));
        write(mayClaim.command(), out);
      }
    }
  }

  private static void writeAdmit(Command.Admit it, ByteWriter out) {
    writeAdmit(
        it.position(),
        it.rank(),
        it.cost(),
        it.ttlMs(),
        it.key(),
        it.owner(),
        it.proof(),
        it.details(),
        out);
  }

  /** The fields of a {@link Command.Admit}. A charge leaves out the key and the owner. */
  public static void writeAdmit(
      Position position,
      int rank,
      Cost cost,
      long ttlMs,
      byte[] key,
      String owner,
      Proof proof,
      @Nullable Details details,
      ByteWriter out) {
    writeDetails(details, out);
    Tag tag = tagOf(ttlMs, owner);
    cost.write(start(tag, position, out).varint(rank));
    if (tag != Tag.CHARGE) {
      out.varint(ttlMs).bytes(key);
    }
    if (tag == Tag.OWNED_RESERVE) {
      out.string(owner);
    }
    proof.write(out);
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

  static Command.Refund readRefund(Position position, @Nullable Details details, ByteReader in) {
    int rank = in.upTo(Integer.MAX_VALUE);
    Claim.Refund work = Claim.Refund.read(in);
    int flags = in.upTo(RecordCodec.WHOLE_REFUND | RecordCodec.NAMED_BY_KEY);
    return new Command.Refund(
        position,
        rank,
        work,
        (flags & RecordCodec.WHOLE_REFUND) != 0,
        (flags & RecordCodec.NAMED_BY_KEY) != 0,
        in.list(from -> from.upTo(LimitSet.MAX_LIMITS_EVER)),
        details);
  }

  private static void writeDetails(@Nullable Details details, ByteWriter out) {
    if (details != null) {
      details.write(out.u8(Tag.DETAILS.code));
    }
  }

  private static Tag tagOf(long ttlMs, String owner) {
    if (ttlMs == 0) {
      return Tag.CHARGE;
    }
    return owner.isEmpty() ? Tag.RESERVE : Tag.OWNED_RESERVE;
  }
}
