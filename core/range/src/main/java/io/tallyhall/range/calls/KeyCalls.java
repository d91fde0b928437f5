package io.tallyhall.range.calls;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Command;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.Call;
import io.tallyhall.range.leader.Term;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets one attempt at a time work on each key. A key is in flight from before its look-up until its
 * answer, so two copies of a request can never both find it unused.
 */
public final class KeyCalls {
  private static final int MAX_DUPLICATES = 1_000;
  private static final int MAX_EXPIRING = 2_000;
  private static final long SWEEP_EVERY_MS = 10;

  /** A sweep visits every page of holds, so a large table rests longer, within the API's second. */
  private static final int HOLDS_PER_MS_OF_REST = 2_000;

  private static final long LONGEST_REST_MS = 200;

  final Term term;
  final Escrow escrow;

  /** By 64 bits of position: two keys that share them would merely take turns. */
  private final Long2ObjectOpenHashMap<KeyAttempt> inFlight = new Long2ObjectOpenHashMap<>();

  private final Set<Position> expiring = new HashSet<>();
  private long nextSweepMs;

  public KeyCalls(Term term, Escrow escrow) {
    this.term = term;
    this.escrow = escrow;
  }

  public void accept(Call call) {
    KeyAttempt attempt = new KeyAttempt(this, call);
    KeyAttempt earlier = inFlight.putIfAbsent(call.position().keyLow(), attempt);
    if (earlier == null) {
      attempt.lookUp();
    } else if (!earlier.keepWaiting(call, MAX_DUPLICATES)) {
      term.refuseAsBusy(call, "busy: too many copies of this key are waiting");
    }
  }

  /** Expires the holds that are due, except one whose commit is fetching its excess. */
  public void sweep() {
    long nowMs = term.nowMs();
    if (nowMs < nextSweepMs) {
      return;
    }
    term.ledger()
        .holds()
        .scanDue(
            nowMs,
            hold -> {
              Position position = hold.position();
              KeyAttempt attempt = inFlight.get(position.keyLow());
              if ((attempt == null || !attempt.isCommit()) && expiring.add(position)) {
                term.submit(new Command.Review(position), _ -> expiring.remove(position));
              }
              return expiring.size() < MAX_EXPIRING;
            });
    long restMs = Math.min(LONGEST_REST_MS, term.ledger().holds().size() / HOLDS_PER_MS_OF_REST);
    nextSweepMs = nowMs + SWEEP_EVERY_MS + (expiring.size() < MAX_EXPIRING ? restMs : 0);
  }

  public boolean isExpiring() {
    return !expiring.isEmpty();
  }

  /** Lets the copies that waited for an attempt start over, now that its outcome can be found. */
  void release(Position position, List<Call> duplicates) {
    inFlight.remove(position.keyLow());
    for (int i = 0; i < duplicates.size(); i++) {
      term.node().aimAgain(duplicates.get(i));
    }
  }
}
