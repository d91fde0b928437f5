package io.tallyhall.ledger.state;

import io.tallyhall.api.bytes.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives the piece to go on in, which need not be the last that it gave. */
public final class ImageWriter implements Supplier<ByteWriter> {
  private static final int PIECE_BYTES = 128 << 10;

  private final ByteWriter out = new ByteWriter();
  private final Consumer<byte[]> pieces;

  public ImageWriter(Consumer<byte[]> pieces) {
    this.pieces = pieces;
  }

  ByteWriter begin(ImageItem item) {
    return get().u8(item.ordinal());
  }

  public void finish() {
    if (out.size() > 0) {
      pieces.accept(out.toArray());
    }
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
