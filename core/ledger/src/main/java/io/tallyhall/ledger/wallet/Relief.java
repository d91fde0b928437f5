package io.tallyhall.ledger.wallet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * Lets a source that has come free pay in place of live ones that come after it, the last first, in
 * the spans that could have used it. Each source that this frees goes on in the same way, in those
 * later spans that could use none of the sources before it in that chain.
 */
final class Relief {
  /** It may relieve the spans in those slots, and {@code depth} sources are before it. */
  private record Step(Source source, long amount, int fromSlot, int toSlot, int depth) {}

  /** Some slots, and the span among them that is to be relieved first. */
  private record Run(int fromSlot, int toSlot, Span next) {}

  private final PeriodSpending period;
  private final SequencedSet<Source> chain = new LinkedHashSet<>();
  private final Queue<Run> runs =
      new PriorityQueue<>(Comparator.comparing(Run::next, Span.PAID_LAST));

  /** The slots in which the chain's first source was live. */
  private final int firstFrom;

  private final int firstTo;

  private Relief(PeriodSpending period, Source first) {
    this.period = period;
    firstFrom = period.spans.slotFrom(first.fromSpan);
    firstTo = period.spans.slotFrom(first.untilSpan());
  }

  static void apply(Source source, long amount, PeriodSpending period, int fromSlot) {
    if (amount > 0) {
      new Relief(period, source).follow(new Step(source, amount, fromSlot, Integer.MAX_VALUE, 0));
    }
  }

  /** A chain may be too long for the stack. */
  private void follow(Step first) {
    Deque<Step> waiting = new ArrayDeque<>(List.of(first));
    while (!waiting.isEmpty()) {
      Step step = waiting.pop();
      while (chain.size() > step.depth) {
        chain.removeLast();
      }
      takeOver(step).reversed().forEach(waiting::push);
      chain.add(step.source);
    }
  }

  private List<Step> takeOver(Step step) {
    Source source = step.source;
    int liveFrom = period.spans.slotFrom(source.fromSpan);
    int liveTo = period.spans.slotFrom(source.untilSpan());
    runs.clear();
    offerWithin(step, liveFrom, liveTo);
    for (Span span : source.spansOutsideItsLife()) {
      if (span.period.equals(period)) {
        offerWithin(step, span.slot, span.slot + 1);
      }
    }
    int restTo = source.isLive() ? Math.min(step.toSlot, liveFrom) : step.toSlot;
    List<Step> freed = new ArrayList<>();
    long rest = step.amount;
    while (rest > 0 && !runs.isEmpty()) {
      Run run = runs.remove();
      Span span = run.next;
      Source payer = requireNonNull(span.lastPayer());
      long most = usedTheChain(span) ? 0 : Math.min(rest, span.mayTakeOf(source));
      long part = Math.min(most, span.parts.of(payer));
      if (part == 0) {
        offer(source, run.fromSlot, span.slot);
        offer(source, span.slot + 1, run.toSlot);
        continue;
      }
      span.giveBack(payer, part);
      span.draw(source, part);
      rest -= part;
      offer(source, run.fromSlot, run.toSlot);
      if (span.slot + 1 < restTo) {
        freed.add(new Step(payer, part, span.slot + 1, restTo, step.depth + 1));
      }
    }
    return freed;
  }

  private void offerWithin(Step step, int fromSlot, int toSlot) {
    int from = Math.max(fromSlot, step.fromSlot);
    int to = Math.min(toSlot, step.toSlot);
    if (step.depth == 0 || firstFrom >= firstTo) {
      offer(step.source, from, to);
    } else {
      offer(step.source, from, Math.min(to, firstFrom));
      offer(step.source, Math.max(from, firstTo), to);
    }
  }

  private void offer(Source source, int fromSlot, int toSlot) {
    Span next = fromSlot < toSlot ? period.spans.paidLast(fromSlot, toSlot) : null;
    if (next != null && requireNonNull(next.lastPayer()).paysAfter(source)) {
      runs.add(new Run(fromSlot, toSlot, next));
    }
  }

  private boolean usedTheChain(Span span) {
    return chain.size() < span.parts.sources().size()
        ? chain.stream().anyMatch(span.parts.sources()::contains)
        : span.parts.sources().stream().anyMatch(chain::contains);
  }
}
