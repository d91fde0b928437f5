package io.tallyhall.routing;

import io.tallyhall.api.Answer;

/**
 * Hears an attempt at a PUT that has left fields out. A node of release 0.6.0 refuses that unread,
 * so the attempt goes on in the form that such a node knows.
 */
final class OlderNodeFallback implements AttemptListener {
  private final AttemptListener listener;
  private final Runnable sendOlderForm;
  private boolean overdue;

  OlderNodeFallback(AttemptListener listener, Runnable sendOlderForm) {
    this.listener = listener;
    this.sendOlderForm = sendOlderForm;
  }

  @Override
  public void answered(Answer answer) {
    if (!overdue && Refusals.lacksTheRequest(answer)) {
      sendOlderForm.run();
    } else {
      listener.answered(answer);
    }
  }

  @Override
  public void overdue() {
    overdue = true;
    listener.overdue();
  }
}
