package io.tallyhall.bench.caller;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.SubjectKey;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Charges as a proxy makes them. The key goes as its request id, so that the audit can follow it.
 */
final class GateRequests {
  private GateRequests() {}

  /** Null if no proxy could make that request. */
  static Request.@Nullable Decide asProxied(Request request) {
    return request instanceof Request.Decide charge
            && charge.op() == Op.CHARGE
            && !charge.finishOnly()
            && charge.labels().isEmpty()
            && SubjectKey.of(charge.party(), idOf(charge)).equals(charge.key())
        ? charge
        : null;
  }

  /** Gives each name that the charge has, under its key in a descriptor. */
  static void names(Request.Decide charge, BiConsumer<String, String> entry) {
    entry.accept("workspace", charge.workspace());
    String subject = charge.party().subject();
    if (subject != null) {
      entry.accept("subject", subject);
    }
    String member = charge.party().member();
    if (member != null) {
      entry.accept("member", member);
    }
  }

  static String idOf(Request.Decide charge) {
    return charge.key().substring(charge.key().lastIndexOf('/') + 1);
  }

  /** Null unless the request can be a {@code GET /v1/gate}. */
  static @Nullable FullHttpRequest overHttp(Request request) {
    Request.Decide charge = asProxied(request);
    if (charge == null || charge.amounts().size() != 1) {
      return null;
    }
    var call =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/gate?key_header=x-request-id");
    names(charge, (name, value) -> call.headers().add("tallyhall-" + name, utf8(value)));
    call.headers()
        .add("x-request-id", utf8(idOf(charge)))
        .add("tallyhall-meter", charge.amounts().meter(0))
        .add("tallyhall-amount", charge.amounts().value(0));
    return call;
  }

  private static AsciiString utf8(String text) {
    return new AsciiString(text.getBytes(UTF_8), false);
  }
}
