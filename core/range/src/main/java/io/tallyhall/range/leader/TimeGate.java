package io.tallyhall.range.leader;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.replication.Replica;
import io.tallyhall.storage.KeyRecords;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps calls and messages waiting until the followers have confirmed this node's time. That is
 * needed only for a term's first round trip, and while the followers are slow to reach.
 */
public final class TimeGate {
  private static final int MAX_CALLS = 32_768;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  private final ProposalPipeline pipeline;
  private final Ledger ledger;
  private final LeaderContext node;
  private final RangeRefusals refusals;
  private final Replica replica;
  private int attempts;
  private int messageBytes;

  public TimeGate(LeaderTerm term, Replica replica) {
    pipeline = term.pipeline();
    ledger = term.ledger();
    node = term.node();
    refusals = term.refusals();
    this.replica = replica;
  }

  public boolean isClosed() {
    return replica.mustConfirmTime();
  }

  /** A resend that finds its record needs no time, and may have been waiting long enough. */
  public void hold(RangeAttempt attempt, Consumer<RangeAttempt> start) {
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
            resume(attempt, start);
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
    if (!pipeline.owns(attempt.position()) || !isClosed()) {
      resume(attempt, start);
      return;
    }
    if (!pipeline.knowsTime() || attempts == MAX_CALLS) {
      refusals.busy(attempt, RangeRefusals.NO_TIME);
      return;
    }
    attempts++;
    long heldAt = node.nanos();
    replica.afterTimeIsConfirmed(
        () -> {
          attempts--;
          // Over a link slower than the caller's patience, every attempt would be shed as late.
          resume(postponed(attempt, node.nanos() - heldAt), start);
        });
  }

  private void resume(RangeAttempt attempt, Consumer<RangeAttempt> start) {
    if (pipeline.owns(attempt.position())) {
      start.accept(attempt);
    } else {
      node.redispatch(attempt);
    }
  }

  /** It may be lost instead, which its sender repairs. */
  public void holdMessage(Position to, byte[] message, BiConsumer<Position, byte[]> start) {
    if (pipeline.knowsTime() && messageBytes < MAX_MESSAGE_BYTES) {
      messageBytes += message.length;
      replica.afterTimeIsConfirmed(
          () -> {
            messageBytes -= message.length;
            if (pipeline.owns(to)) {
              start.accept(to, message);
            }
          });
    }
  }

  private static RangeAttempt postponed(RangeAttempt attempt, long nanos) {
    long deadline = Math.min(attempt.deadlineNanos(), Long.MAX_VALUE - nanos) + nanos;
    return RangeAttempt.of(attempt.request(), attempt.position(), deadline, attempt::reply);
  }
}
