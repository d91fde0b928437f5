package io.tallyhall.wire;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** An answer as a tag and its fields. */
public final class AnswerCodec {
  private static final Status[] STATUSES = Status.values();
  private static final HoldState[] HOLD_STATES = HoldState.values();
  private static final int ALLOWED = 0;
  private static final int DENIED = 1;
  private static final int COMMITTED = 2;
  private static final int CLOSED = 3;
  private static final int EXTENDED = 4;
  private static final int CONFLICT = 5;
  private static final int FOUND = 6;
  private static final int RETRY = 7;
  private static final int REFUSED = 8;
  private static final int GRANTED = 9;
  private static final int USAGE = 10;
  private static final int LIMIT = 11;
  private static final int LIMITS = 12;
  private static final int HOLDS = 13;
  private static final int WORKSPACES = 14;
  private static final int ALLOTMENTS = 15;
  private static final int ROUTES = 16;
  private static final int GRANTS = 17;
  private static final int HOLDS_WITH_LIMITS = 20;
  private static final int TICKET = 21;
  private static final int REPORTED = 22;
  private static final int NO_LIMIT_ON_METER = 23;
  private static final int TIME = 24;
  private static final int USAGE_UNDER_A_CUT = 25;

  /** The frame's last {@code Retry} again, with another delay. Only within a frame. */
  static final int SAME_RETRY = 18;

  /** Not an answer, but sent among them. */
  static final int FLOW_CONTROL = 19;

  private AnswerCodec() {}

  public static void write(Answer answer, ByteWriter out) {
    write(answer, Hello.VERSION, out);
  }

