package io.tallyhall.simulation.backup;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.history.LineItemCheck;
import io.tallyhall.simulation.load.FeedReader;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.Violation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Judges a restored workspace's feed and history by what its keys now say is billed. */
final class RestoredLineItems {
  private final String workspace;
  private final Inquiry inquiry;
  private final FeedReader reader;

  /** Begins to read. The keys must have been looked up. */
  RestoredLineItems(String workspace, Inquiry inquiry) {
    this.workspace = workspace;
    this.inquiry = inquiry;
    reader = inquiry.readFeed(workspace);
  }

  /** A hold may expire at any time, so its rows lie between a look-up before and one after. */
  void check(List<RestoredKey> keys, boolean usageIsSure) {
    Map<String, List<FeedRow>> byKey =
        reader.rows().stream().collect(Collectors.groupingBy(FeedRow::key));
    for (RestoredKey key : keys) {
      List<FeedRow> rows = byKey.getOrDefault(key.admission.key(), List.of());
      Amounts sum = LineItemCheck.sumOf(rows);
      key.require(
          rows.stream().allMatch(row -> row.labels().equals(key.admission.labels())),
          "has other labels in " + rows);
      if (key.remembered && key.found != null) {
        key.require(key.found.billed().beyond(sum).isZero(), "has only the rows " + rows);
        inquiry.ask(
            Request.Decide.lookup(workspace, key.admission.key()),
            answer ->
                key.require(
                    answer instanceof Answer.Found now && sum.beyond(now.billed()).isZero(),
                    "has the rows " + rows + ", and is " + answer));
      }
    }
    if (usageIsSure && !byKey.isEmpty()) {
      inquiry.readHistory(
          new ReadHistory(workspace, ReadHistory.Step.DAY, List.of()), this::checkHistory);
    }
  }

  /** It also counts keys that have been forgotten. */
  private void checkHistory(HistoryPage history) {
    LineItemCheck.sumOf(List.copyOf(reader.rows()))
        .toMap()
        .forEach(
            (meter, amount) -> {
              if (history.rows().stream()
                      .mapToLong(row -> row.amounts().getOrDefault(meter, 0L))
                      .sum()
                  < amount) {
                throw new Violation(
                    "restore",
                    "%s has rows of %d %s, and %s".formatted(workspace, amount, meter, history));
              }
            });
  }
}
