package io.tallyhall.ledger.backup;

import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Picks, from a workspace's log of changes, those that its home's image lacks. A grant is known by
 * its key, and a PUT or DELETE by its version, or else by its time and outcome.
 */
final class MissingChanges {
  /**
   * @param defined whether a holder's image has the limit as this left it, or as a later one did
   */
  record Missing(ChangeLine line, boolean defined) {
    static final Comparator<Missing> IN_TIME = Comparator.comparingLong(it -> it.line.timeMs());
  }

  /** How far the clock of a log may be behind the cluster's. */
  private static final long CLOCK_ERROR_MS = 300_000;

  private MissingChanges() {}

  /** In order of time, and none dated before the image that lacks it. */
  static List<Missing> of(List<ChangeLine> log, MergedBudgets budgets, MergeReport report) {
    List<ChangeLine> dated = new ArrayList<>(log);
    dated.removeIf(line -> !line.isDated());
    dated.sort(Comparator.comparingLong(ChangeLine::timeMs));
    Map<String, Integer> lastImaged = new HashMap<>();
    for (int i = 0; i < dated.size() && dated.get(i).timeMs() <= budgets.imagedAtMs(); i++) {
      if (isOutcomeOf(dated.get(i), budgets.imagedLimits().live(dated.get(i).name()))) {
        lastImaged.put(dated.get(i).name(), i);
      }
    }
    Map<List<String>, Long> granted = budgets.imagedGrants();
    List<Missing> missing = new ArrayList<>();
    for (int i = 0; i < dated.size(); i++) {
      ChangeLine line = dated.get(i);
      if (line.request() instanceof Request.Grant grant) {
        Long known = granted.putIfAbsent(List.of(grant.name(), grant.key()), grant.amount());
        if (known != null && known != grant.amount()) {
          report.refuse(line.place(), "this key already granted " + known);
        } else if (known == null && line.timeMs() + WorkBiller.MISDATED_MS > budgets.homeTimeMs()) {
          // An older one's key is unknown only because its period has been dropped.
          missing.add(new Missing(notBefore(budgets.homeTimeMs(), line), false));
        }
      } else if (line.version() > 0) {
        if (line.version() > budgets.imagedLimits().versionOf(line.name())) {
          missing.add(new Missing(notBefore(budgets.imagedAtMs(), line), false));
        } else if (line.version() > budgets.homesLimits().versionOf(line.name())) {
          missing.add(new Missing(notBefore(budgets.homeTimeMs(), line), true));
        }
      } else if (i <= lastImaged.getOrDefault(line.name(), -1)) {
        if (line.timeMs() > budgets.homeTimeMs()) {
          missing.add(new Missing(line, true));
        }
      } else if (line.timeMs() + CLOCK_ERROR_MS > budgets.imagedAtMs()) {
        missing.add(new Missing(notBefore(budgets.imagedAtMs(), line), false));
      }
    }
    missing.sort(Missing.IN_TIME);
    return missing;
  }

  private static ChangeLine notBefore(long timeMs, ChangeLine line) {
    return line.at(Math.max(timeMs, line.timeMs()));
  }

  static boolean isOutcomeOf(ChangeLine line, @Nullable Limit live) {
    return line.request() instanceof Request.PutLimit put
        ? live != null && live.size() == put.size() && live.spec().equals(put.spec())
        : line.request() instanceof Request.DeleteLimit && live == null;
  }
}
