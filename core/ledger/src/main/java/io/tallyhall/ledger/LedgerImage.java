package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import java.util.Iterator;
import java.util.function.Consumer;

/** A ledger at one instant, for checkpoints and snapshots. Any one thread may encode it. */
public final class LedgerImage {
  private static final int FORMAT = 2;
  private static final int PIECE_BYTES = 128 << 10;

  /** The order is part of the disk format. */
  private enum Item {
    ACCOUNT,
    HOLD
  }

  private final long timeMs;
  private final Accounts accounts;
  private final Holds holds;

  LedgerImage(long timeMs, Accounts accounts, Holds holds) {
    this.timeMs = timeMs;
    this.accounts = accounts;
    this.holds = holds;
  }

  /** Equal ledgers give equal bytes. */
  public void encode(Consumer<byte[]> pieces) {
    pieces.accept(new ByteWriter().u8(FORMAT).varint(timeMs).toArray());
    ByteWriter out = new ByteWriter();
    accounts.scan(
        Position.MIN,
        account -> {
          account.write(startItem(Item.ACCOUNT, out, pieces));
          return true;
        });
    holds.scan(
        Position.MIN,
        hold -> {
          hold.write(startItem(Item.HOLD, out, pieces));
          return true;
        });
    if (out.size() > 0) {
      pieces.accept(out.toArray());
    }
  }

  /** {@code version1} is used only for an image of that version. */
  public static Ledger restore(
      Bounds bounds, Ledger.RecordSink records, Version1 version1, Iterator<byte[]> pieces) {
    ByteReader head = new ByteReader(pieces.hasNext() ? pieces.next() : new byte[0]);
    int format = head.u8();
    if (format != FORMAT && format != Version1.FORMAT) {
      throw new MalformedException("ledger format " + format + " is unknown to this release");
    }
    Ledger ledger = new Ledger(bounds, records);
    ledger.advanceTo(head.varint());
    while (pieces.hasNext()) {
      for (ByteReader in = new ByteReader(pieces.next()); in.remaining() > 0; ) {
        switch (in.oneOf(Item.values())) {
          case ACCOUNT ->
              ledger
                  .accounts()
                  .put(format == Version1.FORMAT ? Account.readVersion1(in) : Account.read(in));
          case HOLD ->
              ledger
                  .holds()
                  .put(format == Version1.FORMAT ? version1.readHold(ledger, in) : Hold.read(in));
        }
      }
    }
    return ledger;
  }

  private static ByteWriter startItem(Item item, ByteWriter out, Consumer<byte[]> pieces) {
    if (out.size() >= PIECE_BYTES) {
      pieces.accept(out.toArray());
      out.clear();
    }
    return out.u8(item.ordinal());
  }
}
