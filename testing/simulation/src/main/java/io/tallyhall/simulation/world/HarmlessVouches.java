package io.tallyhall.simulation.world;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.node.NodeSettings;

/**
 * After a vouch, a range refuses the unknown keys that were first sent before it. A run's faults
 * leave a vouch nothing to lose, so its callers send those keys again with a later time, as an
 * operator who knows that would have them do. The audits then see if one is decided twice.
 */
public final class HarmlessVouches {
  private static final long SURELY_REMEMBERED_MS = NodeSettings.MIN_RETENTION_MS - 1_000;
  private static final Answer SEND_AGAIN = new Answer.Retry(Status.BUSY, "sent too early", 0, null);

  private final World world;
  private final long foundedAtMs;
  private boolean anyWasGiven;
  private long refusedUntilMs;

  HarmlessVouches(World world) {
    this.world = world;
    this.foundedAtMs = world.epochMillis();
  }

  public void noteOne() {
    anyWasGiven = true;
  }

  public Request redated(Request request) {
    return request instanceof Request.Decide decide
            && isRemembered(decide)
            && decide.firstSentAtMs() < refusedUntilMs
        ? decide.firstSentAt(refusedUntilMs)
        : request;
  }

  public Answer excused(Request request, Answer answer) {
    if (anyWasGiven
        && request instanceof Request.Decide decide
        && isRemembered(decide)
        && answer instanceof Answer.Refused refused
        && refused.message().contains("before a vouch")) {
      world.reached("a key from before a vouch was refused");
      refusedUntilMs = world.epochMillis();
      return SEND_AGAIN;
    }
    return answer;
  }

  private boolean isRemembered(Request.Decide decide) {
    return decide.firstSentAtMs()
        >= Math.max(foundedAtMs, world.epochMillis() - SURELY_REMEMBERED_MS);
  }
}
