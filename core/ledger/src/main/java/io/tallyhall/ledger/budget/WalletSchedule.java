package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.function.Supplier;

/**
 * One of home's wallets, with its phase and how far it has come in time. It begins as {@code
 * RESTING}, and only these transitions are legal:
 *
 * <pre>
 * RESTING  to COUNTING  {@link #beginCounting}  A change needs the wallet.
 * COUNTING to OPEN      {@link #open}           Every holder has told its usage.
 * RESTING  to OPEN      {@link #open}           Its first limit is put, so there is no usage.
 * OPEN     to RESTING   {@link #rest}           Nothing but a size is left.
 * COUNTING to RESTING   {@link #rest}           A restore has dropped the count.
 * </pre>
 */
final class WalletSchedule {
  /** The order is part of the disk format. */
  private enum Phase {
    /** Its limit has only a size, so the budgets count alone. It keeps old grants' keys. */
    RESTING,
    /** It opens once the holders have told their usage. */
    COUNTING,
    /** It sets the caps of its limits' budgets. */
    OPEN
  }

  static final int BYTES = 160;

  /** One of the limits whose name and meter it has. */
  final int limit;

  final Wallet wallet;
  private Phase phase = Phase.RESTING;

  /** No key that the wallet has counted, or that home has granted for it, is later. */
  long latestKeyMs;

  /** Every event through this instant has applied. */
  long reachedMs;

  /**
   * A change clears this, and the end of a period or of all credit sets it. Otherwise the wallet
   * could rest again before the change that opened it is logged again.
   */
  boolean mayRest;

  WalletSchedule(int limit, Wallet wallet) {
    this.limit = limit;
    this.wallet = wallet;
  }

  boolean isResting() {
    return phase == Phase.RESTING;
  }

  boolean isCounting() {
    return phase == Phase.COUNTING;
  }

  boolean isOpen() {
    return phase == Phase.OPEN;
  }

  void beginCounting() {
    enter(Phase.COUNTING, isResting());
  }

  /** Its events begin after that instant. */
  void open(long atMs) {
    enter(Phase.OPEN, !isOpen());
    reachedMs = atMs;
  }

  /** Does nothing if it rests already. */
  void rest() {
    phase = Phase.RESTING;
  }

  private void enter(Phase next, boolean isLegal) {
    if (!isLegal) {
      throw new AssertionError(
          "the wallet of limit %d cannot go from %s to %s".formatted(limit, phase, next));
    }
    phase = next;
  }

  void noteKeyAt(long timeMs) {
    latestKeyMs = Math.max(latestKeyMs, timeMs);
  }

  /** A key's time is its span number. */
  long nextSpan() {
    return Math.max(Math.max(reachedMs, latestKeyMs + 1), wallet.leastNextSpan());
  }

  WalletSchedule copy() {
    ByteWriter out = new ByteWriter();
    write(() -> out);
    ByteReader in = new ByteReader(out.toArray());
    return read(() -> in, limit + 1);
  }

  void write(Supplier<ByteWriter> pieces) {
    pieces
        .get()
        .varint(limit)
        .u8(phase.ordinal())
        .varint(latestKeyMs)
        .varint(reachedMs)
        .bool(mayRest);
    wallet.write(pieces);
  }

  static WalletSchedule read(Supplier<ByteReader> pieces, int limits) {
    ByteReader in = pieces.get();
    int limit = in.upTo(limits - 1);
    Phase phase = in.oneOf(Phase.values());
    long latestKeyMs = in.varint();
    long reachedMs = in.varint();
    boolean mayRest = in.bool();
    WalletSchedule schedule = new WalletSchedule(limit, Wallet.read(pieces));
    schedule.phase = phase;
    schedule.latestKeyMs = latestKeyMs;
    schedule.reachedMs = reachedMs;
    schedule.mayRest = mayRest;
    return schedule;
  }
}
