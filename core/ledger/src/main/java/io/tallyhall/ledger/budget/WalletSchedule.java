package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.function.Supplier;

/** One of home's wallets, and how far it has come in time. */
final class WalletSchedule {
  /** The order is part of the disk format. */
  enum Phase {
    /** Its limit has only a size, so the budgets count alone. It keeps old grants' keys. */
    RESTING,
    /** It opens once the holders have told their usage. */
    COUNTING,
    OPEN
  }

  static final int BYTES = 160;

  /** One of the limits whose name and meter it has. */
  final int limit;

  final Wallet wallet;
  Phase phase = Phase.RESTING;

  /** No key that the wallet has counted, or that home has granted for it, is later. */
  long latestKeyMs;

  /** Every event through this instant has applied. */
  long reachedMs;

  /** Only after a period's end, or it could rest again before the change that woke it is resent. */
  boolean mayRest;

  WalletSchedule(int limit, Wallet wallet) {
    this.limit = limit;
    this.wallet = wallet;
  }

  boolean isOpen() {
    return phase == Phase.OPEN;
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
