package io.tallyhall.range.leader;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.replication.Replica;
import io.tallyhall.storage.KeyRecords;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps calls and messages waiting until the followers have confirmed this node's time. That is
 * needed only for a term's first round trip, for one after a pause, and while the followers are
 * slow to reach.
 */
public final class TimeGate {
  private static final int MAX_CALLS = 32_768;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  private final ProposalPipeline pipeline;
  private final RangeTime time;
  private final Ledger ledger;
  private final LeaderContext node;
  private final RangeRefusals refusals;
  private final Replica replica;
  private final Waits waits;
  private int attempts;
  private int messageBytes;
  private boolean advancing;

  public TimeGate(LeaderTerm term, Replica replica) {
    pipeline = term.pipeline();
    time = term.time();
    ledger = term.ledger();
    node = term.node();
    refusals = term.refusals();
    waits = term.waits();
    this.replica = replica;
  }

  public boolean isClosed() {
    boolean closed = replica.mustConfirmTime();
    if (!closed) {
      waits.noteRoundTrip(0);
    }
    return closed || node.awaitsTime();
  }

  /** A resend that finds its record needs no time, and may have been waiting long enough. */
  public void hold(RangeAttempt attempt, Consumer<RangeAttempt> start) {
    if (!pipeline.owns(attempt.position())) {
      node.redispatch(attempt);
      return;
    }
    if (defersCall(() -> hold(attempt, start))) {
      return;
    }
    if (!(attempt.request() instanceof Request.Decide decide)
        || decide.op() == Op.CHECK
        || ledger.holds().terms(attempt.position()) != null) {
      await(attempt, start);
      return;
    }
    var lookup =
        new KeyRecords.Lookup() {
          @Override
          public void found(KeyRecords.Stored record) {
            resume(attempt.knowing(record), start);
          }

          @Override
          public void absent() {
            await(attempt, start);
          }

          @Override
          public void unavailable() {
            await(attempt, start);
          }
        };
    node.records().find(attempt.position(), attempt.filesRuledOut(), lookup);
  }

  private void await(RangeAttempt attempt, Consumer<RangeAttempt> start) {
    if (defersCall(() -> await(attempt, start))) {
      return;
    }
    if (!pipeline.owns(attempt.position()) || !isClosed()) {
      resume(attempt, start);
      return;
    }
    if (!time.isKnown() || attempts == MAX_CALLS) {
      refusals.busy(attempt, RangeRefusals.NO_TIME);
      return;
    }
    attempts++;
    afterTimeIsConfirmed(
        heldNanos -> {
          attempts--;
          // Over a link slower than the caller's patience, every attempt would be shed as late.
          resume(postponed(attempt, heldNanos), start);
        });
  }

  private void resume(RangeAttempt attempt, Consumer<RangeAttempt> start) {
    if (defersCall(() -> resume(attempt, start))) {
      return;
    }
    if (pipeline.owns(attempt.position())) {
      start.accept(attempt);
    } else {
      node.redispatch(attempt);
    }
  }

  /** It may be lost instead, which its sender repairs. */
  public void holdMessage(Position to, byte[] message, BiConsumer<Position, byte[]> start) {
    if (!pipeline.owns(to) || defersMessage(message, () -> holdMessage(to, message, start))) {
      return;
    }
    if (!isClosed()) {
      start.accept(to, message);
    } else if (time.isKnown() && messageBytes < MAX_MESSAGE_BYTES) {
      messageBytes += message.length;
      afterTimeIsConfirmed(
          _ -> {
            messageBytes -= message.length;
            resumeMessage(to, message, start);
          });
    }
  }

  private void resumeMessage(Position to, byte[] message, BiConsumer<Position, byte[]> start) {
    if (pipeline.owns(to) && !defersMessage(message, () -> resumeMessage(to, message, start))) {
      start.accept(to, message);
    }
  }

  /** A starved node finds all its calls on waking, so to refuse them would be to refuse all. */
  private boolean defersCall(Runnable again) {
    if (!node.awaitsTime() || attempts == MAX_CALLS) {
      return false;
    }
    attempts++;
    node.afterAwaitingTime(
        () -> {
          attempts--;
          again.run();
        });
    return true;
  }

  private boolean defersMessage(byte[] message, Runnable again) {
    if (!node.awaitsTime() || messageBytes >= MAX_MESSAGE_BYTES) {
      return false;
    }
    messageBytes += message.length;
    node.afterAwaitingTime(
        () -> {
          messageBytes -= message.length;
          again.run();
        });
    return true;
  }

  /** Behind a closed gate the time moves only as it is confirmed, and no call may come to ask. */
  public void advanceTime() {
    if (!advancing && replica.mustConfirmTime()) {
      advancing = true;
      replica.afterTimeIsConfirmed(() -> advancing = false);
    }
  }

  private void afterTimeIsConfirmed(LongConsumer action) {
    long heldAt = node.nanos();
    replica.afterTimeIsConfirmed(
        () -> {
          long heldNanos = node.nanos() - heldAt;
          waits.noteRoundTrip(replica.mustConfirmTime() ? heldNanos : 0);
          action.accept(heldNanos);
        });
  }

  private static RangeAttempt postponed(RangeAttempt attempt, long nanos) {
    long deadline = Math.min(attempt.deadlineNanos(), Long.MAX_VALUE - nanos) + nanos;
    return RangeAttempt.of(attempt.request(), attempt.position(), deadline, attempt::reply);
  }
}
