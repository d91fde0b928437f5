package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.ProposalPipeline;
import io.tallyhall.range.leader.RangeAttempt;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets one attempt at a time work on each key. A key is in flight from before its look-up until its
 * answer, so two copies of a request can never both find it unused.
 */
public final class KeysInFlight {
  private static final int MAX_DUPLICATES = 1_000;

  final ProposalPipeline pipeline;
  final Escrow escrow;

  /**
   * The call of each attempt in flight, by 64 bits of position: two keys that share them would
   * merely take turns.
   */
  private final Long2IntOpenHashMap inFlight = new NeverShrinkingMap();

  private final Long2ObjectOpenHashMap<List<RangeAttempt>> duplicates =
      new Long2ObjectOpenHashMap<>();

  private Answer.Allowed lastCharged = new Answer.Allowed(0, null, false);

  public KeysInFlight(ProposalPipeline pipeline, Escrow escrow) {
    this.pipeline = pipeline;
    this.escrow = escrow;
  }

  public void accept(RangeAttempt attempt, Request.Decide request) {
    long key = attempt.position().keyLow();
    if (inFlight.containsKey(key)) {
      keepWaiting(key, attempt);
    } else {
      inFlight.put(key, request.op().ordinal());
      new KeyAttempt(this, attempt, request).lookUp();
    }
  }

  private void keepWaiting(long key, RangeAttempt duplicate) {
    List<RangeAttempt> waiting = duplicates.computeIfAbsent(key, _ -> new ArrayList<>(2));
    if (waiting.size() < MAX_DUPLICATES) {
      waiting.add(duplicate);
    } else {
      pipeline.refuseAsBusy(duplicate, "busy: too many copies of this key are waiting");
    }
  }

  /** Lets the copies that waited for an attempt start over, now that its outcome can be found. */
  void release(Position position) {
    inFlight.remove(position.keyLow());
    List<RangeAttempt> waiting = duplicates.isEmpty() ? null : duplicates.remove(position.keyLow());
    if (waiting != null) {
      waiting.forEach(pipeline.node()::redispatch);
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
    return inFlight.getOrDefault(position.keyLow(), -1) == Op.COMMIT.ordinal();
  }

  /** It fills and empties with every entry. The pipeline and the parked requests bound its size. */
  @SuppressWarnings("serial")
  private static final class NeverShrinkingMap extends Long2IntOpenHashMap {
    @Override
    protected void rehash(int slots) {
      if (slots > n) {
        super.rehash(slots);
      }
    }
  }
}
