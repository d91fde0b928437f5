package io.tallyhall.range;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.ledger.CommandRows;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.replication.StateMachine;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes a node's replicas of ranges, and has what they share while they apply their logs. */
public final class RangeMachines implements StateMachine.Factory {
  /** Null {@link #aside}. */
  private final @Nullable RangeService service;

  private final EntryEffects effects;
  private final LongConsumer restoredAt;
  private final NodeCalendar calendar;
  private final Version1 version1;
  private final CommandRows rows = new CommandRows();

  /** Snapshots are restored on other threads. */
  private final AtomicLong latestStampMs = new AtomicLong();

  private long checkpointsWanted;

  RangeMachines(
      @Nullable RangeService service,
      EntryEffects effects,
      LongConsumer restoredAt,
      NodeCalendar calendar) {
    this.restoredAt = restoredAt;
    this.calendar = calendar;
    this.service = service;
    this.effects = effects;
    version1 = new Version1(calendar, this::wantCheckpoint);
  }

  @Override
  public StateMachine empty(Bounds bounds) {
    return new RangeMachine(new Ledger(bounds, effects), this);
  }

  @Override
  public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
    return new RangeMachine(LedgerImage.restore(bounds, effects, version1, pieces), this);
  }

  @Override
  public StateMachine.Factory aside() {
    return new RangeMachines(null, new EntryEffects((_, _, _, _) -> {}), _ -> {}, calendar);
  }

  @Override
  public long oldDataRead() {
    return checkpointsWanted;
  }

  /** The latest time that any replica here has reached; 0 if none has been used. */
  public long latestStampMs() {
    return latestStampMs.get();
  }

  public Version1 version1() {
    return version1;
  }

  RangeService service() {
    return requireNonNull(service);
  }

  EntryEffects effects() {
    return effects;
  }

  void afterMerge() {
    if (service != null) {
      service.afterMerge();
    }
  }

  CommandRows rows() {
    return rows;
  }

  /** For entries that a later start might not replay with the same effect. */
  void wantCheckpoint() {
    checkpointsWanted++;
  }

  void noteStamp(long stampMs) {
    latestStampMs.accumulateAndGet(stampMs, Math::max);
  }

  void noteRestore(long stampMs) {
    restoredAt.accept(stampMs);
  }
}
