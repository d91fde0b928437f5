package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.range.leader.RangeCall;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * Lets one attempt at a time work on each key. A key is in flight from before its look-up until its
 * answer, so two copies of a request can never both find it unused.
 */
public final class KeyCalls {
  private static final int MAX_DUPLICATES = 1_000;

  final ProposalPipeline pipeline;
  final Escrow escrow;

  /** By 64 bits of position: two keys that share them would merely take turns. */
  private final Long2ObjectOpenHashMap<KeyAttempt> inFlight = new NeverShrinkingMap();

  private Answer.Allowed lastCharged = new Answer.Allowed(0, null, false);

  public KeyCalls(ProposalPipeline pipeline, Escrow escrow) {
    this.pipeline = pipeline;
    this.escrow = escrow;
  }

  public void accept(RangeCall call) {
    KeyAttempt attempt = new KeyAttempt(this, call);
    KeyAttempt earlier = inFlight.putIfAbsent(call.position().keyLow(), attempt);
    if (earlier == null) {
      attempt.lookUp();
    } else if (!earlier.keepWaiting(call, MAX_DUPLICATES)) {
      pipeline.refuseAsBusy(call, "busy: too many copies of this key are waiting");
    }
  }

  /** Lets the copies that waited for an attempt start over, now that its outcome can be found. */
  void release(Position position, List<RangeCall> duplicates) {
    inFlight.remove(position.keyLow());
    for (int i = 0; i < duplicates.size(); i++) {
      pipeline.node().redispatch(duplicates.get(i));
    }
  }

  /** The charges of an entry share one answer. */
  Answer chargedAt(long decidedAtMs) {
    if (lastCharged.decidedAtMs() != decidedAtMs) {
      lastCharged = new Answer.Allowed(decidedAtMs, null, false);
    }
    return lastCharged;
  }

  public boolean isCommitting(Position position) {
    KeyAttempt attempt = inFlight.get(position.keyLow());
    return attempt != null && attempt.isCommit();
  }

  /** It fills and empties with every entry. The pipeline and the parked requests bound its size. */
  @SuppressWarnings("serial")
  private static final class NeverShrinkingMap extends Long2ObjectOpenHashMap<KeyAttempt> {
    @Override
    protected void rehash(int slots) {
      if (slots > n) {
        super.rehash(slots);
      }
    }
  }
}
