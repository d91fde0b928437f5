package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A ledger at one instant, for checkpoints and snapshots. Any one thread may encode it, once. */
public final class LedgerImage {
  /** Of a ledger that {@link Ledger#usesFormat8}. */
  private static final int FORMAT = 6;

  /** Of a ledger that {@link Ledger#usesFormat7}. */
  private static final int FORMAT_WITH_WALLETS = 5;

  /** Of a ledger that {@link Ledger#usesFormat6}. */
  private static final int FORMAT_WITH_GENERATION = 4;

  private static final int FORMAT_WITH_DEBTS = 3;

  /** Marks a ledger that has yet to apply {@link Command.Upgrade}, as when an old log replays. */
  private static final int FORMAT_WITHOUT_DEBTS = 2;

  private static final int PIECE_BYTES = 128 << 10;

  /** The order is part of the disk format. */
  enum Item {
    ACCOUNT,
    HOLD,
    PENDING_CLAIMS,
    VERDICTS,
    WAITING_COMMIT,
    SUBJECT,
    PINNED_BINDING,
    HISTORY,
    PLAN,
    LATE_ROW,
    PURGED_PERIODS,
    HISTORY_WITH_PARTS;

    private LedgerPart<?> partOf(Ledger ledger) {
      return switch (this) {
        case ACCOUNT -> ledger.accounts();
        case HOLD, WAITING_COMMIT -> ledger.holds();
        case PENDING_CLAIMS, VERDICTS, LATE_ROW -> ledger.claims();
        case PURGED_PERIODS -> ledger.purgedPeriods();
        case PLAN -> ledger.plans();
        case HISTORY, HISTORY_WITH_PARTS -> ledger.histories();
        case SUBJECT -> ledger.subjects();
        case PINNED_BINDING -> ledger.pinnedBindings();
      };
    }
  }

  private final ByteWriter head = new ByteWriter();
  private final List<Consumer<Writer>> parts;

  LedgerImage(Ledger ledger) {
    head.u8(formatOf(ledger)).varint(ledger.timeMs());
    if (ledger.usesFormat6()) {
      head.varint(ledger.generation());
    }
    boolean isMarked = ledger.lossMark().isSet();
    if (isMarked || !ledger.restoreState().equals(RestoreState.NONE)) {
      ledger.restoreState().write(head, isMarked);
    }
    if (isMarked) {
      // Earlier releases ignore the end of the head, so a mark needs no new format.
      ledger.lossMark().write(head);
    }
    parts = ledger.parts().stream().<Consumer<Writer>>map(LedgerPart::freeze).toList();
  }

  private static int formatOf(Ledger ledger) {
    if (ledger.usesFormat8()) {
      return FORMAT;
    } else if (ledger.usesFormat7()) {
      return FORMAT_WITH_WALLETS;
    } else if (ledger.usesFormat6()) {
      return FORMAT_WITH_GENERATION;
    }
    return ledger.isUpgraded() ? FORMAT_WITH_DEBTS : FORMAT_WITHOUT_DEBTS;
  }

  /** Equal ledgers give equal bytes. */
  public void encode(Consumer<byte[]> pieces) {
    pieces.accept(head.toArray());
    Writer writer = new Writer(pieces);
    parts.forEach(part -> part.accept(writer));
    if (writer.out.size() > 0) {
      pieces.accept(writer.out.toArray());
    }
  }

  /** {@code version1} is used only for an image of that version. */
  public static Ledger restore(
      Bounds bounds, Ledger.RecordSink records, Version1 version1, Iterator<byte[]> pieces) {
    Ledger ledger = new Ledger(bounds, records);
    join(ledger, bounds, version1, pieces);
    return ledger;
  }

  /**
   * Adds the image of the range at the ledger's upper end. The two must be of one format, and share
   * no workspace unless {@link LedgerMerge} has prepared them.
   */
  static void join(Ledger ledger, Bounds upper, Version1 version1, Iterator<byte[]> pieces) {
    ByteReader head = new ByteReader(pieces.hasNext() ? pieces.next() : new byte[0]);
    int format = head.u8();
    if (format < Version1.FORMAT || format > FORMAT) {
      throw new MalformedException("ledger format " + format + " is unknown to this release");
    }
    ledger.advanceTo(head.varint());
    ledger.extend(
        upper, format >= FORMAT_WITH_DEBTS, format >= FORMAT_WITH_GENERATION ? head.varint() : 0);
    if (format >= FORMAT_WITH_WALLETS) {
      ledger.enterFormat7();
    }
    if (format == FORMAT) {
      ledger.enterFormat8();
    }
    if (head.remaining() > 0) {
      ledger.setRestoreState(ledger.restoreState().joined(RestoreState.read(head)));
    }
    if (head.remaining() > 0) {
      ledger.lossMark().join(head);
    }
    Reader image = new Reader(ledger, format == Version1.FORMAT ? version1 : null, pieces);
    for (ByteReader in = image.get(); in.remaining() > 0; in = image.get()) {
      Item item = in.oneOf(Item.values());
      item.partOf(ledger).join(item, image);
    }
  }

  /** Gives the piece to go on in, which need not be the last that it gave. */
  static final class Writer implements Supplier<ByteWriter> {
    private final ByteWriter out = new ByteWriter();
    private final Consumer<byte[]> pieces;

    private Writer(Consumer<byte[]> pieces) {
      this.pieces = pieces;
    }

    ByteWriter begin(Item item) {
      return get().u8(item.ordinal());
    }

    @Override
    public ByteWriter get() {
      if (out.size() >= PIECE_BYTES) {
        pieces.accept(out.toArray());
        out.clear();
      }
      return out;
    }
  }

  /** Gives the piece that has the next byte. */
  static final class Reader implements Supplier<ByteReader> {
    private final Ledger into;

    /** Null unless the image is of that version. */
    private final @Nullable Version1 version1;

    private final Iterator<byte[]> rest;
    private ByteReader current = new ByteReader(new byte[0]);

    private Reader(Ledger into, @Nullable Version1 version1, Iterator<byte[]> rest) {
      this.into = into;
      this.version1 = version1;
      this.rest = rest;
    }

    Account account() {
      return version1 == null
          ? AccountCodec.read(this, into.timeMs())
          : version1.readAccount(this, into.records(), into.timeMs());
    }

    /** Accounts come first in an image. */
    Account accountAt(Position slot) {
      Account account = into.accounts().at(slot, (int) slot.keyLow());
      if (account == null) {
        throw new MalformedException("an item of an image has no account");
      }
      return account;
    }

    Ledger into() {
      return into;
    }

    Hold hold() {
      return version1 == null ? Hold.read(get()) : version1.readHold(into, get());
    }

    @Override
    public ByteReader get() {
      while (current.remaining() == 0 && rest.hasNext()) {
        current = new ByteReader(rest.next());
      }
      return current;
    }
  }
}
