package io.tallyhall.ledger.command;

import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a key has beyond its amounts. It goes from the first command to the hold, and from there to
 * the records. A key that has none of it has null. From cluster format 6.
 *
 * @param offset leads from the key's own position, where its {@link KeyRecord.Bound} lies, to its
 *     decision, and back; 0 if they are one
 * @param besideBinding in a command that was proposed with its binding, before that was applied
 */
public record Details(Party party, long offset, boolean besideBinding, @Nullable LineItem item) {
  private static final int PARTY = 1;
  private static final int OFFSET = 2;
  private static final int BESIDE_BINDING = 4;
  private static final int ITEM = 8;
  private static final int ALL_FLAGS = PARTY | OFFSET | BESIDE_BINDING | ITEM;

  public static @Nullable Details of(
      Request.Decide request, boolean besideBinding, @Nullable LineItem item) {
    return item != null || !request.party().isNone()
        ? new Details(request.party(), request.offset(), besideBinding, item)
        : null;
  }

  public static @Nullable Details at(long offset, Party party) {
    return offset == 0 && party.isNone() ? null : new Details(party, offset, false, null);
  }

  /** The key's own position, from that of its decision; or the reverse. */
  public static Position across(@Nullable Details details, Position position) {
    return details == null ? position : position.movedBy(details.offset);
  }

  public static Party partyOf(@Nullable Details details) {
    return details == null ? Party.NONE : details.party;
  }

  public static @Nullable LineItem itemOf(@Nullable Details details) {
    return details == null ? null : details.item;
  }

  public static @Nullable Details with(@Nullable Details details, @Nullable LineItem item) {
    long offset = details == null ? 0 : details.offset;
    return item == null
        ? at(offset, partyOf(details))
        : new Details(partyOf(details), offset, false, item);
  }

  /** Of a stored record. */
  public static @Nullable Details ofRecord(ByteReader payload) {
    return RecordCodec.readDetails(payload);
  }

  /** In a command or a hold. */
  void write(ByteWriter out) {
    write(false, out);
  }

  static Details read(ByteReader in) {
    return read(false, in);
  }

  /** Records are many and seldom read, so they leave out what can be worked out. */
  void write(boolean inRecord, ByteWriter out) {
    out.varint(
        (party.isNone() ? 0 : PARTY)
            | (offset == 0 ? 0 : OFFSET)
            | (besideBinding && !inRecord ? BESIDE_BINDING : 0)
            | (item == null ? 0 : ITEM));
    if (!party.isNone() && inRecord) {
      party.write(out);
    } else if (!party.isNone()) {
      party.writeHashed(out);
    }
    if (offset != 0) {
      out.varint(offset);
    }
    if (item != null) {
      item.write(out);
    }
  }

  static Details read(boolean inRecord, ByteReader in) {
    int flags = in.upTo(ALL_FLAGS);
    Party party = Party.NONE;
    if ((flags & PARTY) != 0) {
      party = inRecord ? Party.read(in) : Party.readHashed(in);
    }
    return new Details(
        party,
        (flags & OFFSET) == 0 ? 0 : in.varint(),
        (flags & BESIDE_BINDING) != 0,
        (flags & ITEM) == 0 ? null : LineItem.read(in));
  }
}
