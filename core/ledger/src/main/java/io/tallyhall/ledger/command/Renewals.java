package io.tallyhall.ledger.command;

import io.tallyhall.api.CallNumber;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The numbered calls that extended a hold, newest first. A call and all its sender's earlier ones
 * had begun when it was applied, so their copies may count from then, however late they arrive. A
 * call is left out once a later one of its sender has asked for at least as long, since a copy that
 * counts from that one adds nothing. From cluster format 7.
 *
 * @param decidedGrowths the last calls that were refused more room, whose copies must not get it.
 *     One that got it may be among them. From cluster format 9.
 */
public record Renewals(List<Call> calls, List<Long> decidedGrowths) {
  /** Of callers. One that finds them all taken by other senders extends nothing. */
  public static final int MAX_CALLS = 4_096;

  /** Of one caller, and of all nodes together, whose copies are never long on their way. */
  public static final int FEW_CALLS = 16;

  /** Encoded. */
  public static final int MOST_BYTES_EACH = 24;

  static final Renewals NONE = new Renewals(List.of(), List.of());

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

  /** Whether a call with that number can be remembered, and so may extend the hold. */
  public boolean hasPlaceFor(long number) {
    return CallNumber.isOfANode(number) || callersCalls(calls) < MAX_CALLS || knows(number);
  }

  /** Whether such a call would make it longer. */
  public boolean growsBy(long number, long ttlMs) {
    Renewals after = with(new Call(number, 0, ttlMs));
    return after.calls.size() > calls.size();
  }

  Renewals with(Call call) {
    List<Call> kept = hasPlaceFor(call.number) ? including(call) : null;
    if (kept == null) {
      return this;
    }
    boolean isOfANode = CallNumber.isOfANode(call.number);
    List<Call> own =
        kept.stream()
            .filter(
                it ->
                    isOfANode
                        ? CallNumber.isOfANode(it.number)
                        : CallNumber.shareASeries(it.number, call.number))
            .toList();
    if (isOfANode && own.size() > FEW_CALLS) {
      kept.remove(own.getLast());
    } else if (!isOfANode && (own.size() > FEW_CALLS || callersCalls(kept) > MAX_CALLS)) {
      joinEarliest(kept, own.stream().sorted(Comparator.comparingLong(Call::number)).toList());
    }
    return new Renewals(kept, decidedGrowths);
  }

  /** Cluster formats 7 and 8 forgot the oldest call, whose copy then extended the hold. */
  Renewals withFew(Call call) {
    List<Call> kept = including(call);
    return kept == null
        ? this
        : new Renewals(kept.subList(0, Math.min(kept.size(), FEW_CALLS)), decidedGrowths);
  }

  Renewals withDecidedGrowth(long number) {
    return new Renewals(
        calls, Stream.concat(Stream.of(number), decidedGrowths.stream()).limit(FEW_CALLS).toList());
  }

  /** Null if that adds nothing. */
  private @Nullable List<Call> including(Call call) {
    if (calls.stream().anyMatch(known -> known.covers(call))) {
      return null;
    }
    List<Call> kept = new ArrayList<>(calls);
    kept.removeIf(call::covers);
    kept.addFirst(call);
    return kept;
  }

  /** Copies of both then count from the earlier one. */
  private static void joinEarliest(List<Call> kept, List<Call> ofOneSender) {
    Call first = ofOneSender.get(0);
    Call second = ofOneSender.get(1);
    kept.remove(first);
    kept.set(
        kept.indexOf(second),
        new Call(
            second.number,
            Math.min(first.fromMs, second.fromMs),
            Math.max(first.ttlMs, second.ttlMs)));
  }

  private boolean knows(long number) {
    return calls.stream().anyMatch(known -> CallNumber.shareASeries(known.number, number));
  }

  private static long callersCalls(List<Call> calls) {
    return calls.stream().filter(it -> !CallNumber.isOfANode(it.number)).count();
  }

  void write(ByteWriter out) {
    out.list(calls, (call, to) -> to.varint(call.number).varint(call.fromMs).varint(call.ttlMs));
    if (!decidedGrowths.isEmpty()) {
      out.list(decidedGrowths, (number, to) -> to.varint(number));
    }
  }

  static Renewals read(ByteReader in, boolean hasGrowths) {
    return new Renewals(
        in.list(from -> new Call(from.varint(), from.varint(), from.varint())),
        hasGrowths ? in.list(ByteReader::varint) : List.of());
  }
}
