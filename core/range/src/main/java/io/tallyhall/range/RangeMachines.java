package io.tallyhall.range;

import io.tallyhall.api.Bounds;
import io.tallyhall.ledger.CommandRows;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.Version1;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.KeyRecords;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;

/** Makes a node's replicas of ranges, and has what they share while they apply their logs. */
public final class RangeMachines implements StateMachine.Factory {
  private final RangeService service;
  private final KeyRecords records;
  private final Version1 version1;
  private final CommandRows rows = new CommandRows();

  /** Snapshots are restored on other threads. */
  private final AtomicLong latestStampMs = new AtomicLong();

  private long checkpointsWanted;

  RangeMachines(RangeService service, KeyRecords records, NodeCalendar calendar) {
    this.service = service;
    this.records = records;
    version1 = new Version1(calendar, this::wantCheckpoint);
  }

  @Override
  public StateMachine empty(Bounds bounds) {
    return new RangeMachine(new Ledger(bounds, records::put), this);
  }

  @Override
  public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
    return new RangeMachine(LedgerImage.restore(bounds, records::put, version1, pieces), this);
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
    return service;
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
    records.restoredAt(stampMs);
  }
}
