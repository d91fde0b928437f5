package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * How far one holder has come in its workspace's {@link Recount}. From cluster format 9.
 *
 * @param epoch names the recount. It is at least the time of the loss, so no old disk repeats one.
 * @param hasLost whether this holder is one that may have lost something, until it goes on
 */
public record Fence(Stage stage, long epoch, boolean hasLost) {
  public static final Fence NONE = downIn(0);

  /** The order is part of the disk format. */
  public enum Stage {
    /** The holder decides. In every other stage it does not. */
    DOWN,
    /** It needs a recount of a later epoch. */
    AWAITS_AN_EPOCH,
    /** It must end its pending claims. */
    ENDS_CLAIMS,
    /** It has only its usage and its holds. */
    COUNTED
  }

  public static Fence downIn(long epoch) {
    return new Fence(Stage.DOWN, epoch, false);
  }

  public boolean isUp() {
    return stage != Stage.DOWN;
  }

  public boolean isAt(Stage wanted, long wantedEpoch) {
    return stage == wanted && epoch == wantedEpoch;
  }

  /** No recount through that epoch will do. */
  public Fence afterALoss(long throughEpoch) {
    return new Fence(Stage.AWAITS_AN_EPOCH, Math.max(epoch, throughEpoch), true);
  }

  public Fence at(Stage next, long nextEpoch) {
    return new Fence(next, nextEpoch, hasLost);
  }

  public void write(ByteWriter out) {
    out.u8(stage.ordinal()).varint(epoch).bool(hasLost);
  }

  public static Fence read(ByteReader in) {
    return new Fence(in.oneOf(Stage.values()), in.varint(), in.bool());
  }
}
