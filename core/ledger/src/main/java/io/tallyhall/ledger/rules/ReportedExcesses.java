package io.tallyhall.ledger.rules;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;

/**
 * The work that a split workspace's holds have reported beyond their size. Only cluster format 7
 * kept room for it, so each method says by default that nothing has to wait.
 */
public interface ReportedExcesses {
  ReportedExcesses NONE = new ReportedExcesses() {};

  /** Whether an admission of this instant must be judged in full, though it is free here. */
  default boolean concern(int[] limits) {
    return false;
  }

  /** Whether a call that fits here must be a claim all the same. */
  default boolean needAClaim(Ask ask) {
    return false;
  }

  /** Whether only home can tell if a call of that instant leaves room for this range's holds. */
  default boolean needHome(int[] limits, long atMs) {
    return false;
  }

  /** Whether this range has such a hold that should have ended by that instant. */
  default boolean areOverdue(long atMs) {
    return false;
  }

  /** If they {@link #areOverdue}: whether a call of that instant must wait at its holder. */
  default boolean holdUp(Position key, Ask call, long atMs) {
    return false;
  }

  /** Likewise at home, for a claim. */
  default boolean holdUp(Claim claim) {
    return false;
  }

  /** At home: whether a claim that fits must be put off all the same. */
  default boolean putOff(Claim claim, DenialGrounds grounds) {
    return false;
  }

  /** At home: those of all ranges on that limit's meter. */
  default long on(int limit) {
    return 0;
  }
}
