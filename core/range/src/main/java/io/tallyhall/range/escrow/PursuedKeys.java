package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.HoldTerms;
import io.tallyhall.ledger.Outcome;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.HashSet;
import java.util.Set;

/** A range's keys whose commit or record goes on without a caller: see {@link ClaimRequests}. */
final class PursuedKeys {
  private static final int MOST = 8_192;

  /** Time for a caller's resend to reach the child of a split. */
  private static final long RESEND_MS = 2_000;

  private final LeaderTerm term;
  private final Set<Position> keys = new HashSet<>();

  PursuedKeys(LeaderTerm term) {
    this.term = term;
  }

  boolean hasRoom() {
    return keys.size() < MOST;
  }

  boolean contains(Position key) {
    return !keys.isEmpty() && keys.contains(key);
  }

  /** Returns what stands in for the caller. */
  Claimant add(Position key) {
    keys.add(key);
    return new Claimant() {
      @Override
      public void applied(Outcome outcome) {
        keys.remove(key);
      }

      @Override
      public void abandoned(boolean proposed) {
        keys.remove(key);
      }

      @Override
      public void refuse(String reason) {
        keys.remove(key);
      }

      @Override
      public void giveUpInDoubt() {
        keys.remove(key);
      }
    };
  }

  /** A child would not know of the commit, and would let its hold expire. */
  boolean mustPrecedeSplit(Position key) {
    HoldTerms hold = contains(key) ? term.ledger().holds().terms(key) : null;
    return hold != null && hold.expiresAtMs() <= term.pipeline().nowMs() + RESEND_MS;
  }

  boolean anyMustPrecedeSplit() {
    return keys.stream().anyMatch(this::mustPrecedeSplit);
  }
}