  /** Leaves out what a client of that protocol version cannot read. */
  static void write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Allowed a) {
      out.u8(ALLOWED).varint(a.decidedAtMs());
      Fields.writeOptional(a.hold(), out, AnswerCodec::writeHold);
      out.bool(a.replayed());
    } else if (answer instanceof Answer.Denied a) {
      out.u8(DENIED).varint(a.decidedAtMs()).string(a.limit());
      out.varint(a.resetsAtMs()).bool(a.replayed());
    } else if (answer instanceof Answer.Committed a) {
      a.amounts().write(out.u8(COMMITTED));
      a.shortfall().write(out);
      out.bool(a.replayed());
      Fields.writeOptional(a.decidedAtMs(), out, Fields::writeNumber);
    } else if (answer instanceof Answer.Closed a) {
      out.u8(CLOSED).u8(a.status().ordinal()).bool(a.replayed());
    } else if (answer instanceof Answer.Reported a) {
      a.amounts().write(out.u8(REPORTED));
      writeHold(a.hold(), out);
      Fields.writeOptional(a.grown(), out, (grown, to) -> to.bool(grown));
      Fields.writeOptional(a.decidedAtMs(), out, Fields::writeNumber);
    } else if (answer instanceof Answer.Extended a) {
      out.u8(EXTENDED).varint(a.expiresAtMs());
    } else if (answer instanceof Answer.Conflict a) {
      out.u8(CONFLICT).string(a.message());
      Fields.writeOptional(a.hold(), out, (state, to) -> to.u8(state.ordinal()));
    } else if (answer instanceof Answer.Found a) {
      a.amounts().write(out.u8(FOUND).u8(a.decision().ordinal()));
      Fields.writeOptional(a.hold(), out.varint(a.decidedAtMs()), AnswerCodec::writeHold);
      a.committed().write(out);
      a.shortfall().write(out);
      Fields.writeOptional(a.limit(), out, Fields::writeString);
    } else if (answer instanceof Answer.Retry a) {
      out.u8(RETRY).u8(a.status().ordinal()).string(a.message()).varint(a.retryAfterMs());
      Fields.writeOptional(a.route(), out, AnswerCodec::writeRoute);
    } else if (answer instanceof Answer.Refused a
        && a.meter() != null
        && version > Hello.OLDEST_VERSION) {
      out.u8(NO_LIMIT_ON_METER).string(a.message()).string(a.meter());
    } else if (answer instanceof Answer.Refused a) {
      out.u8(REFUSED).u8(a.status().ordinal()).string(a.message());
    } else if (answer instanceof Answer.Granted a) {
      out.u8(GRANTED).varint(a.amount()).varint(a.periodStartMs()).bool(a.replayed());
    } else {
      writeRead(answer, version, out);
    }
  }

  private static void writeRead(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Usage a
        && version > Hello.OLDEST_VERSION
        && a.limits().stream().anyMatch(row -> row.falling() > 0)) {
      out.u8(USAGE_UNDER_A_CUT)
          .list(a.limits(), (row, to) -> writeUsage(row, to).varint(row.falling()));
    } else if (answer instanceof Answer.Usage a) {
      out.u8(USAGE).list(a.limits(), AnswerCodec::writeUsage);
    } else if (answer instanceof Answer.Limit a) {
      writeLimit(a, out.u8(LIMIT));
    } else if (answer instanceof Answer.Limits a) {
      out.u8(LIMITS).list(a.limits(), AnswerCodec::writeLimit);
    } else if (answer instanceof Answer.Holds a) {
      boolean withLimits = !a.holds().isEmpty() && a.holds().get(0).limits() != null;
      out.u8(withLimits ? HOLDS_WITH_LIMITS : HOLDS).list(a.holds(), AnswerCodec::writeOpenHold);
      Fields.writeOptional(a.next(), out, Position::write);
    } else if (answer instanceof Answer.Workspaces a) {
      out.u8(WORKSPACES).list(a.names(), Fields::writeString);
      Fields.writeOptional(a.next(), out, Position::write);
    } else if (answer instanceof Answer.Allotments a) {
      out.u8(ALLOTMENTS).varint(a.range());
      out.list(a.shares(), (s, to) -> to.string(s.limit()).varint(s.free()).varint(s.used()));
      Fields.writeOptional(a.next(), out, Position::write);
    } else if (answer instanceof Answer.Routes a) {
      out.u8(ROUTES).list(a.routes(), AnswerCodec::writeRoute);
    } else if (answer instanceof Answer.Ticket a) {
      out.u8(TICKET).fixed64(a.number());
    } else if (answer instanceof Answer.Time a) {
      out.u8(TIME).varint(a.timeMs());
    } else if (answer instanceof Answer.Grants a) {
      out.u8(GRANTS).list(a.grants(), AnswerCodec::writeGrant);
    } else {
      throw new AssertionError("no encoding for " + answer);
    }
  }

  /** Throws {@link MalformedException} or {@link InvalidRequestException} on bad bytes. */
  public static Answer read(ByteReader in) {
    return read(in.u8(), in);
  }

  static Answer read(int tag, ByteReader in) {
    return switch (tag) {
      case ALLOWED -> new Answer.Allowed(in.varint(), readHold(in), in.bool());
      case DENIED -> new Answer.Denied(in.varint(), in.string(), in.varint(), in.bool());
      case COMMITTED ->
          new Answer.Committed(
              Amounts.read(in),
              Amounts.read(in),
              in.bool(),
              Fields.readOptional(in, ByteReader::varint));
      case CLOSED -> new Answer.Closed(in.oneOf(STATUSES), in.bool());
      case REPORTED ->
          new Answer.Reported(
              Amounts.read(in),
              new Answer.HoldView(in.oneOf(HOLD_STATES), in.varint()),
              Fields.readOptional(in, ByteReader::bool),
              Fields.readOptional(in, ByteReader::varint));
      case NO_LIMIT_ON_METER -> new Answer.Refused(Status.NO_LIMIT, in.string(), in.string());
      case EXTENDED -> new Answer.Extended(in.varint());
      case CONFLICT -> new Answer.Conflict(in.string(), in.bool() ? in.oneOf(HOLD_STATES) : null);
      case FOUND ->
          new Answer.Found(
              in.oneOf(STATUSES),
              Amounts.read(in),
              in.varint(),
              readHold(in),
              Amounts.read(in),
              Amounts.read(in),
              Fields.readOptional(in, ByteReader::string));
      case RETRY ->
          new Answer.Retry(
              in.oneOf(STATUSES),
              in.string(),
              in.varint(),
              Fields.readOptional(in, AnswerCodec::readRoute));
      case REFUSED -> new Answer.Refused(in.oneOf(STATUSES), in.string());
      case GRANTED -> new Answer.Granted(in.varint(), in.varint(), in.bool());
      case USAGE, USAGE_UNDER_A_CUT ->
          new Answer.Usage(in.list(row -> readUsage(row, tag != USAGE)));
      case LIMIT -> readLimit(in);
      case LIMITS -> new Answer.Limits(in.list(AnswerCodec::readLimit));
      case HOLDS -> readHolds(in, false);
      case HOLDS_WITH_LIMITS -> readHolds(in, true);
      case WORKSPACES -> new Answer.Workspaces(in.list(ByteReader::string), readNext(in));
      case ALLOTMENTS ->
          new Answer.Allotments(
              in.varint(),
              in.list(from -> new Answer.Share(from.string(), from.varint(), from.varint())),
              readNext(in));
      case ROUTES -> new Answer.Routes(in.list(AnswerCodec::readRoute));
      case TICKET -> new Answer.Ticket(in.fixed64());
      case TIME -> new Answer.Time(in.varint());
      case GRANTS -> new Answer.Grants(in.list(AnswerCodec::readGrant));
      default -> throw new MalformedException("no answer has the tag " + tag);
    };
  }

  private static void writeHold(Answer.HoldView hold, ByteWriter out) {
    out.u8(hold.state().ordinal()).varint(hold.expiresAtMs());
  }

  private static Answer.@Nullable HoldView readHold(ByteReader in) {
    return in.bool() ? new Answer.HoldView(in.oneOf(HOLD_STATES), in.varint()) : null;
  }

  private static void writeOpenHold(Answer.OpenHold hold, ByteWriter out) {
    hold.amounts().write(out.string(hold.key()));
    out.varint(hold.decidedAtMs()).varint(hold.expiresAtMs());
    if (hold.limits() != null) {
      out.list(hold.limits(), Fields::writeString);
    }
  }

  private static Answer readHolds(ByteReader in, boolean withLimits) {
    return new Answer.Holds(in.list(each -> readOpenHold(each, withLimits)), readNext(in));
  }

  private static Answer.OpenHold readOpenHold(ByteReader in, boolean withLimits) {
    return new Answer.OpenHold(
        in.string(),
        Amounts.read(in),
        in.varint(),
        in.varint(),
        withLimits ? in.list(ByteReader::string) : null);
  }

  private static void writeLimit(Answer.Limit limit, ByteWriter out) {
    limit.spec().write(out.string(limit.name()));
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

  private static ByteWriter writeUsage(LimitUsage usage, ByteWriter out) {
    out.string(usage.name()).string(usage.meter());
    out.varint(usage.limit()).varint(usage.used()).varint(usage.held()).varint(usage.nextLimit());
    out.varint(usage.periodStartMs()).varint(usage.periodEndMs()).bool(usage.closed());
    out.bool(usage.deleted());
    return out.varint(usage.overage());
  }

  private static LimitUsage readUsage(ByteReader in, boolean underACut) {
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
        underACut ? in.varint() : 0);
  }

  private static void writeRoute(Route route, ByteWriter out) {
    route.bounds().write(out.varint(route.range()));
    out.varint(route.generation()).varint(route.term());
    Fields.writeOptional(route.leader(), out, Fields::writeString);
    out.list(route.replicas(), Fields::writeString);
  }

  private static Route readRoute(ByteReader in) {
    long range = in.varint();
    Bounds bounds = Bounds.read(in);
    if (bounds.first().compareTo(bounds.last()) > 0) {
      throw new MalformedException("a route ends before it begins");
    }
    return new Route(
        range,
        bounds,
        in.varint(),
        in.varint(),
        Fields.readOptional(in, ByteReader::string),
        in.list(ByteReader::string));
  }

  private static @Nullable Position readNext(ByteReader in) {
    return Fields.readOptional(in, Position::read);
  }
}
