package io.tallyhall.ledger.command;

import static io.tallyhall.ledger.command.CommandCodec.start;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** The commands that change a workspace's limits and open their periods. */
final class LimitCommandCodec {
  private LimitCommandCodec() {}

  static void write(Command.OnLimits command, ByteWriter out) {
    switch (command) {
      case Command.Change change -> writeChange(change, out);
      case Command.Open open when open.keptAtHomeFromMs() == Answer.NEVER ->
          open.period().write(start(Tag.OPEN, open, out).varint(open.limit()));
      case Command.Open open -> {
        open.period().write(start(Tag.OPEN_KEEPING, open, out).varint(open.limit()));
        out.varint(open.keptAtHomeFromMs());
      }
      case Command.Adopt adopt -> adopt.limitSet().write(start(Tag.ADOPT, adopt, out));
      case Command.Settle settle -> start(Tag.SETTLE, settle, out).varint(settle.limitSetVersion());
    }
  }

  static Command read(Tag tag, Position at, ByteReader in) {
    return switch (tag) {
      case VERSION_1_PUT -> new Command.Change(at, readPut(true, in), null, true);
      case PUT ->
          new Command.Change(at, readPut(false, in), in.bool() ? Period.read(in) : null, false);
      case PUT_OMITTING -> {
        Request.PutLimit put = readPut(false, in);
        Period period = in.optional(Period::read);
        yield new Command.Change(
            at, put.omitting(Omitted.read(in)), period, in.optional(LimitSpec::read), false);
      }
      case OPEN, OPEN_KEEPING ->
          new Command.Open(
              at,
              in.string(),
              in.upTo(LimitSet.MAX_LIMITS_EVER),
              Period.read(in),
              tag == Tag.OPEN ? Answer.NEVER : in.varint());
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
      case GRANT, GRANT_CREDIT ->
          new Command.Change(
              at,
              new Request.Grant(
                  in.string(),
                  in.string(),
                  in.string(),
                  in.varint(),
                  tag == Tag.GRANT ? null : in.varint()));
      case ADOPT -> new Command.Adopt(at, in.string(), LimitSet.read(in));
      case SETTLE -> new Command.Settle(at, in.string(), in.varint());
      default -> throw new AssertionError(tag);
    };
  }

  private static void writeChange(Command.Change change, ByteWriter out) {
    switch (change.request()) {
      case Request.PutLimit put -> {
        Tag current = put.omitted().isEmpty() ? Tag.PUT : Tag.PUT_OMITTING;
        Tag tag = change.version1() ? Tag.VERSION_1_PUT : current;
        put.spec().write(start(tag, change, out).string(put.name()));
        writeVersion(put.ifVersion(), out.varint(put.size())).fixed64(put.changeId());
        if (!change.version1()) {
          out.bool(put.replace()).string(put.key()).optional(change.period(), Period::write);
        }
        if (tag == Tag.PUT_OMITTING) {
          put.omitted().write(out);
          out.optional(change.periodsSpec(), LimitSpec::write);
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
      case Request.Grant grant -> {
        start(grant.expiresAtMs() == null ? Tag.GRANT : Tag.GRANT_CREDIT, change, out)
            .string(grant.name())
            .string(grant.key())
            .varint(grant.amount());
        if (grant.expiresAtMs() != null) {
          out.varint(grant.expiresAtMs());
        }
      }
      default -> throw new AssertionError(change);
    }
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

  private static ByteWriter writeVersion(@Nullable Long version, ByteWriter out) {
    return out.varint(version == null ? 0 : version + 1);
  }

  private static @Nullable Long readVersion(ByteReader in) {
    long shifted = in.varint();
    return shifted == 0 ? null : shifted - 1;
  }
}
