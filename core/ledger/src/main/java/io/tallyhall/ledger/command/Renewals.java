package io.tallyhall.ledger.command;

import io.tallyhall.api.CallNumber;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The numbered calls that extended a hold, newest first. A call and all its sender's earlier ones
 * had begun when it was applied, so their copies may count from then, however late they arrive. A
 * call is left out once a later one of its sender has asked for at least as long, since a copy that
 * counts from that one adds nothing. From cluster format 7.
 */
public record Renewals(List<Call> calls) {
  static final Renewals NONE = new Renewals(List.of());

  /** The copy of a call that is forgotten counts from later, which never shortens a hold. */
  private static final int MAX_CALLS = 16;

  public record Call(long number, long fromMs, long ttlMs) {
    boolean covers(Call other) {
      return CallNumber.beganBy(other.number, number) && other.ttlMs <= ttlMs;
    }
  }

  /** The instant from which that call counts, if it would otherwise count from {@code ownMs}. */
  long fromMs(long number, long ownMs) {
    return calls.stream()
        .filter(known -> CallNumber.beganBy(number, known.number))
        .mapToLong(Call::fromMs)
        .reduce(ownMs, Math::min);
  }

  Renewals with(Call call) {
    if (calls.stream().anyMatch(known -> known.covers(call))) {
      return this;
    }
    List<Call> kept = new ArrayList<>(calls);
    kept.removeIf(call::covers);
    kept.addFirst(call);
    return new Renewals(kept.subList(0, Math.min(kept.size(), MAX_CALLS)));
  }

  void write(ByteWriter out) {
    out.list(calls, (call, to) -> to.varint(call.number).varint(call.fromMs).varint(call.ttlMs));
  }

  static Renewals read(ByteReader in) {
    return new Renewals(in.list(from -> new Call(from.varint(), from.varint(), from.varint())));
  }
}
