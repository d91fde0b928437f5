package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.Outcome;
import java.util.HashSet;
import java.util.Set;

/** A range's keys whose commit or record goes on without a caller: see {@link ClaimRequests}. */
final class PursuedKeys {
  private final Set<Position> keys = new HashSet<>();
  private final int most;

  /** With a workspace's oldest commits, they must leave some claims to the ends of other holds. */
  PursuedKeys(int expiringAtOnce) {
    most = 4 * expiringAtOnce;
  }

  /** Whether a request may stay when its caller leaves. */
  boolean hasRoom() {
    return keys.size() < most;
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
}
