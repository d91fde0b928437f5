package io.tallyhall.wire;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** A request as a tag and its fields. Tags below 16 are for the {@link Op} of a decision. */
public final class RequestCodec {
  /** Begins the refusal of an unknown request, in every release. Callers look for it. */
  public static final String UNKNOWN_TAG = "no request has the tag ";

  private static final Op[] OPS = Op.values();
  private static final int READ_USAGE = 16;
  private static final int PUT_LIMIT = 17;
  private static final int DELETE_LIMIT = 18;
  private static final int LIST_LIMITS = 19;
  private static final int GRANT = 20;
  private static final int LIST_HOLDS = 21;
  private static final int READ_ALLOTMENTS = 22;
  private static final int LIST_WORKSPACES = 23;
  private static final int FIND_ROUTES = 24;
  private static final int FIND_GRANTS = 25;
  private static final int READ_USAGE_BY_KIND = 26;
  private static final int LIST_HOLDS_WITH_LIMITS = 27;
  private static final int TAKE_TICKET = 28;
  private static final int RELAY = 29;

  /** Clients of 0.5.0 send this. Its id is ignored. */
  private static final int EXTEND_WITH_ID = 30;

  private static final int ASK_TIME = 31;
  private static final int EXTEND_FROM = 32;

  private RequestCodec() {}

  public static void write(Request request, ByteWriter out) {
    if (request instanceof Request.Decide r && r.fromMs() != 0) {
      r.write(out.u8(EXTEND_FROM));
      out.varint(r.fromMs());
    } else if (request instanceof Request.Decide r) {
      r.write(out.u8(r.asksTime() ? ASK_TIME : r.op().ordinal()));
    } else if (request instanceof Request.ReadUsage r) {
      boolean byKind = r.ended() != null && !r.ended().kinds().isEmpty();
      out.u8(byKind ? READ_USAGE_BY_KIND : READ_USAGE).string(r.workspace());
      Fields.writeOptional(r.atMs(), out, Fields::writeNumber);
      out.bool(r.includeDeleted());
      Fields.writeOptional(
          r.ended(), out, byKind ? UsageWindow::writeWithKinds : UsageWindow::write);
    } else if (request instanceof Request.PutLimit r) {
      r.spec().write(out.u8(PUT_LIMIT).string(r.workspace()).string(r.name()));
      Fields.writeOptional(r.ifVersion(), out.varint(r.size()), Fields::writeNumber);
      out.fixed64(r.changeId());
      writeTicket(r, out.bool(r.replace()).string(r.key()));
    } else if (request instanceof Request.DeleteLimit r) {
      out.u8(DELETE_LIMIT).string(r.workspace()).string(r.name());
      Fields.writeOptional(r.ifVersion(), out, Fields::writeNumber);
      out.fixed64(r.changeId());
      writeTicket(r, out.string(r.key()));
    } else if (request instanceof Request.Relay r) {
      write(r.request(), out.u8(RELAY));
    } else if (request instanceof Request.TakeTicket r) {
      out.u8(TAKE_TICKET).string(r.workspace());
    } else if (request instanceof Request.ListLimits r) {
      out.u8(LIST_LIMITS).string(r.workspace());
    } else if (request instanceof Request.Grant r) {
      out.u8(GRANT).string(r.workspace()).string(r.name()).string(r.key()).varint(r.amount());
    } else if (request instanceof Request.ListHolds r) {
      r.position()
          .write(
              out.u8(r.withLimits() ? LIST_HOLDS_WITH_LIMITS : LIST_HOLDS).string(r.workspace()));
      out.varint(r.max());
    } else if (request instanceof Request.ReadAllotments r) {
      r.position().write(out.u8(READ_ALLOTMENTS).string(r.workspace()));
    } else if (request instanceof Request.ListWorkspaces r) {
      r.position().write(out.u8(LIST_WORKSPACES));
      out.varint(r.max());
    } else if (request instanceof Request.FindRoutes r) {
      r.position().write(out.u8(FIND_ROUTES));
    } else if (request instanceof Request.FindGrants r) {
      out.u8(FIND_GRANTS).string(r.workspace()).string(r.key());
    } else {
      throw new AssertionError("no encoding for " + request);
    }
  }

