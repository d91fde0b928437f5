package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.node.admission.HttpIntake;
import io.tallyhall.server.net.Sockets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one request and its thread's {@link HttpIntake} tell each other, before the body is parsed.
 */
final class Pacing {
  private static final String TIMEOUT_NAME = "Tallyhall-Timeout";
  private static final AsciiString TIMEOUT = AsciiString.cached(TIMEOUT_NAME);
  private static final AsciiString PACED = AsciiString.cached("tallyhall-paced");
  private static final AsciiString FULL = AsciiString.cached("tallyhall-full");
  private static final Pattern WORKSPACE = Pattern.compile("\"workspace\"\\s*+:\\s*+\"([^\"]*+)");
  private static final int PEEKED_BYTES = 1_024;

  private final HttpIntake intake;
  private int timeoutMs = HttpIntake.UNNAMED;
  private boolean isPaced;
  private HttpIntake.Arrival arrival = HttpIntake.Arrival.PLAIN;

  Pacing(HttpIntake intake) {
    this.intake = intake;
  }

  void read(HttpHeaders request) {
    String text = request.get(TIMEOUT);
    if (text != null) {
      long ms = TextForms.parseWhole(TIMEOUT_NAME, text);
      Rules.checkRange(TIMEOUT_NAME, ms, 1, Integer.MAX_VALUE);
      timeoutMs = (int) ms;
      isPaced = request.contains(PACED);
    }
  }

  /** Null if the request may run, as {@link #arrival} then says. */
  @Nullable FullHttpResponse refuse(Channel socket, byte[] body) {
    if (!intake.isImpatient(timeoutMs)) {
      arrival =
          timeoutMs == HttpIntake.UNNAMED ? arrival : new HttpIntake.Arrival(timeoutMs, 0, false);
      return null;
    }
    arrival = new HttpIntake.Arrival(timeoutMs, Sockets.sinceLastDataNanos(socket), isPaced);
    if (arrival.isStale()) {
      return busy("the request lay unread for longer than its timeout", 0);
    } else if (isPaced && !intake.givesTurn(timeoutMs, () -> firstWorkspaceIn(body))) {
      return busy("too many calls under way", intake.pauseMs(timeoutMs));
    }
    return null;
  }

  HttpIntake.Arrival arrival() {
    return arrival;
  }

  /** A stall is no sign that a workspace sends too much. */
  void tell(HttpHeaders response) {
    if (timeoutMs != HttpIntake.UNNAMED && (isPaced || !arrival.isStale())) {
      int calls = intake.callsInATurn();
      if (calls > 0) {
        response.setInt(FULL, calls);
      }
    }
  }

  private static FullHttpResponse busy(String why, long pauseMs) {
    String message = Answer.Retry.nothingCharged("busy: " + why);
    return Responses.of(new Answer.Retry(Status.BUSY, message, pauseMs, null));
  }

  private static String firstWorkspaceIn(byte[] body) {
    Matcher named =
        WORKSPACE.matcher(new String(body, 0, Math.min(body.length, PEEKED_BYTES), UTF_8));
    return named.find() ? named.group(1) : "";
  }
}
