package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** Routes, relays and the polls of replicas, and the refusals that any request can get. */
final class RoutingCodec implements FeatureCodec {
  private static final Status[] STATUSES = Status.values();

  // The tags of requests.
  private static final int FIND_ROUTES = 24;
  static final int RELAY = 29;
  private static final int CONFIRM_HOLD = 210;

  // The tags of answers.
  private static final int RETRY = 7;
  private static final int REFUSED = 8;
  private static final int ROUTES = 16;
  private static final int NO_LIMIT_ON_METER = 23;
  private static final int CONFIRMATION = 210;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof Request.Relay r) {
      RequestCodec.write(r.request(), out.u8(RELAY));
    } else if (request instanceof Request.FindRoutes r) {
      r.position().write(out.u8(FIND_ROUTES));
    } else if (request instanceof Request.ConfirmHold r) {
      r.position().write(out.u8(CONFIRM_HOLD).string(r.workspace()));
      out.varint(r.range()).varint(r.expiresAtMs());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case FIND_ROUTES -> new Request.FindRoutes(Position.read(in));
      case CONFIRM_HOLD ->
          new Request.ConfirmHold(Fields.readText(in), Position.read(in), in.varint(), in.varint());
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Retry a) {
      out.u8(RETRY).u8(a.status().ordinal()).string(a.message()).varint(a.retryAfterMs());
      out.optional(a.route(), RoutingCodec::writeRoute);
    } else if (answer instanceof Answer.Refused a && a.meter() != null) {
      out.u8(NO_LIMIT_ON_METER).string(a.message()).string(a.meter());
    } else if (answer instanceof Answer.Refused a) {
      out.u8(REFUSED).u8(a.status().ordinal()).string(a.message());
    } else if (answer instanceof Answer.Routes a) {
      out.u8(ROUTES).list(a.routes(), RoutingCodec::writeRoute);
    } else if (answer instanceof Answer.Confirmation a) {
      out.u8(CONFIRMATION).fixed64(a.voter()).fixed64(a.roster()).u8(a.majority());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case NO_LIMIT_ON_METER -> new Answer.Refused(Status.NO_LIMIT, in.string(), in.string());
      case RETRY ->
          new Answer.Retry(
              in.oneOf(STATUSES), in.string(), in.varint(), in.optional(RoutingCodec::readRoute));
      case REFUSED -> new Answer.Refused(in.oneOf(STATUSES), in.string());
      case CONFIRMATION -> new Answer.Confirmation(in.fixed64(), in.fixed64(), in.u8());
      case ROUTES -> new Answer.Routes(in.list(RoutingCodec::readRoute));
      default -> null;
    };
  }

  private static void writeRoute(Route route, ByteWriter out) {
    route.bounds().write(out.varint(route.range()));
    out.varint(route.generation()).varint(route.term());
    out.optional(route.leader(), Fields::writeString);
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
        in.optional(ByteReader::string),
        in.list(ByteReader::string));
  }
}
