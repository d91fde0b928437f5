package io.tallyhall.routing;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;

/**
 * The first half of an extension. It reads the leader's time once for the whole call, so that all
 * attempts ask for the same expiry and a late one changes nothing.
 */
final class TimeWait implements AttemptListener {
  private final Call call;
  private final Scheduler scheduler;
  private final TicketWait.Sender attempt;
  private boolean replaced;

  TimeWait(Call call, Scheduler scheduler, TicketWait.Sender attempt) {
    this.call = call;
    this.scheduler = scheduler;
    this.attempt = attempt;
  }

  @Override
  public void overdue() {
    replaced = true;
    attempt.overdue();
  }

  @Override
  public void answered(Answer answer) {
    if (!(answer instanceof Answer.Time time)) {
      attempt.endUnsent(answer.status() == Status.UNKNOWN ? Router.NEVER_SENT : answer);
      return;
    }
    // Before cluster format 6 the time is 0, and each attempt counts from its arrival.
    if (!call.hasReadTime && time.timeMs() > 0) {
      call.request = ((Request.Decide) call.request).countingFrom(time.timeMs());
    }
    call.hasReadTime = true;
    long remainingMs = call.remainingMs(scheduler.nanos());
    // Copies of an extension take turns at its key, so over slow links more would only delay it.
    if (replaced || call.hasEnded() || call.isRejected() || remainingMs <= 0) {
      attempt.endUnsent(Router.NEVER_SENT);
    } else {
      attempt.send(call.request, remainingMs);
    }
  }
}
