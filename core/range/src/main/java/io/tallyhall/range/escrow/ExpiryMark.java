package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.state.LedgerState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A holder's word that each of its holds that expires before {@code beforeMs} has ended, or ends by
 * a claim that it has sent. That time is never after its logged time, so no later hold can make the
 * mark false, however late it arrives.
 *
 * @param last the end of the holder's bounds
 */
record ExpiryMark(Position last, long beforeMs) {
  /** A mark costs a search for due holds, so a holder makes none sooner after its last. */
  static final long EVERY_MS = 20;

  /** With more, the sweeper is behind, and a mark would say little. */
  private static final int MOST_DUE_HOLDS = 4_096;

  /** Given that the claims before {@code sent} have been sent. */
  static @Nullable ExpiryMark of(LedgerState ledger, Account account, long sent) {
    long beforeMs = ledger.timeMs();
    List<HoldTerms> due = ledger.holds().due(account.first(), beforeMs, MOST_DUE_HOLDS);
    if (due == null) {
      return null;
    } else if (account.keepsOrder()) {
      beforeMs = Math.min(beforeMs, ledger.holds().endedThroughMs(account.first(), beforeMs) + 1);
    }
    Set<Position> ending = new HashSet<>();
    NumberedQueue<PendingClaim> claims = ledger.claims().pending(account);
    long number = claims.first();
    for (PendingClaim pending : claims.from(number)) {
      Claim claim = pending.claim();
      if (claim.isReservation()) {
        beforeMs = Math.min(beforeMs, claim.expiresAtMs());
      } else if (number < sent && !due.isEmpty() && claim.onlyFrees(account)) {
        ending.add(pending.position());
      }
      number++;
    }
    for (HoldTerms hold : due) {
      if (!ending.contains(hold.position())) {
        beforeMs = Math.min(beforeMs, hold.expiresAtMs());
      }
    }
    return new ExpiryMark(ledger.bounds().last(), beforeMs);
  }

  void write(ByteWriter out) {
    last.write(out);
    out.varint(beforeMs);
  }

  static ExpiryMark read(ByteReader in) {
    return new ExpiryMark(Position.read(in), in.varint());
  }
}
