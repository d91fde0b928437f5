package io.tallyhall.ledger.wallet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Drops the detail that no later event can ask for. It changes no period's figures, now or later.
 */
record Folding(WalletState state) {
  /** Of grants that can pay nothing more, so that a resend of one still replays. */
  static final int REMEMBERED_KEYS = 1_000;

  void fold(long oldestKeysSpan, long oldestPeriodMs) {
    state.periods.forEach(period -> fold(period, oldestKeysSpan));
    dropSources(oldestPeriodMs);
    state.foldedAtSerial = state.usesFormat9 ? state.lastSerial : 0;
  }

  /** A hold's end may relieve any later span, so only those before the first hold can fold. */
  private void fold(PeriodSpending period, long oldestKeysSpan) {
    List<Span> spans = period.spans;
    int count = 0;
    while (count < spans.size()
        && spans.get(count).holds() == 0
        && (!period.isRunning()
            || (count + 1 < spans.size() && endsBy(spans, count, oldestKeysSpan)))) {
      count++;
    }
    if (count > 0) {
      if (state.usesFormat9
          && period.isRunning()
          && (count > 1 || spans.getFirst().hasEndedParts())) {
        state.foldedBelow = Math.max(state.foldedBelow, spans.get(count).number);
      }
      Span folded = spans.getFirst();
      folded.add(new Usage(0, -folded.held(), 0));
      folded.setLate(null);
      for (Source source : List.copyOf(folded.parts.sources())) {
        if (!source.isLive() || folded.parts.of(source) <= 0) {
          keep(folded, source, folded.removePart(source));
        }
      }
      for (Span span : spans.subList(1, count)) {
        folded.add(Usage.ofWork(span.work()));
        folded.addPaid(span.paid());
        span.parts.forEach((source, part) -> keep(folded, source, part));
      }
      period.spans.dropBetween(1, count);
      if (state.usesFormat9) {
        new SpentGrants(state, folded).sumUp();
      }
    }
  }

  /** A raise can still give a live grant back. */
  private static void keep(Span folded, Source source, long part) {
    if (part > 0 && source.isLive()) {
      folded.addPart(source, part);
    } else if (part > 0) {
      folded.period.receipt.fold(source, part);
    }
  }

  private static boolean endsBy(List<Span> spans, int index, long number) {
    return spans.get(index).number < number && spans.get(index + 1).number <= number;
  }

  private void dropSources(long oldestPeriodMs) {
    Set<Source> needed = new HashSet<>();
    state.periods.forEach(period -> needed.add(period.size));
    Set<Long> families =
        state.periods.stream().map(period -> period.family).collect(Collectors.toSet());
    List<Source> idle =
        state.sources.stream()
            .filter(
                source ->
                    source.spans.isEmpty()
                        && !needed.contains(source)
                        && !mayYetPay(source, families))
            .filter(it -> it.kind != Source.Kind.PLAIN_GRANT || it.grantedInMs < oldestPeriodMs)
            .sorted(Comparator.comparingLong(it -> it.isLive() ? it.fromSpan : it.untilSpan()))
            .collect(Collectors.toCollection(ArrayList::new));
    idle.stream()
        .filter(it -> it.idleSerial == 0)
        .forEach(it -> it.idleSerial = ++state.lastSerial);
    idle.sort(Comparator.comparingLong(source -> -source.idleSerial));
    int remembered = 0;
    Set<Source> dropped = new HashSet<>();
    for (Source source : idle) {
      if (!source.isAGrant() || ++remembered > REMEMBERED_KEYS) {
        dropped.add(source);
      }
    }
    if (!dropped.isEmpty()) {
      new Receipts(state).forget(dropped);
      state.drop(dropped);
    }
  }

  /** For a source that is no period's size. */
  private static boolean mayYetPay(Source source, Set<Long> families) {
    return source.isLive()
        && (source.isCredit()
            ? source.left() > 0 || source.kind == Source.Kind.ROLLOVER
            : !source.isSize() && families.contains(source.family()));
  }
}
