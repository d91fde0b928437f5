package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * All that a holder knows of a wallet at its home.
 *
 * @param limit one of the limits whose name and meter the wallet has
 * @param openFromMs keys from this instant on lie in the open span
 * @param creditEndsAtMs from then on the holder admits nothing alone
 * @param dueAtMs when credit or a period next ends. From then on the holder ends no hold alone.
 */
public record WalletMark(int limit, long openFromMs, long creditEndsAtMs, long dueAtMs) {
  void write(ByteWriter out) {
    out.varint(limit).varint(openFromMs).varint(creditEndsAtMs).varint(dueAtMs);
  }

  static WalletMark read(ByteReader in) {
    return new WalletMark(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint(), in.varint(), in.varint());
  }
}
