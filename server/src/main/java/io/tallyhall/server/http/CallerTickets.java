package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Lets an HTTP caller hold the ticket of its change itself. Then nothing between it and this node,
 * such as a proxy that keeps a hang-up back, can make the change come after a later one.
 */
final class CallerTickets {
  private static final String HEADER = "Tallyhall-Ticket";
  private static final String WANTED = "none";
  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,18}");
  private static final Answer RESEND =
      new Answer.Retry(
          Status.BUSY, "busy: nothing changed yet; resend with the ticket in " + HEADER, 0, null);

  private CallerTickets() {}

  static void change(HttpCall call, Request.LimitChange change) {
    if (isWanted(call)) {
      call.ask(new Request.TakeTicket(change.workspace()), answer -> taken(call, change, answer));
    } else {
      call.relay(change.withTicket(brought(call)));
    }
  }

  static boolean isWanted(HttpCall call) {
    return isWanted(call.headers());
  }

  static boolean isWanted(HttpHeaders headers) {
    return headers.contains(HEADER) && headers.getAll(HEADER).equals(List.of(WANTED));
  }

  /** 0 if the caller has none. */
  static long brought(HttpCall call) {
    List<String> given = call.headers().getAll(HEADER);
    if (given.isEmpty() || isWanted(call)) {
      return 0;
    }
    if (given.size() > 1 || !NUMBER.matcher(given.getFirst()).matches()) {
      throw new InvalidRequestException(HEADER + " must be given once, as none or a ticket");
    }
    return Long.parseUnsignedLong(given.getFirst());
  }

  private static void taken(HttpCall call, Request.LimitChange change, Answer answer) {
    if (answer instanceof Answer.Ticket(long number) && number != 0) {
      call.reply(resendWith(number));
    } else if (answer instanceof Answer.Ticket) {
      // There are no tickets while a node of 0.4.0 runs.
      call.relay(change);
    } else {
      call.reply(Responses.of(answer));
    }
  }

  static FullHttpResponse resendWith(long ticket) {
    return Responses.of(
        RESEND,
        json -> {
          new AnswerJson(json).write(RESEND);
          json.writeStringField("ticket", Long.toString(ticket));
        });
  }
}
