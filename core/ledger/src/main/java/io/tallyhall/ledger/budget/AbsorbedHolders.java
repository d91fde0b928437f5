package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The holders that a home has absorbed, so that it heeds none of their late messages.
 *
 * @param count of merges; a holder has home's as of its birth
 * @param reaches only at home; each later one is shorter than those before it
 */
public record AbsorbedHolders(long count, List<Reach> reaches) {
  static final AbsorbedHolders NONE = new AbsorbedHolders(0, List.of());

  /** Home has had every key through {@code keyHigh}, when no holder had a later birth. */
  record Reach(long keyHigh, long birth) {}

  public boolean include(HolderName holder) {
    for (Reach reach : reaches) {
      if (holder.birth() <= reach.birth
          && Long.compareUnsigned(holder.keyHigh(), reach.keyHigh) <= 0) {
        return !holder.equals(holder.home());
      }
    }
    return false;
  }

  AbsorbedHolders through(long keyHigh, long birth) {
    Stream<Reach> longer =
        reaches.stream().filter(reach -> Long.compareUnsigned(reach.keyHigh, keyHigh) > 0);
    return new AbsorbedHolders(
        count + 1, Stream.concat(longer, Stream.of(new Reach(keyHigh, birth))).toList());
  }

  /** For a home that has lost merges which its holders know of. */
  AbsorbedHolders ofAtLeast(long merges) {
    return merges <= count ? this : new AbsorbedHolders(merges, reaches);
  }

  AbsorbedHolders ofChild() {
    return count == 0 ? NONE : new AbsorbedHolders(count, List.of());
  }

  void write(ByteWriter out) {
    out.varint(count).list(reaches, (reach, to) -> to.fixed64(reach.keyHigh).varint(reach.birth));
  }

  static AbsorbedHolders read(ByteReader in) {
    return new AbsorbedHolders(
        in.varint(), in.list(from -> new Reach(from.fixed64(), from.varint())));
  }
}
