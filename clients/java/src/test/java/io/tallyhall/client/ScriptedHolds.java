package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;

/** What a sound cluster says to a scope, and what a scope has sent. */
final class ScriptedHolds {
  static final Request.Decide RESERVE = Request.Decide.reserve("w", "k", tokens(9), 60_000);
  static final Answer BUSY = new Answer.Retry(Status.BUSY, "busy", 50, null);
  static final Answer RELEASED = new Answer.Conflict("released", HoldState.RELEASED);

  private ScriptedHolds() {}

  /** Holds are admitted at 1 ms, and records at 2. */
  static Answer agree(Request request) {
    Request.Decide call = (Request.Decide) request;
    long expiresAtMs = System.currentTimeMillis() + call.ttlMs();
    Answer.HoldView open = new Answer.HoldView(HoldState.OPEN, expiresAtMs);
    return switch (call.op()) {
      case REPORT ->
          call.isFinal()
              ? new Answer.Committed(call.amounts(), Amounts.NONE, false)
              : new Answer.Reported(call.amounts(), open, null, null);
      case RECORD -> new Answer.Committed(call.amounts(), Amounts.NONE, false, 2L);
      case RELEASE -> new Answer.Closed(Status.RELEASED, false);
      case EXTEND -> new Answer.Extended(expiresAtMs);
      default -> new Answer.Allowed(1, open, false);
    };
  }

  static boolean isFinal(Request request) {
    return ((Request.Decide) request).isFinal();
  }

  static Op op(Request request) {
    return ((Request.Decide) request).op();
  }

  /** Without the calls that only time causes. */
  static List<Request.Decide> bills(ScriptedNode node) {
    return node.received.stream()
        .map(Request.Decide.class::cast)
        .filter(call -> call.isFinal() || call.op() == Op.RECORD || call.op() == Op.RELEASE)
        .toList();
  }

  static List<String> billed(ScriptedNode node) {
    return bills(node).stream()
        .map(bill -> bill.op() + " " + bill.amounts().get("tokens"))
        .toList();
  }

  static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
