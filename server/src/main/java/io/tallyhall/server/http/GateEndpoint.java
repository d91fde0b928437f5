package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.server.gateway.Gate;
import io.tallyhall.server.gateway.GateCall;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A charge that is given in headers, for a proxy that asks before it passes each request on. */
final class GateEndpoint {
  private static final AsciiString PREFIX = AsciiString.cached("Tallyhall-");
  private static final AsciiString WORKSPACE = AsciiString.cached("Tallyhall-Workspace");
  private static final AsciiString SUBJECT = AsciiString.cached("Tallyhall-Subject");
  private static final AsciiString MEMBER = AsciiString.cached("Tallyhall-Member");
  private static final AsciiString METER = AsciiString.cached("Tallyhall-Meter");
  private static final AsciiString AMOUNT = AsciiString.cached("Tallyhall-Amount");
  private static final AsciiString ATTEMPT = AsciiString.cached("Gate-Attempt");
  private static final List<CharSequence> HEADERS =
      List.of(WORKSPACE, METER, SUBJECT, AMOUNT, MEMBER, EpochHeader.NAME);

  private static final List<String> QUOTABLE = List.of("workspace", "subject", "member");

  private GateEndpoint() {}

  static void addTo(Routes routes, Gateways gateways, Metrics metrics) {
    Consumer<Status> counter = metrics.gatewayCalls("http");
    routes.add(
        "GET /v1/gate?deny&key_header&secret_header&attempt_header&unserved&quoted",
        GateEndpoint::refuse,
        call -> {
          HttpResponseStatus denial = denialCode(call.query("deny"));
          boolean unserved = call.flagQuery("unserved", false);
          gateways.pass(
              call.thread(),
              () -> read(call, unserved),
              call.token(),
              call.access(),
              call.forwarded()::callerWaits,
              answer -> {
                counter.accept(answer.answer().status());
                call.reply(respond(answer, denial));
              });
        });
    routes.add(
        "GET /v1/gate/attempt",
        call -> {
          FullHttpResponse response = Responses.ok(Map.of());
          response.headers().set(ATTEMPT, gateways.newId(call.thread()));
          call.reply(response);
        });
  }

  /** {@link Gateways} judges the calls whose token is in doubt. */
  private static @Nullable Answer refuse(Access access) {
    return access.equals(Tokens.IN_DOUBT) ? null : Routes.Guard.TOKEN.refuse(access);
  }

  private static HttpResponseStatus denialCode(@Nullable String deny) {
    return switch (deny == null ? "429" : deny) {
      case "429" -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case "403" -> HttpResponseStatus.FORBIDDEN;
      default -> throw new InvalidRequestException("deny must be 403 or 429");
    };
  }

  private static GateCall read(HttpCall call, boolean unserved) {
    HttpHeaders headers = call.headers();
    headers.iteratorCharSequence().forEachRemaining(header -> checkKnown(header.getKey()));
    String meter = required(headers, METER);
    Rules.checkName(METER.toString(), meter);
    String written = optional(headers, AMOUNT);
    Rules.check(
        written == null || TextForms.isDigits(written),
        "Tallyhall-Amount must be a whole number, written in digits");
    long amount = written == null ? 1 : Long.parseLong(written);
    Rules.checkAmount(AMOUNT.toString(), amount);
    List<String> quoted = quotedNames(call.query("quoted"));
    String workspace = name(headers, WORKSPACE, quoted.contains("workspace"));
    if (workspace == null) {
      throw missing(WORKSPACE);
    }
    boolean isAttempt = call.query("attempt_header") != null;
    return new GateCall(
        unserved
            ? GateCall.Kind.WITHDRAWAL
            : isAttempt ? GateCall.Kind.ATTEMPT : GateCall.Kind.CHARGE,
        workspace,
        Party.of(
            name(headers, SUBJECT, quoted.contains("subject")),
            name(headers, MEMBER, quoted.contains("member"))),
        Amounts.of(meter, amount),
        requestId(call, unserved));
  }

