package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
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

  /** As a put, but a node of 0.5.0 refuses it as unknown, not as malformed. */
  private static final int PUT_WITH_OPTIONS = 38;

  // The tags of answers.
  private static final int GRANTED = 9;
  private static final int USAGE = 10;
  private static final int LIMIT = 11;
  private static final int LIMITS = 12;
  private static final int GRANTS = 17;
  private static final int TICKET = 21;
  private static final int USAGE_OF_ANY_KIND = 28;
  private static final int USAGE_UNDER_A_CUT = 25;
  private static final int USAGE_WITH_REFUNDS = 53;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof Request.ReadUsage r) {
      boolean byKind = r.ended() != null && !r.ended().kinds().isEmpty();
      out.u8(byKind ? READ_USAGE_BY_KIND : READ_USAGE).string(r.workspace());
      Fields.writeOptional(r.atMs(), out, Fields::writeNumber);
      out.bool(r.includeDeleted());
      Fields.writeOptional(
          r.ended(), out, byKind ? UsageWindow::writeWithKinds : UsageWindow::write);
    } else if (request instanceof Request.PutLimit r) {
      r.spec()
          .write(
              out.u8(r.spec().hasOptions() ? PUT_WITH_OPTIONS : PUT_LIMIT)
                  .string(r.workspace())
                  .string(r.name()));
      Fields.writeOptional(r.ifVersion(), out.varint(r.size()), Fields::writeNumber);
      out.fixed64(r.changeId());
      writeTicket(r, out.bool(r.replace()).string(r.key()));
    } else if (request instanceof Request.DeleteLimit r) {
      out.u8(DELETE_LIMIT).string(r.workspace()).string(r.name());
      Fields.writeOptional(r.ifVersion(), out, Fields::writeNumber);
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
              Fields.readOptional(in, ByteReader::varint),
              in.bool(),
              Fields.readOptional(
                  in, tag == READ_USAGE ? UsageWindow::read : UsageWindow::readWithKinds));
      case PUT_LIMIT, PUT_WITH_OPTIONS ->
          new Request.PutLimit(
              Fields.readText(in),
              in.string(),
              LimitSpec.read(in),
              in.varint(),
              Fields.readOptional(in, ByteReader::varint),
              in.fixed64(),
              in.bool(),
              Fields.readText(in),
              readTicket(in));
      case DELETE_LIMIT ->
          new Request.DeleteLimit(
              Fields.readText(in),
              in.string(),
              Fields.readOptional(in, ByteReader::varint),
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
    } else if (answer instanceof Answer.Usage a
        && version > Hello.OLDEST_VERSION
        && a.limits().stream().anyMatch(row -> row.window() != null || row.soft())) {
      out.u8(USAGE_OF_ANY_KIND).list(a.limits(), LimitUsage::write);
    } else if (answer instanceof Answer.Usage a
        && version > Hello.OLDEST_VERSION
        && a.limits().stream().anyMatch(row -> row.refunded() > 0)) {
      out.u8(USAGE_WITH_REFUNDS)
          .list(
              a.limits(),
              (row, to) -> writeUsage(row, to).varint(row.falling()).varint(row.refunded()));
    } else if (answer instanceof Answer.Usage a
        && version > Hello.OLDEST_VERSION
        && a.limits().stream().anyMatch(row -> row.falling() > 0)) {
      out.u8(USAGE_UNDER_A_CUT)
          .list(a.limits(), (row, to) -> writeUsage(row, to).varint(row.falling()));
    } else if (answer instanceof Answer.Usage a) {
      out.u8(USAGE).list(a.limits(), LimitCodec::writeUsage);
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
      case USAGE, USAGE_UNDER_A_CUT, USAGE_WITH_REFUNDS ->
          new Answer.Usage(in.list(row -> readUsage(row, tag)));
      case USAGE_OF_ANY_KIND -> new Answer.Usage(in.list(LimitUsage::read));
      case LIMIT -> readLimit(in);
      case LIMITS -> new Answer.Limits(in.list(LimitCodec::readLimit));
      case TICKET -> new Answer.Ticket(in.fixed64());
      case GRANTS -> new Answer.Grants(in.list(LimitCodec::readGrant));
      default -> null;
    };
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
    LimitSpec spec = version > Hello.OLDEST_VERSION ? limit.spec() : limit.spec().withoutOptions();
    spec.write(out.string(limit.name()));
    out.varint(limit.size()).varint(limit.version());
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

  /** A client of release 0.5.0 reads the work in a window as used. */
  private static ByteWriter writeUsage(LimitUsage usage, ByteWriter out) {
    out.string(usage.name()).string(usage.meter());
    out.varint(usage.limit())
        .varint(usage.used() + usage.inWindow())
        .varint(usage.held())
        .varint(usage.nextLimit());
    out.varint(usage.periodStartMs()).varint(usage.periodEndMs()).bool(usage.closed());
    out.bool(usage.deleted());
    return out.varint(usage.overage());
  }

  private static LimitUsage readUsage(ByteReader in, int tag) {
    return new LimitUsage(
        in.string(),
        in.string(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.bool(),
        in.bool(),
        in.varint(),
        tag == USAGE ? 0 : in.varint(),
        tag == USAGE_WITH_REFUNDS ? in.varint() : 0);
  }
}
