package io.tallyhall.node.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.range.RangeMachine;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup can take of a replica in this turn.
 *
 * @param ledger beside {@code unread}, it has only the bounds, the time and the state of a restore
 * @param unread a stored image that this release cannot read, which is copied as it is
 */
record ExportSource(Ledger ledger, @Nullable List<byte[]> unread) {
  /** Null if this node has nothing of that range to give. */
  static @Nullable ExportSource of(ReplicaHost host, long range, Version1 version1) {
    if (host.machine(range) instanceof RangeMachine machine) {
      return new ExportSource(machine.ledger(), null);
    }
    List<byte[]> unread = host.unreadImage(range);
    if (unread == null || range == Groups.DIRECTORY) {
      return null;
    }
    Bounds bounds = requireNonNull(requireNonNull(host.view(range)).bounds());
    try {
      var head = unread.stream().limit(1).iterator();
      return new ExportSource(
          LedgerImage.restore(bounds, (_, _, _, _) -> {}, version1, head), unread);
    } catch (RuntimeException | AssertionError _) {
      // The replica's stop names this cause. Without a time, no records can be chosen.
      return null;
    }
  }

  LedgerState state() {
    return ledger.state();
  }

  StateMachine.Image freeze() {
    return unread == null ? ledger.freeze()::encode : unread::forEach;
  }

  /** An unread range that begins within a workspace may have claims of any age. */
  long nextRecordsFromMs() {
    var first = state().bounds().first();
    return unread == null || first.equals(first.firstOfWorkspace())
        ? state().nextRecordsFromMs()
        : 0;
  }
}
