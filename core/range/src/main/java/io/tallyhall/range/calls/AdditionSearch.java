package io.tallyhall.range.calls;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.storage.KeyRecords;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest addition of an {@link EndedHold}, by doubling and then halving. A key with none
 * takes one probe of the filters. Nothing may be added to the key meanwhile.
 */
final class AdditionSearch implements KeyRecords.Lookup {
  private static final long NONE_YET = Long.MAX_VALUE;

  private final KeyRecords records;
  private final Position key;
  private final KeyRecord.HoldEnd end;
  private final Consumer<@Nullable EndedHold> done;
  private KeyRecord.@Nullable Addition newest;
  private long present;
  private long missing = NONE_YET;
  private long asked;

  /** {@code done} gets null if a record cannot be read now. */
  AdditionSearch(
      KeyRecords records, Position key, KeyRecord.HoldEnd end, Consumer<@Nullable EndedHold> done) {
    this.records = records;
    this.key = key;
    this.end = end;
    this.done = done;
  }

  void goOn() {
    if (missing == present + 1) {
      done.accept(new EndedHold(end, newest));
      return;
    }
    asked = missing == NONE_YET ? 2 * present + 1 : (present + missing) / 2;
    records.find(EndedHold.positionOf(key, end.decidedAtMs(), asked), this);
  }

  @Override
  public void found(KeyRecords.Stored stored) {
    newest =
        (KeyRecord.Addition) KeyRecord.read(stored.endedAtMs(), new ByteReader(stored.payload()));
    present = asked;
    goOn();
  }

  @Override
  public void absent() {
    missing = asked;
    goOn();
  }

  @Override
  public void unavailable() {
    done.accept(null);
  }
}