  private static List<String> quotedNames(@Nullable String given) {
    List<String> names = given == null ? List.of() : List.of(given.split(",", -1));
    Rules.check(QUOTABLE.containsAll(names), "quoted may list only workspace, subject and member");
    return names;
  }

  /** Quotes keep the spaces at its ends. Nothing is escaped in them, since a proxy could not. */
  private static @Nullable String name(HttpHeaders headers, AsciiString header, boolean isQuoted) {
    String value = only(headers, header);
    if (value == null || !isQuoted) {
      return checked(header, value);
    } else if (value.length() < 2 || !value.startsWith("\"") || !value.endsWith("\"")) {
      throw new InvalidRequestException(header + " must be in double quotes, as quoted says");
    }
    return value.length() == 2 ? null : checked(header, value.substring(1, value.length() - 1));
  }

  private static @Nullable String requestId(HttpCall call, boolean unserved) {
    String id = headerNamedBy(call, "key_header");
    String secret = headerNamedBy(call, "secret_header");
    Rules.check(id == null || secret == null, "give key_header or secret_header, and not both");
    Rules.check(!unserved || secret != null, "unserved needs secret_header");
    String attempt = headerNamedBy(call, "attempt_header");
    if (attempt != null) {
      Rules.check(id == null && secret == null, "attempt_header takes no other header's name");
      return attempt;
    }
    return secret == null ? id : GateCall.idFromSecret(secret);
  }

  private static @Nullable String headerNamedBy(HttpCall call, String parameter) {
    String name = call.query(parameter);
    if (name == null) {
      return null;
    }
    Rules.checkText(parameter, name);
    return required(call.headers(), name);
  }

  /** A misspelt amount would charge 1. */
  private static void checkKnown(CharSequence name) {
    if (!AsciiString.regionMatches(name, true, 0, PREFIX, 0, PREFIX.length())) {
      return;
    }
    for (CharSequence known : HEADERS) {
      if (AsciiString.contentEqualsIgnoreCase(known, name)) {
        return;
      }
    }
    throw new InvalidRequestException(
        JsonFields.shorten(name.toString()) + " is not a header of this call");
  }

  private static String required(HttpHeaders headers, CharSequence name) {
    String value = optional(headers, name);
    if (value == null) {
      throw missing(name);
    }
    return value;
  }

  private static InvalidRequestException missing(CharSequence name) {
    return new InvalidRequestException("the header " + name + " is required");
  }

  private static @Nullable String optional(HttpHeaders headers, CharSequence name) {
    return checked(name, only(headers, name));
  }

  private static @Nullable String checked(CharSequence name, @Nullable String value) {
    if (value != null) {
      Rules.checkText(name.toString(), value);
    }
    return value;
  }

  /** A second value may be a user's, which the proxy has failed to take out. */
  private static @Nullable String only(HttpHeaders headers, CharSequence name) {
    Iterator<String> values = headers.valueStringIterator(name);
    if (!values.hasNext()) {
      return null;
    }
    String value = TextForms.strictUtf8(name.toString(), values.next());
    if (values.hasNext()) {
      throw new InvalidRequestException(name + " must be given only once");
    }
    return value;
  }

  private static FullHttpResponse respond(GateAnswer told, HttpResponseStatus denial) {
    FullHttpResponse response = told.echo().reply(told.answer());
    HttpHeaders headers = response.headers().add(GateAnswer.STATUS_HEADER, told.status());
    told.forUser(headers::add);
    if (!told.key().isEmpty()) {
      headers.add(GateAnswer.KEY_HEADER, new AsciiString(told.key().getBytes(UTF_8), false));
    }
    if (told.answer().equals(Gate.WITHDRAWN)) {
      // The proxy need not try another node.
      return response.setStatus(HttpResponseStatus.ACCEPTED);
    } else if (told.answer().equals(Gate.STORED)) {
      // Of the codes at which nginx can try another node, this one says nothing else.
      return response.setStatus(HttpResponseStatus.INTERNAL_SERVER_ERROR);
    }
    return told.answer().status() == Status.DENIED ? response.setStatus(denial) : response;
  }
}
