package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums up the oldest credits that a lifetime limit has spent, which no period's end would drop. A
 * raise gives such a sum back as one grant with no key. A plain grant stays, since its key must
 * last as long as its period. From cluster format 9.
 */
record SpentGrants(WalletState state, Span folded) {
  private record Terms(Source.Kind kind, long expiresAtMs) {}

  void sumUp() {
    if (folded.period.key.periodEndMs() != Answer.NEVER) {
      return;
    }
    List<Source> spent = folded.parts.sources().stream().filter(this::isSpentHere).toList();
    List<Source> newestFirst =
        spent.stream()
            .filter(Source::isAGrant)
            .sorted(Comparator.comparingLong(it -> -it.serial))
            .toList();
    if (newestFirst.size() <= Folding.REMEMBERED_KEYS) {
      return;
    }
    long keptFrom = newestFirst.get(Folding.REMEMBERED_KEYS - 1).serial;
    Map<Terms, List<Source>> alike = new LinkedHashMap<>();
    for (Source source : spent) {
      if (source.serial < keptFrom || !source.isAGrant()) {
        var terms = new Terms(source.kind, source.expiresAtMs);
        alike.computeIfAbsent(terms, _ -> new ArrayList<>()).add(source);
      }
    }
    alike.values().stream().filter(some -> some.size() > 1).forEach(this::replace);
  }

  private boolean isSpentHere(Source source) {
    return source.isBoughtCredit()
        && source.isLive()
        && source.left() == 0
        && source.spans.size() == 1;
  }

  /** The sum takes the place of the one that pays first. */
  private void replace(List<Source> grants) {
    long paid = grants.stream().mapToLong(folded::removePart).sum();
    state.drop(new HashSet<>(grants));
    Source first = grants.getFirst();
    Source sum = state.sources.add(first.serial, first.kind, "", first.expiresAtMs);
    sum.amount = paid;
    sum.grantedInMs = first.grantedInMs;
    sum.fromSpan = first.fromSpan;
    sum.setFamily(first.family());
    folded.addPart(sum, paid);
  }
}
