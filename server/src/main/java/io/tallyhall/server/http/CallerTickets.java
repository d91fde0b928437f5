package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Lets an HTTP caller hold the ticket of its change itself. Then nothing between it and this node,
 * such as a proxy that keeps a hang-up back, can make the change come after a later one.
 */
final class CallerTickets {
  private static final String HEADER = "Tallyhall-Ticket";
  private static final String WANTED = "none";
  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,18}");
  private static final int DIGITS = 19;
  private static final String RESEND = "nothing changed yet; resend with the ticket in " + HEADER;

  /** A preference, so that a node of 0.5.0 ignores it and still gives a ticket. */
  private static final String PREFERENCE = "ticket-ok";

  /** Callers of 0.5.0 state no preference, and would take a 200 for the change itself. */
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "busy: " + RESEND, 0, null);

  private static final Answer REQUIRED =
      new Answer.Refused(
          Status.INVALID, "this change needs a ticket, so that no late copy is made: " + RESEND);

  private CallerTickets() {}

  static void change(HttpCall call, Request.LimitChange unkeyed) {
    String key = call.headerKey();
    Request.LimitChange change = key == null ? unkeyed : unkeyed.withKey(key);
    if (isWanted(call.headers())) {
      call.ask(
          change.ticketRequest(),
          answer ->
              call.reply(
                  answer instanceof Answer.Ticket(long number)
                      ? resendWith(call, number)
                      : Responses.of(answer)));
    } else {
      call.relay(change.withTicket(brought(call)));
    }
  }

  static boolean isWanted(HttpHeaders headers) {
    return headers.contains(HEADER) && headers.getAll(HEADER).equals(List.of(WANTED));
  }

  /** 0 if the caller has none. */
  static long brought(HttpCall call) {
    List<String> given = call.headers().getAll(HEADER);
    if (given.isEmpty() || isWanted(call.headers())) {
      return 0;
    }
    if (given.size() > 1 || !NUMBER.matcher(given.getFirst()).matches()) {
      throw new InvalidRequestException(HEADER + " must be given once, as none or a ticket");
    }
    return Long.parseUnsignedLong(given.getFirst());
  }

  /** Gives the tickets of many ranges as one, in which each has the same number of digits. */
  static void giveMany(HttpCall call, List<Request.TakeTicket> requests) {
    Rounds.ask(
        call,
        requests,
        _ -> false,
        answers -> {
          StringBuilder joined = new StringBuilder();
          for (Answer answer : answers) {
            if (!(answer instanceof Answer.Ticket(long number))) {
              call.reply(Responses.of(answer));
              return;
            }
            String digits = Long.toString(number);
            joined.repeat('0', DIGITS - digits.length()).append(digits);
          }
          call.reply(resendWith(call, joined.toString()));
        });
  }

  /** All 0 if the caller has none. */
  static long[] broughtMany(HttpCall call, int count) {
    List<String> given = call.headers().getAll(HEADER);
    if (given.isEmpty()) {
      return new long[count];
    }
    String joined = given.getFirst();
    if (given.size() > 1 || joined.length() != count * DIGITS || !joined.matches("[0-9]*+")) {
      throw new InvalidRequestException(
          HEADER + " must be given once, as none or the ticket for these subjects");
    }
    return IntStream.range(0, count)
        .mapToLong(i -> Long.parseUnsignedLong(joined, i * DIGITS, (i + 1) * DIGITS, 10))
        .toArray();
  }

  /** For a caller that asked for a ticket, or that did not and must have one. */
  static FullHttpResponse resendWith(HttpCall call, long ticket) {
    return resendWith(call, Long.toString(ticket));
  }

  private static FullHttpResponse resendWith(HttpCall call, String ticket) {
    if (!isWanted(call.headers())) {
      return refusal(REQUIRED, ticket).setStatus(HttpResponseStatus.PRECONDITION_REQUIRED);
    } else if (!call.headers().containsValue("Prefer", PREFERENCE, true)) {
      return refusal(BUSY, ticket);
    }
    return Responses.json(
        HttpResponseStatus.OK.code(),
        json -> {
          json.writeStringField("status", "ticket");
          json.writeStringField("message", RESEND);
          json.writeStringField("ticket", ticket);
        });
  }

  private static FullHttpResponse refusal(Answer answer, String ticket) {
    return Responses.of(
        answer,
        json -> {
          new AnswerJson(json).write(answer);
          json.writeStringField("ticket", ticket);
        });
  }
}
