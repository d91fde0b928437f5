package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.ledger.earlier.Editions;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.ledger.state.ImageItem;
import io.tallyhall.ledger.state.ImageReader;
import io.tallyhall.ledger.state.ImageWriter;
import io.tallyhall.ledger.state.LedgerPart;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.RestoreState;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** A ledger at one instant, for checkpoints and snapshots. Any one thread may encode it, once. */
public final class LedgerImage {
  /** Of a ledger that {@link LedgerState#usesFormat9}. */
  private static final int FORMAT = 7;

  /** Of a ledger that {@link LedgerState#usesFormat8}. */
  private static final int FORMAT_WITH_RECEIPTS = 6;

  /** Of a ledger that {@link LedgerState#usesFormat7}. */
  private static final int FORMAT_WITH_WALLETS = 5;

  /** Of a ledger that {@link LedgerState#usesFormat6}. */
  private static final int FORMAT_WITH_GENERATION = 4;

  private static final int FORMAT_WITH_DEBTS = 3;

  /** Marks a ledger that has yet to apply {@link Command.Upgrade}, as when an old log replays. */
  private static final int FORMAT_WITHOUT_DEBTS = 2;

  private final ByteWriter head = new ByteWriter();
  private final List<Consumer<ImageWriter>> parts;

  LedgerImage(LedgerState ledger) {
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
    parts = ledger.parts().stream().<Consumer<ImageWriter>>map(LedgerPart::freeze).toList();
  }

  private static int formatOf(LedgerState ledger) {
    if (ledger.usesFormat9()) {
      return FORMAT;
    } else if (ledger.usesFormat8()) {
      return FORMAT_WITH_RECEIPTS;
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
    ImageWriter writer = new ImageWriter(pieces);
    parts.forEach(part -> part.accept(writer));
    writer.finish();
  }

  /** {@code version1} is used only for an image of that version. */
  public static Ledger restore(
      Bounds bounds, RecordSink records, Version1 version1, Iterator<byte[]> pieces) {
    LedgerState ledger = new LedgerState(bounds, records, Editions::of);
    join(ledger, bounds, version1, pieces);
    return new Ledger(ledger);
  }

  /**
   * Adds the image of the range at the ledger's upper end. The two must be of one format, and share
   * no workspace unless {@link LedgerMerge} has prepared them.
   */
  static void join(LedgerState ledger, Bounds upper, Version1 version1, Iterator<byte[]> pieces) {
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
    if (format >= FORMAT_WITH_RECEIPTS) {
      ledger.enterFormat8();
    }
    if (format == FORMAT) {
      ledger.enterFormat9();
    }
    if (head.remaining() > 0) {
      ledger.setRestoreState(ledger.restoreState().joined(RestoreState.read(head)));
    }
    if (head.remaining() > 0) {
      ledger.lossMark().join(head);
    }
    ImageReader image =
        new ImageReader(
            ledger,
            format == Version1.FORMAT ? version1 : null,
            home -> AlertRules.review(ledger, home),
            pieces);
    for (ByteReader in = image.get(); in.remaining() > 0; in = image.get()) {
      ImageItem item = in.oneOf(ImageItem.values());
      item.partOf(ledger).join(item, image);
    }
  }
}
