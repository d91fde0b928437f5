package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * When a limit was deleted, by home's time, so that a restore can tell which work it never counted.
 *
 * @param spans oldest first; the last is endless while the limit is deleted
 * @param isWhole whether it has grown to {@link #MAX_SPANS} or more in cluster format 7, with none
 *     joined
 */
public record Pauses(List<Period> spans, boolean isWhole) {
  public static final Pauses NONE = new Pauses(List.of(), false);

  /** Beyond this the oldest two are joined, and no key from that time can be refunded. */
  public static final int MOST_KEPT = 256;

  /** What cluster format 6 keeps. So from this many on, the oldest may be two joined ones. */
  public static final int MAX_SPANS = 8;

  public boolean isEmpty() {
    return spans.isEmpty();
  }

  boolean isOngoing() {
    return !isEmpty() && spans.getLast().isEndless();
  }

  boolean contains(long timeMs) {
    return spans.stream().anyMatch(span -> span.startMs() <= timeMs && timeMs < span.endMs());
  }

  /** Whether the limit may have been live at that instant, although a span contains it. */
  public boolean mayHide(long timeMs) {
    return mayBeJoined() && spans.getFirst().contains(timeMs);
  }

  private boolean mayBeJoined() {
    return spans.size() >= MAX_SPANS && !isWhole;
  }

  /** Without an oldest span that may be two joined ones, or whose start was not known. */
  List<Period> exactSpans(long earliestMs) {
    boolean oldestIsVague =
        spans.size() >= MAX_SPANS || (!isEmpty() && spans.getFirst().startMs() == earliestMs);
    return oldestIsVague ? spans.subList(1, spans.size()) : spans;
  }

  Pauses begun(long nowMs) {
    List<Period> next = new ArrayList<>(spans);
    next.add(new Period(nowMs, Answer.NEVER));
    return new Pauses(next, next.size() >= MAX_SPANS && !mayBeJoined()).within(MOST_KEPT);
  }

  Pauses within(int most) {
    List<Period> next = new ArrayList<>(spans);
    while (next.size() > most) {
      Period oldest = next.removeFirst();
      next.set(0, oldest.spanning(next.getFirst()));
    }
    return new Pauses(List.copyOf(next), isWhole && most > MAX_SPANS && spans.size() <= most);
  }

  /** A deletion before format 3 has no time, so it is taken to be at {@code earliestMs}. */
  Pauses ended(long earliestMs, long nowMs) {
    List<Period> next = new ArrayList<>(isOngoing() ? spans : begun(earliestMs).spans);
    next.add(new Period(next.removeLast().startMs(), nowMs));
    return new Pauses(List.copyOf(next), isWhole);
  }

  void write(ByteWriter out) {
    out.list(spans, Period::write);
  }

  static Pauses read(ByteReader in, boolean isWhole) {
    List<Period> spans = in.list(Period::read);
    if (spans.size() > MOST_KEPT) {
      throw new MalformedException("a limit has too many pauses");
    }
    return spans.isEmpty() ? NONE : new Pauses(List.copyOf(spans), isWhole);
  }
}
