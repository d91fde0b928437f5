package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import java.util.function.Consumer;

/** One kind of a range's state. A ledger's splits, images and restores go through each of these. */
interface LedgerPart<P extends LedgerPart<P>> {
  /**
   * Hands over what lies in {@code upper}, the top of the ledger's bounds.
   *
   * @param generation of the ledger that gets it
   */
  P cut(Ledger ledger, Bounds upper, long generation);

  /** What writes this part as it is now, on any thread. Equal parts write equal bytes. */
  Consumer<LedgerImage.Writer> freeze();

  /** Adds one of its own items of an image to what is here. */
  void join(LedgerImage.Item item, LedgerImage.Reader image);

  /** An estimate. No command's outcome depends on it. */
  long heapBytes();

  /** Takes the item if it is this part's. One that names a limit which is not here is skipped. */
  default void restore(RestoreItem item, Ledger ledger) {}
}
