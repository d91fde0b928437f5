package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.storage.KeyRecords;
import org.jspecify.annotations.Nullable;

/**
 * An attempt on a key whose binding may be pinned. If the key has ended, it tells the binding's
 * range, which frees the pin's heap. If that message is lost, the pin lasts for its full time.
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
    // A settlement that finds no hold may repeat one that was applied after it had given up.
    boolean mayBePinned =
        hold == null
            ? attempt.request().settles()
            : BindingAttempt.pins(hold.expiresAtMs() - hold.decidedAtMs());
    return (mayBePinned || pins(attempt)) && term.node().usesFormat7()
        ? new PinWatch(term, attempt, hold != null)
        : attempt;
  }

  private static boolean pins(RangeAttempt attempt) {
    return BindingAttempt.pins(((Request.Decide) attempt.request()).ttlMs());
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
  protected void deliver(Answer answer) {
    if (keyHasEnded(answer)) {
      Position binding = position().movedBy(((Request.Decide) request()).offset());
      if (!term.pipeline().owns(binding)) {
        term.node().messenger().send(binding, new byte[] {KEY_HAS_ENDED});
      } else if (pins(this)) {
        // This attempt's own pin may still be on its way through the log.
        term.pipeline().submit(new SubjectCommand.UnpinEnded(binding));
      } else {
        receive(term, binding);
      }
    }
    watched.reply(answer);
  }

  /** A verdict is answered before it is copied, so the ledger may not show it yet. */
  private boolean keyHasEnded(Answer answer) {
    if (answer instanceof Answer.Allowed allowed) {
      Answer.HoldView hold = allowed.hold();
      return hold == null || hold.state() != HoldState.OPEN;
    }
    return switch (answer.status()) {
      case DENIED, VOIDED, COMMITTED, RELEASED, EXPIRED -> true;
      // Only a key that has been decided gets these.
      case CONFLICT, MISMATCH, REPORTED -> hasNoHold();
      default -> wasHeld && hasNoHold();
    };
  }

  private boolean hasNoHold() {
    return term.pipeline().owns(position()) && term.ledger().holds().terms(position()) == null;
  }

  @Override
  public KeyRecords.@Nullable Stored knownRecord() {
    return watched.knownRecord();
  }

  @Override
  protected void steppedAside() {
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