  /** Throws {@link MalformedException} or {@link InvalidRequestException} on bad bytes. */
  public static Request read(ByteReader in) {
    int tag = in.u8();
    return tag == RELAY ? new Request.Relay(read(in.u8(), in)) : read(tag, in);
  }

  private static Request read(int tag, ByteReader in) {
    if (tag < OPS.length) {
      return Request.Decide.read(OPS[tag], in);
    }
    return switch (tag) {
      case READ_USAGE, READ_USAGE_BY_KIND ->
          new Request.ReadUsage(
              text(in),
              optionalNumber(in),
              in.bool(),
              Fields.readOptional(
                  in, tag == READ_USAGE ? UsageWindow::read : UsageWindow::readWithKinds));
      case PUT_LIMIT ->
          new Request.PutLimit(
              text(in),
              in.string(),
              LimitSpec.read(in),
              in.varint(),
              optionalNumber(in),
              in.fixed64(),
              in.bool(),
              text(in),
              readTicket(in));
      case DELETE_LIMIT ->
          new Request.DeleteLimit(
              text(in), in.string(), optionalNumber(in), in.fixed64(), text(in), readTicket(in));
      case EXTEND_WITH_ID -> {
        Request extend = Request.Decide.read(Op.EXTEND, in);
        in.skip(Long.BYTES);
        yield extend;
      }
      case ASK_TIME -> Request.Decide.read(Op.EXTEND, in).askingTime();
      case EXTEND_FROM -> Request.Decide.read(Op.EXTEND, in).countingFrom(in.varint());
      case TAKE_TICKET -> new Request.TakeTicket(text(in));
      case LIST_LIMITS -> new Request.ListLimits(text(in));
      case GRANT -> new Request.Grant(text(in), in.string(), text(in), in.varint());
      case LIST_HOLDS, LIST_HOLDS_WITH_LIMITS ->
          new Request.ListHolds(
              text(in), Position.read(in), in.upTo(Integer.MAX_VALUE), tag != LIST_HOLDS);
      case READ_ALLOTMENTS -> new Request.ReadAllotments(text(in), Position.read(in));
      case LIST_WORKSPACES ->
          new Request.ListWorkspaces(Position.read(in), in.upTo(Integer.MAX_VALUE));
      case FIND_ROUTES -> new Request.FindRoutes(Position.read(in));
      case FIND_GRANTS -> new Request.FindGrants(text(in), text(in));
      default -> throw new MalformedException(UNKNOWN_TAG + tag);
    };
  }

  /** Reads only the tag. If it is a decision's, the workspace comes next. */
  public static @Nullable Op readOp(ByteReader in) {
    int tag = in.u8();
    if (tag >= EXTEND_WITH_ID && tag <= EXTEND_FROM) {
      return Op.EXTEND;
    }
    return tag < OPS.length ? OPS[tag] : null;
  }

  /** Bytes left over would be a field that this version does not know, and must not ignore. */
  static Request readWhole(ByteReader in) {
    Request request = read(in);
    if (in.remaining() > 0) {
      throw new MalformedException("the request has bytes after its last field");
    }
    return request;
  }

  private static void writeTicket(Request.LimitChange change, ByteWriter out) {
    if (change.ticket() != 0) {
      out.fixed64(change.ticket());
    }
  }

  private static long readTicket(ByteReader in) {
    return in.remaining() < Long.BYTES ? 0 : in.fixed64();
  }

  private static @Nullable Long optionalNumber(ByteReader in) {
    return Fields.readOptional(in, ByteReader::varint);
  }

  private static String text(ByteReader in) {
    return Rules.decode(in.bytes());
  }
}
