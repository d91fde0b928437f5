package io.tallyhall.ledger;

import io.tallyhall.api.CallNumber;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest numbered call of each sender that extended a hold, newest first. That call and all its
 * sender's earlier ones had begun when it was applied, so their copies may count from then, however
 * late they arrive. From cluster format 7.
 */
public record Renewals(List<Latest> bySender) {
  static final Renewals NONE = new Renewals(List.of());

  /** The copy of a sender who is forgotten counts as a new call, which never shortens a hold. */
  private static final int MAX_SENDERS = 8;

  public record Latest(long call, long fromMs) {}

  /** The instant from which that call counts, if it would otherwise count from {@code ownMs}. */
  long fromMs(long call, long ownMs) {
    return bySender.stream()
        .filter(latest -> CallNumber.beganBy(call, latest.call))
        .mapToLong(Latest::fromMs)
        .reduce(ownMs, Math::min);
  }

  Renewals with(long call, long fromMs) {
    if (bySender.stream().anyMatch(latest -> CallNumber.beganBy(call, latest.call))) {
      return this;
    }
    List<Latest> kept = new ArrayList<>(bySender);
    kept.removeIf(latest -> CallNumber.beganBy(latest.call, call));
    kept.addFirst(new Latest(call, fromMs));
    return new Renewals(kept.subList(0, Math.min(kept.size(), MAX_SENDERS)));
  }

  void write(ByteWriter out) {
    out.list(bySender, (latest, to) -> to.varint(latest.call).varint(latest.fromMs));
  }

  static Renewals read(ByteReader in) {
    return new Renewals(in.list(from -> new Latest(from.varint(), from.varint())));
  }
}
