package io.tallyhall.range.leader;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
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
  private final Replica replica;
  private int calls;
  private int messageBytes;

  public TimeGate(ProposalPipeline pipeline, Replica replica) {
    this.pipeline = pipeline;
    this.replica = replica;
  }

  public boolean isClosed() {
    return replica.mustConfirmTime();
  }

  /** A resend that finds its record needs no time, and may have been waiting long enough. */
  public void hold(RangeCall call, Consumer<RangeCall> start) {
    if (!(call.request() instanceof Request.Decide decide)
        || decide.op() == Op.CHECK
        || pipeline.ledger().holds().get(call.position()) != null) {
      await(call, start);
      return;
    }
    var lookup =
        new KeyRecords.Lookup() {
          @Override
          public void found(KeyRecords.Stored record) {
            resume(call, start);
          }

          @Override
          public void absent() {
            await(call, start);
          }

          @Override
          public void unavailable() {
            await(call, start);
          }
        };
    pipeline.node().records().find(call.position(), call.filesRuledOut(), lookup);
  }

  private void await(RangeCall call, Consumer<RangeCall> start) {
    if (!pipeline.owns(call.position()) || !isClosed()) {
      resume(call, start);
      return;
    }
    if (!pipeline.knowsTime() || calls == MAX_CALLS) {
      pipeline.refuseAsBusy(call, ProposalPipeline.NO_TIME);
      return;
    }
    calls++;
    long heldAt = pipeline.node().nanos();
    replica.afterTimeIsConfirmed(
        () -> {
          calls--;
          // Over a link slower than the caller's patience, every attempt would be shed as late.
          resume(postponed(call, pipeline.node().nanos() - heldAt), start);
        });
  }

  private void resume(RangeCall call, Consumer<RangeCall> start) {
    if (pipeline.owns(call.position())) {
      start.accept(call);
    } else {
      pipeline.node().redispatch(call);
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

  private static RangeCall postponed(RangeCall call, long nanos) {
    long deadline = Math.min(call.deadlineNanos(), Long.MAX_VALUE - nanos) + nanos;
    return RangeCall.of(call.request(), call.position(), deadline, call::reply);
  }
}
