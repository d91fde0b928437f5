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
 */
public record Pauses(List<Period> spans) {
  public static final Pauses NONE = new Pauses(List.of());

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
    return spans.size() >= MAX_SPANS && spans.getFirst().contains(timeMs);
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
    return new Pauses(next).within(MOST_KEPT);
  }

  Pauses within(int most) {
    List<Period> next = new ArrayList<>(spans);
    while (next.size() > most) {
      Period oldest = next.removeFirst();
      next.set(0, oldest.spanning(next.getFirst()));
    }
    return new Pauses(List.copyOf(next));
  }

  /** A deletion before format 3 has no time, so it is taken to be at {@code earliestMs}. */
  Pauses ended(long earliestMs, long nowMs) {
    List<Period> next = new ArrayList<>(isOngoing() ? spans : begun(earliestMs).spans);
    next.add(new Period(next.removeLast().startMs(), nowMs));
    return new Pauses(List.copyOf(next));
  }

  void write(ByteWriter out) {
    out.list(spans, Period::write);
  }

  static Pauses read(ByteReader in) {
    List<Period> spans = in.list(Period::read);
    if (spans.size() > MOST_KEPT) {
      throw new MalformedException("a limit has too many pauses");
    }
    return new Pauses(List.copyOf(spans));
  }
}
