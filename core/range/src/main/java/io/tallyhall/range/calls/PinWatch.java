package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.HoldTerms;
import io.tallyhall.ledger.SubjectCommand;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.storage.KeyRecords;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that may end a key whose binding is pinned. If it does, it tells the binding's range,
 * which frees the pin's heap. If that message is lost, the pin lasts for its full time.
 */
public final class PinWatch extends RangeAttempt {
  /** The whole message. One of escrow has its format here. */
  private static final byte KEY_HAS_ENDED = 'E';

  private final LeaderTerm term;
  private final RangeAttempt watched;
  private final boolean wasHeld;

  private PinWatch(LeaderTerm term, RangeAttempt watched, boolean wasHeld) {
    super(watched.request(), watched.position(), watched.deadlineNanos());
    this.term = term;
    this.watched = watched;
    this.wasHeld = wasHeld;
    setFilesRuledOut(watched.filesRuledOut());
  }

  /** For an attempt that a binding has sent on. Returns the attempt to make in its place. */
  static RangeAttempt over(LeaderTerm term, RangeAttempt attempt, @Nullable HoldTerms hold) {
    long lastsMs =
        hold == null
            ? ((Request.Decide) attempt.request()).ttlMs()
            : hold.expiresAtMs() - hold.decidedAtMs();
    return BindingAttempt.pins(lastsMs) && term.node().usesFormat7()
        ? new PinWatch(term, attempt, hold != null)
        : attempt;
  }

  public static boolean takes(byte[] message) {
    return message.length == 1 && message[0] == KEY_HAS_ENDED;
  }

  public static void receive(LeaderTerm term, Position binding) {
    if (term.ledger().pinnedBindings().get(binding) != null) {
      term.pipeline().submit(new SubjectCommand.UnpinEnded(binding));
    }
  }

  @Override
  public void reply(Answer answer) {
    // A verdict is answered before it is copied, so the ledger may not show it yet.
    if (answer.status() == Status.DENIED || answer.status() == Status.COMMITTED || holdIsGone()) {
      Position binding = position().movedBy(((Request.Decide) request()).offset());
      if (term.pipeline().owns(binding)) {
        receive(term, binding);
      } else {
        term.node().messenger().send(binding, new byte[] {KEY_HAS_ENDED});
      }
    }
    watched.reply(answer);
  }

  private boolean holdIsGone() {
    return wasHeld
        && term.pipeline().owns(position())
        && term.ledger().holds().terms(position()) == null;
  }

  @Override
  public KeyRecords.@Nullable Stored knownRecord() {
    return watched.knownRecord();
  }

  @Override
  public void stepAside() {
    watched.stepAside();
  }

  @Override
  public boolean isBesideBinding() {
    return watched.isBesideBinding();
  }

  @Override
  public RangeAttempt anew() {
    return watched.anew();
  }

  @Override
  public int caller() {
    return watched.caller();
  }
}
