package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.Holds;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Footprint;
import io.tallyhall.replication.StateBudget;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before anything is logged, whether a call may make a range's state grow.
 *
 * <p>A workspace may take as much as is still free on the fullest of the range's nodes. So one that
 * grows without end stops at half of what the others leave, and they can still grow.
 */
public final class MemoryGuard {
  /** What a call would add. */
  public enum Growth {
    WORKSPACE("busy: a node's memory has no room for more workspaces", LASTING_MS),
    LIMIT(
        "busy: the workspace has used its share of a node's memory, so it can put no limit",
        LASTING_MS),
    GRANT(
        "busy: the workspace has used its share of a node's memory, so it can take no grant",
        LASTING_MS),
    HOLD(
        "busy: the workspace has used its share of a node's memory, so it can open no hold",
        UNTIL_HOLDS_END_MS);

    private final String message;
    private final long retryAfterMs;

    Growth(String reason, long retryAfterMs) {
      this.message = Answer.Retry.nothingCharged(reason);
      this.retryAfterMs = retryAfterMs;
    }
  }

  /** Memory for accounts is seldom freed until an operator acts. */
  private static final long LASTING_MS = 15_000;

  private static final long UNTIL_HOLDS_END_MS = 100;

  /** New workspaces stop here, which leaves the rest to those that exist. */
  private static final double SHARE_FOR_NEW_WORKSPACES = 0.875;

  /**
   * Many large workspaces, a repair or a restart with less heap can leave nothing free. Small ones
   * then go on into the heap's margin.
   */
  private static final double SHARE_FOR_SMALL_WORKSPACES = 1.25;

  private static final long SMALL_BYTES = 64 << 10;

  private final StateBudget budget;
  private final Map<Growth, Long> refusals = new EnumMap<>(Growth.class);

  /** Admitted by this node's leaders, and not yet applied. */
  private long promisedBytes;

  public MemoryGuard(StateBudget budget) {
    this.budget = budget;
    for (Growth growth : Growth.values()) {
      refusals.put(growth, 0L);
    }
  }

  /** Null if the workspace may be made, and otherwise the refusal. */
  public @Nullable Answer admitWorkspace(ProposalPipeline pipeline, String name) {
    long bytes = Footprint.ofAccount(name, 0).bytes() + Footprint.PUT_BYTES;
    long free = budget.freeBytes(pipeline.range(), SHARE_FOR_NEW_WORKSPACES) - promisedBytes;
    return decide(pipeline, Growth.WORKSPACE, bytes, bytes <= free);
  }

  /** The same for a PUT. Holds do not count here, so that a leaking workspace can be cut. */
  public @Nullable Answer admitLimit(ProposalPipeline pipeline, Account account) {
    return admit(pipeline, Growth.LIMIT, account.footprint().bytes(), Footprint.PUT_BYTES);
  }

  public @Nullable Answer admitGrant(ProposalPipeline pipeline, Account account) {
    return admit(pipeline, Growth.GRANT, account.footprint().bytes(), Footprint.GRANT_BYTES);
  }

  public @Nullable Answer admitHold(ProposalPipeline pipeline, Account account, long bytes) {
    Position home = account.slot();
    Holds holds = pipeline.ledger().holds();
    long inSlices = budget.bytesOfSlices(home);
    // If it would fit were all the range's holds its own, they need not be searched for.
    long most = Math.max(account.footprint().bytes() + holds.heapBytes(), inSlices);
    if (fitsShare(pipeline, most, bytes)) {
      return decide(pipeline, Growth.HOLD, bytes, true);
    }
    long inRange = account.footprint().bytes() + holds.heapBytesOf(home);
    return admit(pipeline, Growth.HOLD, Math.max(inRange, inSlices), bytes);
  }

  public Map<Growth, Long> refusals() {
    return new EnumMap<>(refusals);
  }

  void release(long bytes) {
    promisedBytes -= bytes;
  }

  private @Nullable Answer admit(
      ProposalPipeline pipeline, Growth growth, long takenBytes, long bytes) {
    if (takenBytes <= SMALL_BYTES) {
      long free = budget.freeBytes(pipeline.range(), SHARE_FOR_SMALL_WORKSPACES) - promisedBytes;
      return decide(pipeline, growth, bytes, bytes <= free);
    }
    return decide(pipeline, growth, bytes, fitsShare(pipeline, takenBytes, bytes));
  }

  private boolean fitsShare(ProposalPipeline pipeline, long takenBytes, long bytes) {
    long free = budget.freeBytes(pipeline.range(), 1) - promisedBytes;
    // All that is not yet applied may be this workspace's own.
    return takenBytes + promisedBytes + bytes <= free;
  }

  private @Nullable Answer decide(
      ProposalPipeline pipeline, Growth growth, long bytes, boolean fits) {
    if (!fits) {
      refusals.merge(growth, 1L, Long::sum);
      // Not from the range's return times, which would put its neighbours' further off.
      long waitMs = pipeline.node().random().nextLong(growth.retryAfterMs, 2 * growth.retryAfterMs);
      return new Answer.Retry(Status.BUSY, growth.message, waitMs, null);
    }
    promisedBytes += bytes;
    pipeline.promise(bytes);
    return null;
  }
}
