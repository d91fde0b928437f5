package io.tallyhall.ledger.command;

import io.tallyhall.api.Labels;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What an itemising workspace keeps with a key.
 *
 * @param rank with the position's workspace hash, names the account whose history counts it
 * @param key in UTF-8
 * @param mayTakeMemory false if the workspace had used its share, so that its history counts the
 *     work under these labels only where it has room for them already
 */
public record LineItem(int rank, byte[] key, Labels labels, boolean mayTakeMemory) {
  /** The first byte of a record that has one, by which the feed finds it. */
  public static final int RECORD_PREFIX = 21;

  LineItem ranked(int newRank) {
    return new LineItem(newRank, key, labels, mayTakeMemory);
  }

  void write(ByteWriter out) {
    labels.write(out.varint(2L * rank + (mayTakeMemory ? 1 : 0)).bytes(key));
  }

  static LineItem read(ByteReader in) {
    int head = in.upTo(Integer.MAX_VALUE);
    return new LineItem(head / 2, in.bytes(), Labels.read(in), head % 2 == 1);
  }
}
