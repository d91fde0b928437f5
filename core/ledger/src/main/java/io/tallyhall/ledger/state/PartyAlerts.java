package io.tallyhall.ledger.state;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.table.SegmentedTable;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The alerts of subjects and members that no receiver is known to have taken. Each lies at its id,
 * beside its party's row, so it needs no other range. From cluster format 8.
 *
 * <p>No command's outcome depends on which are here. So the bound holds for the entries and images
 * of every format, and a log that filled the heap of an earlier release can be replayed.
 */
public final class PartyAlerts extends TablePart<PartyAlerts> {
  /** Of one workspace in one range, which is about 40,000 alerts. */
  public static final long MOST_BYTES = 8 << 20;

  /** Encoded, with usual amounts and without the names. */
  private static final int ALERT_BYTES = 96;

  /** By the workspaces' hashes. */
  private final Long2LongMap bytesByWorkspace = new Long2LongOpenHashMap(0);

  /** Only for a leader's metrics, so no image has it. */
  private long dropped;

  PartyAlerts() {
    this(new SegmentedTable());
  }

  private PartyAlerts(SegmentedTable table) {
    super(ImageItem.PARTY_ALERT, table);
  }

  /** About what one alert will add to {@link #heapBytes}. */
  public static int heapBytesFor(String workspace, Party party, String limit, String meter) {
    return SegmentedTable.heapBytesFor(
        ALERT_BYTES + workspace.length() + party.hashedLength() + limit.length() + meter.length());
  }

  /** Drops it if its workspace has no room. */
  public void add(Alert alert) {
    if (table.get(alert.id()) != null) {
      return;
    }
    scratch.clear();
    alert.write(scratch);
    int bytes = SegmentedTable.heapBytesFor(scratch.size());
    if (bytesOf(alert.id()) + bytes > MOST_BYTES) {
      dropped++;
    } else {
      table.put(alert.id(), scratch, Long.MAX_VALUE);
      count(alert.id(), bytes);
    }
  }

  public void forget(Position id) {
    count(id, -table.remove(id));
  }

  private void count(Position id, long bytes) {
    long sum = bytesOf(id) + bytes;
    if (sum == 0) {
      bytesByWorkspace.remove(id.workspace());
    } else {
      bytesByWorkspace.put(id.workspace(), sum);
    }
  }

  /** How many this replica has had no room for. */
  public long dropped() {
    return dropped;
  }

  public @Nullable Alert get(Position id) {
    ByteReader value = table.get(id);
    return value == null ? null : Alert.read(value);
  }

  /** Visits the ids in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<Position> visitor) {
    table.scan(first, value -> visitor.test(Position.read(value)));
  }

  /** What the workspace at that position has of {@link #heapBytes}. */
  public long bytesOf(Position position) {
    return bytesByWorkspace.get(position.workspace());
  }

  /** The first positions of the workspaces that have more than that. */
  public List<Position> workspacesBeyond(long bytes) {
    return bytesByWorkspace.long2LongEntrySet().stream()
        .filter(it -> it.getLongValue() > bytes)
        .map(it -> new Position(it.getLongKey(), 0, 0))
        .sorted()
        .toList();
  }

  /** The first ids of the workspace at that position, without which it has no more than that. */
  public List<Position> excessOf(Position position, long keptBytes, int mostIds) {
    List<Position> ids = new ArrayList<>();
    long[] excess = {bytesOf(position) - keptBytes};
    table.scan(
        position.firstOfWorkspace(),
        value -> {
          if (excess[0] <= 0 || ids.size() == mostIds) {
            return false;
          }
          excess[0] -= SegmentedTable.heapBytesFor(value.remaining());
          return ids.add(Position.read(value));
        });
    return ids;
  }

  /** For a restore. */
  public List<RestoreItem> within(Bounds bounds) {
    List<RestoreItem> items = new ArrayList<>();
    table.scan(
        bounds.first(),
        value -> {
          Alert alert = Alert.read(value);
          return bounds.contains(alert.id()) && items.add(new RestoreItem.OfPartyAlert(alert));
        });
    return items;
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfPartyAlert(Alert alert)) {
      add(alert);
    }
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    add(Alert.read(image.get()));
  }

  @Override
  public PartyAlerts cut(LedgerState ledger, Bounds upper, long generation) {
    var moved = new PartyAlerts(table.cutAt(upper.first()));
    moved.table.scanAll(
        value -> {
          int bytes = SegmentedTable.heapBytesFor(value.remaining());
          Position id = Position.read(value);
          count(id, -bytes);
          moved.count(id, bytes);
        });
    return moved;
  }
}
