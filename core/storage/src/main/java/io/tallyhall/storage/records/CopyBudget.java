package io.tallyhall.storage.records;

/**
 * The room of a copy that writes only what the store lacks. How much that is shows only as the
 * records come, so it is counted as it is written.
 */
final class CopyBudget {
  private final StoreRoom room;

  /**
   * It can fit only if the sender has records twice. Such a copy is stopped before it makes the
   * store short, since that would cost the node's other ranges their leader.
   */
  private final boolean isDoubtful;

  private Footprint counted = Footprint.NONE;

  /** {@code lacking} is what the copy takes beyond what the store has of its span. */
  CopyBudget(StoreRoom room, Footprint lacking) throws RecordImport.NoRoomException {
    this.room = room;
    isDoubtful = !room.fits(lacking) && room.shortage() == null;
    count(Footprint.NONE);
  }

  /** Takes all that has been written so far, and returns the memory that it has now set aside. */
  long count(Footprint written) throws RecordImport.NoRoomException {
    Footprint more = written.beyond(counted);
    counted = counted.plus(more);
    if (isDoubtful) {
      room.requireNoShortageWith(more);
    }
    long reserved = room.reserve(more.diskBytes(), more.memoryBytes());
    room.noteWritten(more.diskBytes());
    return reserved;
  }
}
