package io.tallyhall.range;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.leader.StepBatch;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tells whether one replica's log has nothing that ends or extends a hold. Only a recount or a
 * command on the hold's own key can, and that is in the log before anybody hears of its effect.
 */
final class HoldWitness {
  /** The keys that one entry asks budget for, and those that it has another command on. */
  private record Keys(Set<Position> admitted, Set<Position> changed, boolean hasARecount) {}

  private final LedgerState ledger;

  /** Of the unapplied entries, so that each is decoded once however many callers ask. */
  private final IdentityHashMap<byte[], Keys> keysByEntry = new IdentityHashMap<>(1);

  HoldWitness(LedgerState ledger) {
    this.ledger = ledger;
  }

  /** For a hold that is known to have been granted. This replica may have yet to apply that. */
  boolean confirms(Position key, long expiresAtMs, List<byte[]> unapplied) {
    if (!ledger.bounds().contains(key)
        || ledger.timeMs() >= expiresAtMs
        || ledger.accounts().isFenced(key)) {
      return false;
    }
    if (keysByEntry.size() > unapplied.size()) {
      // A later leader has replaced some.
      keysByEntry.clear();
    }
    boolean isBeingGranted = ledger.claims().asksForHold(key);
    try {
      for (byte[] entry : unapplied) {
        Keys keys = keysByEntry.computeIfAbsent(entry, HoldWitness::keysIn);
        if (keys.changed().contains(key)
            || keys.hasARecount()
            || StepBatch.stampOf(entry) >= expiresAtMs) {
          return false;
        }
        isBeingGranted |= keys.admitted().contains(key);
      }
    } catch (MalformedException e) {
      // The replica will stop at that entry.
      return false;
    }
    HoldTerms hold = ledger.holds().terms(key);
    return hold == null
        ? isBeingGranted
        : hold.expiresAtMs() == expiresAtMs
            && !ledger.claims().isPending(key)
            && !ledger.holds().hasWaitingCommit(key);
  }

  void applying(byte[] entry) {
    if (!keysByEntry.isEmpty()) {
      keysByEntry.remove(entry);
    }
  }

  private static Keys keysIn(byte[] entry) {
    List<Command> commands = StepBatch.commandsOf(entry);
    Keys keys =
        new Keys(
            new HashSet<>(),
            new HashSet<>(),
            commands.stream().anyMatch(Command.OfRecounts.class::isInstance));
    for (Command logged : commands) {
      Command command = logged instanceof Command.MayClaim claim ? claim.command() : logged;
      if (command instanceof Command.Admit admit) {
        if (admit.ttlMs() > 0) {
          keys.admitted().add(admit.position());
        }
      } else if (command instanceof Command.OnKey onKey) {
        keys.changed().add(onKey.position());
      }
    }
    return keys;
  }
}
