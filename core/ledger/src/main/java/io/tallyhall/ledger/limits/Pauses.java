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

  /** Beyond this the oldest two are joined, which can only leave work out. */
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

  /** Without an oldest span that may be two joined ones, or whose start was not known. */
  List<Period> exactSpans(long earliestMs) {
    boolean oldestIsVague =
        spans.size() == MAX_SPANS || (!isEmpty() && spans.getFirst().startMs() == earliestMs);
    return oldestIsVague ? spans.subList(1, spans.size()) : spans;
  }

  Pauses begun(long nowMs) {
    List<Period> next = new ArrayList<>(spans);
    next.add(new Period(nowMs, Answer.NEVER));
    if (next.size() > MAX_SPANS) {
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
    if (spans.size() > MAX_SPANS) {
      throw new MalformedException("a limit has too many pauses");
    }
    return new Pauses(List.copyOf(spans));
  }
}
