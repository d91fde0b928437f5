package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.ledger.command.RestoreItem;
import java.util.function.Consumer;

/** One kind of a range's state. A ledger's splits, images and restores go through each of these. */
public interface LedgerPart<P extends LedgerPart<P>> {
  /**
   * Hands over what lies in {@code upper}, the top of the ledger's bounds.
   *
   * @param generation of the ledger that gets it
   */
  P cut(LedgerState ledger, Bounds upper, long generation);

  /** What writes this part as it is now, on any thread. Equal parts write equal bytes. */
  Consumer<ImageWriter> freeze();

  /** Adds one of its own items of an image to what is here. */
  void join(ImageItem item, ImageReader image);

  /** An estimate. No command's outcome depends on it. */
  long heapBytes();

  /** Takes the item if it is this part's. One that names a limit which is not here is skipped. */
  default void restore(RestoreItem item, LedgerState ledger) {}
}
