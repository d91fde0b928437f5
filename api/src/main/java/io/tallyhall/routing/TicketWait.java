package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;

/**
 * The first half of an attempt at a limit change. It takes a ticket, and lets the change go only if
 * its caller still waits after that. So whatever the caller changes after giving up has a later
 * ticket, and stays. Nothing is in doubt until the change itself is sent.
 */
record TicketWait(Call call, Request.LimitChange change, Scheduler scheduler, Sender attempt)
    implements AttemptListener {
  /** The attempt that waits. */
  interface Sender {
    void send(Request request, long remainingMs);

    void endUnsent(Answer why);

    void overdue();
  }

  @Override
  public void overdue() {
    attempt.overdue();
  }

  @Override
  public void answered(Answer answer) {
    if (answer instanceof Answer.Ticket ticket) {
      scheduler.afterReadingSockets(() -> sendIfWanted(ticket.number()));
    } else {
      attempt.endUnsent(answer.status() == Status.UNKNOWN ? Router.NEVER_SENT : answer);
    }
  }

  private void sendIfWanted(long ticket) {
    long remainingMs = call.remainingMs(scheduler.nanos());
    if (call.hasEnded() || call.isRejected() || remainingMs <= 0) {
      attempt.endUnsent(Router.NEVER_SENT);
    } else {
      attempt.send(change.withTicket(ticket), remainingMs);
    }
  }
}
