package io.tallyhall.node;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.range.RangeService;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.local.NodeRoom;
import io.tallyhall.storage.records.RecordStore;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Shows the cluster logic the ranges' load and size. */
record StoredRanges(
    RangeService ranges,
    RecordStore records,
    NodeRoom room,
    BooleanSupplier certificateHolds,
    BiPredicate<String, String> isPortClosed)
    implements LocalRanges {
  @Override
  public @Nullable LedRange led(long group) {
    return ranges.led(group);
  }

  @Override
  public List<Long> active() {
    return ranges.awake();
  }

  @Override
  public long bytesWithin(Bounds bounds) {
    return records.bytesWithin(bounds);
  }

  @Override
  public long capacityBytes() {
    return records.capacityBytes();
  }

  @Override
  public Optional<Position> midpoint(Bounds bounds) {
    return records.midpoint(bounds);
  }

  @Override
  public long latestStampMs() {
    return ranges.machines().latestStampMs();
  }

  @Override
  public boolean hasRoom() {
    return records.hasRoom() && !room.rationsNeedlessly();
  }

  @Override
  public boolean hasValidCertificate() {
    return certificateHolds.getAsBoolean();
  }

  @Override
  public boolean cannotForwardTo(String name, String address) {
    return isPortClosed.test(name, address);
  }

  @Override
  public boolean isOverloaded() {
    return ranges.isOverloaded();
  }
}
