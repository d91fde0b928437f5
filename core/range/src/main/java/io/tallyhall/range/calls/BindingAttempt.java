package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.SubjectCommand;
import io.tallyhall.ledger.state.PinnedBindings;
import io.tallyhall.range.leader.AttemptStep;
import io.tallyhall.range.leader.LogStep;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RangeRefusals;
import io.tallyhall.storage.records.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * A call at the own position of a key that is a subject's. It binds a new key to that subject, so
 * that no other can have it, and then goes on where the subject's counters lie. A binding charges
 * nothing and is never undone.
 */
final class BindingAttempt extends AttemptStep {
  /**
   * The store keeps a binding this much longer than it must, so it outlasts a key that ends by
   * then.
   */
  private static final long COVERS_MS = RecordStore.MARGIN_MS;

  /** Allows for the rest of the call, with its resends. */
  private static final long ONWARD_MS = 600_000;

  private final KeyCalls calls;
  private final Request.Decide request;
  private final long offset;

  /** The key must be in flight. */
  BindingAttempt(KeyCalls calls, RangeAttempt attempt, long offset) {
    super(calls.term, attempt, false);
    this.calls = calls;
    this.offset = offset;
    request = (Request.Decide) attempt.request();
  }

  /** For a key that has a binding, whose retention begins at {@code sinceMs}. */
  void follow(long sinceMs) {
    if (!term.pipeline().owns(attempt.position())) {
      abandoned(false);
    } else if (request.offset() != 0
        || (attempt.takesBudget() && request.party().offsetFrom(attempt.position()) != offset)) {
      calls.keys.reply(
          attempt,
          new Answer.Refused(
              Status.MISMATCH,
              request.party().isNone()
                  ? "this key was used with a subject"
                  : "this key was used with another subject"));
    } else if (!term.time().isKnown()) {
      calls.keys.refuse(attempt, RangeRefusals.NO_TIME);
    } else if (request.op() != Op.LOOKUP && endsByMs() > sinceMs + COVERS_MS) {
      bind();
    } else {
      release();
      goOn();
    }
  }

  /** Makes the binding, or makes it last longer. */
  void bind() {
    boolean pins = pins(request.ttlMs());
    Answer noMemory = pins ? admitPin() : null;
    var bind = new SubjectCommand.Bind(attempt.position(), offset, pins ? endsByMs() : 0);
    if (noMemory != null) {
      calls.keys.reply(attempt, noMemory);
    } else if (term.pipeline().owns(attempt.position().movedBy(offset))) {
      // This step is never shed, so the decision behind it is applied only after it.
      term.pipeline().submit(bind, new Release(calls.keys, attempt.position().keyLow()));
      goOn();
    } else {
      term.pipeline().submit(bind, this);
    }
  }

  /** It has all that it needs, since the attempt will have left the cache. */
  private record Release(KeysInFlight keys, long keyLow) implements LogStep {
    @Override
    public void applied(Outcome outcome) {
      keys.release(keyLow);
    }

    @Override
    public void abandoned(boolean proposed) {
      keys.release(keyLow);
    }
  }

  /** Whether a record alone would not outlast a hold of that length. */
  static boolean pins(long ttlMs) {
    return ONWARD_MS + ttlMs > COVERS_MS;
  }

  private long endsByMs() {
    return term.time().nowMs() + ONWARD_MS + request.ttlMs();
  }

  private @Nullable Answer admitPin() {
    Account account = term.ledger().accounts().find(attempt.position(), request.workspace());
    return account == null || request.settles()
        ? term.node().memory().admitForOpenHold(term, PinnedBindings.BYTES_EACH)
        : term.node().memory().admitHold(term, account, PinnedBindings.BYTES_EACH);
  }

  private void goOn() {
    Answer.Onward onward = new Answer.Onward(offset);
    Position position = attempt.position().movedBy(offset);
    if (term.pipeline().owns(position)) {
      Request.Decide next = request.sentOn(onward);
      calls.start(new OnwardAttempt(term.waits(), attempt, next, position), next, true);
    } else {
      attempt.reply(onward);
    }
  }

  @Override
  public void applied(Outcome outcome) {
    if (outcome == Outcome.Plain.DONE) {
      calls.keys.reply(attempt, new Answer.Onward(offset));
    } else {
      abandoned(false);
    }
  }

  @Override
  public void abandoned(boolean proposed) {
    release();
    super.abandoned(proposed);
  }

  @Override
  public void shed() {
    release();
    super.shed();
  }

  private void release() {
    calls.keys.release(attempt.position().keyLow());
  }
}
