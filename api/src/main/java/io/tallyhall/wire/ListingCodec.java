package io.tallyhall.wire;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The listings that are read a range at a time. */
final class ListingCodec implements FeatureCodec {

  // The tags of requests.
  private static final int LIST_HOLDS = 21;
  private static final int READ_ALLOTMENTS = 22;
  private static final int LIST_WORKSPACES = 23;
  private static final int LIST_HOLDS_WITH_LIMITS = 27;
  private static final int LIST_HOLDS_WITH_REPORTS = 48;
  private static final int LIST_HOLDS_OF_PARTY = 49;
  private static final int LIST_WORKSPACES_WITH_PURGED = 73;

  // The tags of answers.
  private static final int HOLDS = 13;
  private static final int WORKSPACES = 14;
  private static final int ALLOTMENTS = 15;
  private static final int HOLDS_WITH_LIMITS = 20;
  private static final int HOLDS_WITH_REPORTS = 48;
  private static final int WORKSPACES_WITH_DELETED = 39;
  private static final int WORKSPACES_WITH_PURGED = 73;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof Request.ListHolds r && !r.party().isNone()) {
      r.party().write(out.u8(LIST_HOLDS_OF_PARTY).string(r.workspace()));
      out.varint(r.max());
    } else if (request instanceof Request.ListHolds r) {
      int plain = r.withLimits() ? LIST_HOLDS_WITH_LIMITS : LIST_HOLDS;
      r.position()
          .write(out.u8(r.withReports() ? LIST_HOLDS_WITH_REPORTS : plain).string(r.workspace()));
      out.varint(r.max());
    } else if (request instanceof Request.ReadAllotments r) {
      r.position().write(out.u8(READ_ALLOTMENTS).string(r.workspace()));
    } else if (request instanceof Request.ListWorkspaces r) {
      r.position().write(out.u8(r.withPurged() ? LIST_WORKSPACES_WITH_PURGED : LIST_WORKSPACES));
      out.varint(r.max());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case LIST_HOLDS, LIST_HOLDS_WITH_LIMITS, LIST_HOLDS_WITH_REPORTS ->
          new Request.ListHolds(
              Fields.readText(in),
              Position.read(in),
              in.upTo(Integer.MAX_VALUE),
              tag != LIST_HOLDS,
              tag == LIST_HOLDS_WITH_REPORTS);
      case LIST_HOLDS_OF_PARTY ->
          Request.ListHolds.of(Fields.readText(in), Party.read(in), in.upTo(Integer.MAX_VALUE));
      case READ_ALLOTMENTS -> new Request.ReadAllotments(Fields.readText(in), Position.read(in));
      case LIST_WORKSPACES, LIST_WORKSPACES_WITH_PURGED ->
          new Request.ListWorkspaces(
              Position.read(in), in.upTo(Integer.MAX_VALUE), tag != LIST_WORKSPACES);
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Holds a) {
      boolean withLimits = !a.holds().isEmpty() && a.holds().get(0).limits() != null;
      boolean withReports = withLimits && a.holds().get(0).reported() != null;
      out.u8(withReports ? HOLDS_WITH_REPORTS : withLimits ? HOLDS_WITH_LIMITS : HOLDS)
          .list(a.holds(), ListingCodec::writeOpenHold);
      out.optional(a.next(), Position::write);
    } else if (answer instanceof Answer.Workspaces a && !a.purged().isEmpty()) {
      writeWithDeleted(a, out.u8(WORKSPACES_WITH_PURGED));
      out.list(a.purged(), PurgedSpan::write);
    } else if (answer instanceof Answer.Workspaces a && !a.deleted().isEmpty()) {
      writeWithDeleted(a, out.u8(WORKSPACES_WITH_DELETED));
    } else if (answer instanceof Answer.Workspaces a) {
      out.u8(WORKSPACES).list(a.names(), Fields::writeString);
      out.optional(a.next(), Position::write);
    } else if (answer instanceof Answer.Allotments a) {
      out.u8(ALLOTMENTS).varint(a.range());
      out.list(a.shares(), (s, to) -> to.string(s.limit()).varint(s.free()).varint(s.used()));
      out.optional(a.next(), Position::write);
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case HOLDS, HOLDS_WITH_LIMITS, HOLDS_WITH_REPORTS -> readHolds(in, tag);
      case WORKSPACES ->
          new Answer.Workspaces(in.list(ByteReader::string), in.optional(Position::read));
      case WORKSPACES_WITH_DELETED, WORKSPACES_WITH_PURGED ->
          new Answer.Workspaces(
              in.list(ByteReader::string),
              in.list(ByteReader::string),
              in.optional(Position::read),
              tag == WORKSPACES_WITH_PURGED ? in.list(PurgedSpan::read) : List.of());
      case ALLOTMENTS ->
          new Answer.Allotments(
              in.varint(),
              in.list(from -> new Answer.Share(from.string(), from.varint(), from.varint())),
              in.optional(Position::read));
      default -> null;
    };
  }

  private static void writeWithDeleted(Answer.Workspaces page, ByteWriter out) {
    out.list(page.names(), Fields::writeString)
        .list(page.deleted(), Fields::writeString)
        .optional(page.next(), Position::write);
  }

  private static void writeOpenHold(Answer.OpenHold hold, ByteWriter out) {
    hold.amounts().write(out.string(hold.key()));
    out.varint(hold.decidedAtMs()).varint(hold.expiresAtMs());
    if (hold.limits() != null) {
      out.list(hold.limits(), Fields::writeString);
    }
    if (hold.reported() != null) {
      hold.reported().write(out);
    }
  }

  private static Answer readHolds(ByteReader in, int tag) {
    return new Answer.Holds(in.list(each -> readOpenHold(each, tag)), in.optional(Position::read));
  }

  private static Answer.OpenHold readOpenHold(ByteReader in, int tag) {
    return new Answer.OpenHold(
        in.string(),
        Amounts.read(in),
        in.varint(),
        in.varint(),
        tag != HOLDS ? in.list(ByteReader::string) : null,
        tag == HOLDS_WITH_REPORTS ? Amounts.read(in) : null);
  }
}
