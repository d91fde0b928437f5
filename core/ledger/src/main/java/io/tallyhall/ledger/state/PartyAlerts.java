package io.tallyhall.ledger.state;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The alerts of subjects and members that no receiver is known to have taken. Each lies at its id,
 * beside its party's row, so it needs no other range. From cluster format 8.
 */
public final class PartyAlerts extends TablePart<PartyAlerts> {
  PartyAlerts() {
    this(new SegmentedTable());
  }

  private PartyAlerts(SegmentedTable table) {
    super(ImageItem.PARTY_ALERT, table);
  }

  public void add(Alert alert) {
    if (table.get(alert.id()) == null) {
      scratch.clear();
      alert.write(scratch);
      table.put(alert.id(), scratch, Long.MAX_VALUE);
    }
  }

  public void forget(Position id) {
    table.remove(id);
  }

  public @Nullable Alert get(Position id) {
    ByteReader value = table.get(id);
    return value == null ? null : Alert.read(value);
  }

  /** Visits the ids in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<Position> visitor) {
    table.scan(first, value -> visitor.test(Position.read(value)));
  }

  /** About what the workspace at that position has of {@link #heapBytes}. */
  public long bytesOf(Position position) {
    return heapBytesOf(position);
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
    return new PartyAlerts(table.cutAt(upper.first()));
  }
}
