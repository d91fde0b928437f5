package io.tallyhall.raft;

import io.tallyhall.raft.Message.SealGrant;
import org.jspecify.annotations.Nullable;

/** The {@link Seal} that a run found on its disk. Any copy of that disk has it too. */
final class StoredSeal {
  private final RaftHost host;
  private @Nullable Seal seal;
  private long startedMillis;
  private boolean mayProve;
  private boolean returned;

  StoredSeal(RaftHost host) {
    this.host = host;
  }

  void found(Seal stored, boolean mayProve) {
    seal = stored;
    this.mayProve = mayProve;
    startedMillis = host.monotonicMillis();
  }

  void diskIsOld() {
    mayProve = false;
  }

  void granted(long from, SealGrant grant) {
    returned |= seal != null && from == seal.holder() && grant.value() == seal.value();
  }

  /** By then the holder has been asked, has been outwaited, or is no member. */
  void recoveryEnded() {
    if (seal != null) {
      seal = null;
      host.noteSealSpent();
    }
  }

  /** The members for which it shows that no run has used the disk since; null if it does not. */
  @Nullable LogId provenMembership() {
    return seal != null && mayProve && returned ? seal.membership() : null;
  }

  /** Whether that node might still give the seal to a copy of the disk. */
  boolean mayBeRedeemedAt(long node) {
    return seal != null
        && node == seal.holder()
        && !Seal.hasExpired(startedMillis, host.monotonicMillis());
  }
}
