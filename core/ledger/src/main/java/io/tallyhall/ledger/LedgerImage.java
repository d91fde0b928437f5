package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.table.FrozenTable;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A ledger at one instant, for checkpoints and snapshots. Any one thread may encode it, once. */
public final class LedgerImage {
  /** Of a ledger that {@link Ledger#usesFormat6}. */
  private static final int FORMAT = 4;

  private static final int FORMAT_WITH_DEBTS = 3;

  /** Marks a ledger that has yet to apply {@link Command.Upgrade}, as when an old log replays. */
  private static final int FORMAT_WITHOUT_DEBTS = 2;

  private static final int PIECE_BYTES = 128 << 10;

  /** The order is part of the disk format. */
  private enum Item {
    ACCOUNT,
    HOLD,
    PENDING_CLAIMS,
    VERDICTS,
    WAITING_COMMIT
  }

  private final long timeMs;
  private final boolean upgraded;
  private final long generation;
  private final RestoreState restoreState;
  private final Accounts accounts;
  private final FrozenTable holds;
  private final List<WaitingCommits.Kept> waitingCommits;
  private final Claims claims;

  LedgerImage(
      long timeMs,
      boolean upgraded,
      long generation,
      RestoreState restoreState,
      Accounts accounts,
      FrozenTable holds,
      List<WaitingCommits.Kept> waitingCommits,
      Claims claims) {
    this.timeMs = timeMs;
    this.upgraded = upgraded;
    this.generation = generation;
    this.restoreState = restoreState;
    this.accounts = accounts;
    this.holds = holds;
    this.waitingCommits = waitingCommits;
    this.claims = claims;
  }

  /** Equal ledgers give equal bytes. */
  public void encode(Consumer<byte[]> pieces) {
    int earlierFormat = upgraded ? FORMAT_WITH_DEBTS : FORMAT_WITHOUT_DEBTS;
    ByteWriter head = new ByteWriter().u8(generation > 0 ? FORMAT : earlierFormat).varint(timeMs);
    if (generation > 0) {
      head.varint(generation);
    }
    if (!restoreState.equals(RestoreState.NONE)) {
      restoreState.write(head);
    }
    pieces.accept(head.toArray());
    ByteWriter out = new ByteWriter();
    accounts.scan(
        Position.MIN,
        account -> {
          startItem(Item.ACCOUNT, out, pieces);
          account.write(() -> cutIfFull(out, pieces));
          return true;
        });
    holds.read(hold -> hold.copyRestTo(startItem(Item.HOLD, out, pieces)));
    waitingCommits.forEach(commit -> commit.write(startItem(Item.WAITING_COMMIT, out, pieces)));
    claims.write(
        () -> startItem(Item.PENDING_CLAIMS, out, pieces),
        () -> startItem(Item.VERDICTS, out, pieces));
    if (out.size() > 0) {
      pieces.accept(out.toArray());
    }
  }

  /** {@code version1} is used only for an image of that version. */
  public static Ledger restore(
      Bounds bounds, Ledger.RecordSink records, Version1 version1, Iterator<byte[]> pieces) {
    ByteReader head = new ByteReader(pieces.hasNext() ? pieces.next() : new byte[0]);
    int format = head.u8();
    if (format < Version1.FORMAT || format > FORMAT) {
      throw new MalformedException("ledger format " + format + " is unknown to this release");
    }
    Ledger ledger = new Ledger(bounds, records);
    ledger.advanceTo(head.varint());
    if (format == FORMAT_WITH_DEBTS) {
      ledger.markUpgraded();
    } else if (format == FORMAT) {
      ledger.markUpgraded();
      ledger.setGeneration(head.varint());
    }
    if (head.remaining() > 0) {
      ledger.setRestoreState(RestoreState.read(head));
    }
    Pieces items = new Pieces(pieces);
    for (ByteReader in = items.get(); in.remaining() > 0; in = items.get()) {
      switch (in.oneOf(Item.values())) {
        case ACCOUNT ->
            ledger
                .accounts()
                .put(
                    format == Version1.FORMAT
                        ? version1.readAccount(items, records, ledger.timeMs())
                        : Account.read(items, ledger.timeMs()));
        case PENDING_CLAIMS -> ledger.claims().readPending(in);
        case VERDICTS -> ledger.claims().readVerdicts(in);
        case WAITING_COMMIT -> ledger.holds().waitingCommits().keep(WaitingCommits.Kept.read(in));
        case HOLD ->
            ledger
                .holds()
                .put(format == Version1.FORMAT ? version1.readHold(ledger, in) : Hold.read(in));
      }
    }
    return ledger;
  }

  private static ByteWriter startItem(Item item, ByteWriter out, Consumer<byte[]> pieces) {
    return cutIfFull(out, pieces).u8(item.ordinal());
  }

  private static ByteWriter cutIfFull(ByteWriter out, Consumer<byte[]> pieces) {
    if (out.size() >= PIECE_BYTES) {
      pieces.accept(out.toArray());
      out.clear();
    }
    return out;
  }

  /** Gives the piece that has the next byte. */
  private static final class Pieces implements Supplier<ByteReader> {
    private final Iterator<byte[]> rest;
    private ByteReader current = new ByteReader(new byte[0]);

    Pieces(Iterator<byte[]> rest) {
      this.rest = rest;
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
