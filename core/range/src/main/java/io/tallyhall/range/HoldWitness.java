package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Tells whether one replica's log has nothing that ends or extends a hold. Only a recount or a
 * command on the hold's own key can, and that is in the log before anybody hears of its effect.
 */
final class HoldWitness {
  static final int MOST_HOLDS = Long.SIZE;

  private final LedgerState ledger;

  /** Of the unapplied entries, so that each is decoded once however many callers ask. */
  private final IdentityHashMap<byte[], EntryKeys> keysByEntry = new IdentityHashMap<>(1);

  HoldWitness(LedgerState ledger) {
    this.ledger = ledger;
  }

  /**
   * A bit for each hold that it confirms, of at most {@link #MOST_HOLDS} that are known to have
   * been granted. This replica may have yet to apply that.
   */
  long confirm(Position[] keys, long[] expiresAtMs, List<byte[]> unapplied) {
    if (keysByEntry.size() > unapplied.size()) {
      // A later leader has replaced some.
      keysByEntry.clear();
    }
    EntryKeys[] entries = new EntryKeys[unapplied.size()];
    try {
      Arrays.setAll(entries, i -> keysByEntry.computeIfAbsent(unapplied.get(i), EntryKeys::new));
    } catch (MalformedException e) {
      // The replica will stop at that entry.
      return 0;
    }
    ledger.holds().prefetch(keys, 0, keys.length);
    long confirmed = 0;
    for (int i = 0; i < keys.length; i++) {
      confirmed |= confirms(keys[i], expiresAtMs[i], entries) ? 1L << i : 0;
    }
    return confirmed;
  }

  void applying(byte[] entry) {
    if (!keysByEntry.isEmpty()) {
      keysByEntry.remove(entry);
    }
  }

  private boolean confirms(Position key, long expiresAtMs, EntryKeys[] unapplied) {
    if (!ledger.bounds().contains(key)
        || ledger.timeMs() >= expiresAtMs
        || ledger.accounts().isFenced(key)) {
      return false;
    }
    HoldTerms hold = ledger.holds().terms(key);
    boolean isBeingGranted = hold == null && ledger.claims().asksForHold(key);
    for (EntryKeys entry : unapplied) {
      if (entry.mayEndOrExtend(key, expiresAtMs)) {
        return false;
      }
      isBeingGranted |= hold == null && entry.reserves(key);
    }
    return hold == null
        ? isBeingGranted
        : hold.expiresAtMs() == expiresAtMs
            && !ledger.claims().isPending(key)
            && !ledger.holds().hasWaitingCommit(key);
  }
}
