package io.tallyhall.restore;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.ledger.limits.AlertPast;
import io.tallyhall.ledger.limits.AlertPast.Stint;
import io.tallyhall.ledger.limits.LifeDate;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the periods of replayed alerts that the old cluster may have sent under other ids. */
record AlertIdDoubts(MergedBudgets budgets, Doubts doubts) {
  void check(Alert alert) {
    String missing = alert.type() == Alert.Type.FINAL ? null : missingFor(alert);
    if (missing != null) {
      LimitUsage row = alert.usage();
      budgets.limitSet().namesakes(row.name()).stream()
          .limit(1)
          .forEach(
              it ->
                  doubts.add(it.id(), new Period(row.periodStartMs(), row.periodEndMs()), missing));
    }
  }

  /** A limit keeps only its last changes. The old cluster's sweeps judged subjects by them all. */
  void checkChanges() {
    if (!budgets.limitSet().hasUnpooled()) {
      return;
    }
    LimitSet imaged = budgets.imagedLimits();
    for (String name :
        budgets.limitSet().remembered().stream().map(Limit::name).distinct().toList()) {
      List<Stint> known = stintsOf(imaged, name).toList();
      LongSummaryStatistics times =
          budgets
              .history()
              .sets()
              .flatMap(set -> stintsOf(set, name))
              .filter(it -> it.version() > 0 && !known.contains(it))
              .distinct()
              .mapToLong(Stint::changedAtMs)
              .summaryStatistics();
      if (times.getCount() > AlertPast.MOST_STINTS) {
        doubts.add(
            name,
            times.getMin(),
            times.getMax(),
            "a later backup, since subjects' alerts may get other ids after over %d changes"
                .formatted(AlertPast.MOST_STINTS));
      }
    }
  }

  private static Stream<Stint> stintsOf(LimitSet set, String name) {
    return set.namesakes(name).stream().flatMap(limit -> limit.alertPast().stints().stream());
  }

  private @Nullable String missingFor(Alert alert) {
    boolean isNew = budgets.imagedLimits().remembered().isEmpty();
    if (budgets.formats().mayHaveReached9()
        && (isNew
            || !alert.party().isNone()
            || (alert.type() == Alert.Type.LOW_BALANCE && changesItsFunding(alert.usage())))) {
      return Formats.LACKING;
    }
    return isNew && LifeDate.isInIds(budgets.limitSet())
        ? budgets.events().all().stream()
            .min(Comparator.comparingLong(event -> event.atMs))
            .filter(first -> LifeDate.dayOf(first.fromMs) != LifeDate.dayOf(first.throughMs))
            .map(first -> "the exact time of " + first.place + ", which is in the ids of alerts")
            .orElse(null)
        : null;
  }

  /** Whether that name has had a cut or another {@code alert_below} since the backup. */
  private boolean changesItsFunding(LimitUsage row) {
    Limit last = null;
    for (Limit next :
        budgets
            .history()
            .sets()
            .map(set -> set.live(row.name()))
            .filter(it -> it != null)
            .toList()) {
      long below = last == null ? 0 : last.spec().extras().lowBalance();
      if (last != null
          && (next.size() < last.size()
              || (below > 0 && below != next.spec().extras().lowBalance()))) {
        return true;
      }
      last = next;
    }
    return false;
  }
}
