package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.LimitUsage.Form;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes of limits, grants, and reads of them and of usage. */
final class LimitCodec implements FeatureCodec {

  // The tags of requests.
  private static final int READ_USAGE = 16;
  private static final int PUT_LIMIT = 17;
  private static final int DELETE_LIMIT = 18;
  private static final int LIST_LIMITS = 19;
  private static final int GRANT = 20;
  private static final int FIND_GRANTS = 25;
  private static final int READ_USAGE_BY_KIND = 26;
  private static final int TAKE_TICKET = 28;

  /** It reads as a plain put does. */
  private static final int PUT_WITH_OPTIONS = 38;

  private static final int PUT_OMITTING = 70;

  // The tags of answers.
  private static final int GRANTED = 9;
  private static final int LIMIT = 11;
  private static final int LIMITS = 12;
  private static final int GRANTS = 17;
  private static final int TICKET = 21;

  /** For each {@link Form}, in order. */
  private static final List<Integer> USAGE = List.of(10, 25, 53, 28, 200);

  private static final Form[] FORMS = Form.values();

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof Request.ReadUsage r && !r.looksAhead()) {
      boolean byKind = r.ended() != null && !r.ended().kinds().isEmpty();
      out.u8(byKind ? READ_USAGE_BY_KIND : READ_USAGE).string(r.workspace());
      out.optional(r.atMs(), Fields::writeNumber);
      out.bool(r.includeDeleted());
      out.optional(r.ended(), byKind ? UsageWindow::writeWithKinds : UsageWindow::write);
    } else if (request instanceof Request.PutLimit r) {
      if (r.omitted().isEmpty()) {
        out.u8(r.spec().hasOptions() ? PUT_WITH_OPTIONS : PUT_LIMIT);
      } else {
        r.omitted().write(out.u8(PUT_OMITTING));
      }
      r.spec().write(out.string(r.workspace()).string(r.name()));
      out.varint(r.size()).optional(r.ifVersion(), Fields::writeNumber);
      out.fixed64(r.changeId());
      writeTicket(r, out.bool(r.replace()).string(r.key()));
    } else if (request instanceof Request.DeleteLimit r) {
      out.u8(DELETE_LIMIT).string(r.workspace()).string(r.name());
      out.optional(r.ifVersion(), Fields::writeNumber);
      out.fixed64(r.changeId());
      writeTicket(r, out.string(r.key()));
    } else if (request instanceof Request.TakeTicket r && r.party().isNone()) {
      out.u8(TAKE_TICKET).string(r.workspace());
    } else if (request instanceof Request.ListLimits r) {
      out.u8(LIST_LIMITS).string(r.workspace());
    } else if (request instanceof Request.Grant r && r.expiresAtMs() == null) {
      out.u8(GRANT).string(r.workspace()).string(r.name()).string(r.key()).varint(r.amount());
    } else if (request instanceof Request.FindGrants r) {
      out.u8(FIND_GRANTS).string(r.workspace()).string(r.key());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case READ_USAGE, READ_USAGE_BY_KIND ->
          new Request.ReadUsage(
              Fields.readText(in),
              in.optional(ByteReader::varint),
              in.bool(),
              in.optional(tag == READ_USAGE ? UsageWindow::read : UsageWindow::readWithKinds));
      case PUT_LIMIT, PUT_WITH_OPTIONS -> readPut(Omitted.NONE, in);
      case PUT_OMITTING -> readPut(Omitted.read(in), in);
      case DELETE_LIMIT ->
          new Request.DeleteLimit(
              Fields.readText(in),
              in.string(),
              in.optional(ByteReader::varint),
              in.fixed64(),
              Fields.readText(in),
              readTicket(in));
      case TAKE_TICKET -> new Request.TakeTicket(Fields.readText(in));
      case LIST_LIMITS -> new Request.ListLimits(Fields.readText(in));
      case GRANT ->
          new Request.Grant(Fields.readText(in), in.string(), Fields.readText(in), in.varint());
      case FIND_GRANTS -> new Request.FindGrants(Fields.readText(in), Fields.readText(in));
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Granted a) {
      out.u8(GRANTED).varint(a.amount()).varint(a.periodStartMs()).bool(a.replayed());
    } else if (answer instanceof Answer.Usage a) {
      writeUsage(a.limits(), version, out);
    } else if (answer instanceof Answer.Limit a) {
      writeLimit(a, version, out.u8(LIMIT));
    } else if (answer instanceof Answer.Limits a) {
      out.u8(LIMITS).list(a.limits(), (limit, to) -> writeLimit(limit, version, to));
    } else if (answer instanceof Answer.Ticket a) {
      out.u8(TICKET).fixed64(a.number());
    } else if (answer instanceof Answer.Grants a) {
      out.u8(GRANTS).list(a.grants(), LimitCodec::writeGrant);
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case GRANTED -> new Answer.Granted(in.varint(), in.varint(), in.bool());
      case LIMIT -> readLimit(in);
      case LIMITS -> new Answer.Limits(in.list(LimitCodec::readLimit));
      case TICKET -> new Answer.Ticket(in.fixed64());
      case GRANTS -> new Answer.Grants(in.list(LimitCodec::readGrant));
      default -> readUsage(tag, in);
    };
  }

  private static Request.PutLimit readPut(Omitted omitted, ByteReader in) {
    return new Request.PutLimit(
        Fields.readText(in),
        in.string(),
        LimitSpec.read(in),
        in.varint(),
        in.optional(ByteReader::varint),
        in.fixed64(),
        in.bool(),
        Fields.readText(in),
        readTicket(in),
        omitted);
  }

  private static void writeTicket(Request.LimitChange change, ByteWriter out) {
    if (change.ticket() != 0) {
      out.fixed64(change.ticket());
    }
  }

  private static long readTicket(ByteReader in) {
    return in.remaining() < Long.BYTES ? 0 : in.fixed64();
  }

  private static void writeLimit(Answer.Limit limit, int version, ByteWriter out) {
    readable(limit.spec(), version).write(out.string(limit.name()));
    out.varint(limit.size()).varint(limit.version());
  }

  static LimitSpec readable(LimitSpec spec, int version) {
    return version == Hello.OLDEST_VERSION ? spec.asFormat7() : spec;
  }

  private static Answer.Limit readLimit(ByteReader in) {
    return new Answer.Limit(in.string(), LimitSpec.read(in), in.varint(), in.varint());
  }

  private static void writeGrant(Answer.Grant grant, ByteWriter out) {
    out.string(grant.name())
        .string(grant.key())
        .varint(grant.amount())
        .varint(grant.periodStartMs());
  }

  private static Answer.Grant readGrant(ByteReader in) {
    return new Answer.Grant(in.string(), in.string(), in.varint(), in.varint());
  }

  private static void writeUsage(List<LimitUsage> rows, int version, ByteWriter out) {
    Form needed = rows.stream().map(LimitUsage::form).max(Form::compareTo).orElse(Form.PLAIN);
    Form form = needed == Form.WITH_PAYERS && version == Hello.OLDEST_VERSION ? Form.WHOLE : needed;
    out.u8(USAGE.get(form.ordinal())).list(rows, (row, to) -> row.write(form, to));
  }

  /** Null, with nothing read, if the tag is another answer's. */
  static Answer.@Nullable Usage readUsage(int tag, ByteReader in) {
    int form = USAGE.indexOf(tag);
    return form < 0 ? null : new Answer.Usage(in.list(row -> LimitUsage.read(FORMS[form], row)));
  }
}
