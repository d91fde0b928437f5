package io.tallyhall.simulation.history;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.simulation.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Holds the feed's rows against the keys' answers, the invoices, and usage by hour and day. */
public final class LineItemCheck {
  private static final Labels OTHER = Labels.of("model", "other");

  /** A row that came after {@code complete_through} had passed its {@code decided_at}. */
  public record Overtaken(FeedRow row, long completeThroughMs) {}

  /** All parts of one workspace's feed, or with none of the whole. */
  private record Readers(
      @Nullable String workspace,
      Supplier<List<FeedRow>> rows,
      Supplier<List<Overtaken>> overtaken) {}

  private final Map<String, Long> itemisingFrom = new HashMap<>();
  private final List<Readers> readers = new ArrayList<>();
  private final Map<ReadHistory, HistoryPage> histories = new LinkedHashMap<>();

  public void noteItemising(String workspace, long acknowledgedAt) {
    itemisingFrom.put(workspace, acknowledgedAt);
  }

  long itemisesFrom(String workspace) {
    return itemisingFrom.getOrDefault(workspace, AuditSettings.NEVER);
  }

  public void noteReaders(
      @Nullable String workspace,
      Supplier<List<FeedRow>> rows,
      Supplier<List<Overtaken>> overtaken) {
    readers.add(new Readers(workspace, rows, overtaken));
  }

  public void noteHistory(ReadHistory read, HistoryPage total) {
    histories.put(read, total);
  }

  void check(WorkspaceHistory workspace, List<Exchange> attempts) {
    String name = workspace.name();
    for (Readers team : readers) {
      if (team.workspace != null && !team.workspace.equals(name)) {
        continue;
      }
      List<FeedRow> rows =
          team.rows.get().stream().filter(row -> row.workspace().equals(name)).toList();
      if (workspace.itemisesFrom() == AuditSettings.NEVER) {
        require(rows.isEmpty(), () -> name + " does not itemise, and has " + rows);
        continue;
      }
      Map<String, List<FeedRow>> byKey =
          rows.stream()
              .collect(Collectors.groupingBy(FeedRow::key, TreeMap::new, Collectors.toList()));
      Map<String, List<Overtaken>> overtaken =
          team.overtaken.get().stream()
              .filter(late -> late.row.workspace().equals(name))
              .collect(Collectors.groupingBy(late -> late.row.key()));
      for (KeyOutcome key : workspace.keys()) {
        if (key.admission != null) {
          checkOvertaken(key, overtaken.getOrDefault(key.admission.key(), List.of()));
          checkKey(
              key,
              key.admission,
              Objects.requireNonNullElse(byKey.remove(key.admission.key()), List.of()));
        }
      }
      require(byKey.isEmpty(), () -> "nobody used these keys: " + byKey);
      attempts.forEach(attempt -> checkInvoices(workspace, attempt, rows));
      histories.forEach(
          (read, total) -> {
            if (read.workspace().equals(name)) {
              checkHistory(read, total, rows);
            }
          });
    }
  }

  /**
   * Only a hold's own row is made after its {@code decided_at}, and no later than an answer shows
   * the hold's end. A late report's row has a {@code decided_at} of its own.
   */
  private static void checkOvertaken(KeyOutcome key, List<Overtaken> rows) {
    for (Overtaken late : rows) {
      require(
          key.isHold()
              && Objects.equals(key.decidedAtMs, late.row.decidedAtMs())
              && key.settings.earliestAt(late.completeThroughMs) <= key.endingSeenAt,
          () -> "complete_through passed a row that was made: " + late + key);
    }
  }

  private static void checkKey(KeyOutcome key, Request.Decide admission, List<FeedRow> rows) {
    Supplier<String> complaint = () -> "these are not the key's bills: " + rows + key;
    for (FeedRow row : rows) {
      require(
          row.labels().equals(admission.labels())
              && Party.of(row.subject(), row.member()).equals(admission.party()),
          complaint);
    }
    if (key.reports != null) {
      require(sumOf(rows).equals(key.billed().withoutZeros()), complaint);
      return;
    }

    require(rows.size() == (key.billed().isEmpty() ? 0 : 1), complaint);
    for (FeedRow row : rows) {
      require(row.amounts().equals(key.billed()), complaint);
      require(Objects.equals(key.decidedAtMs, row.decidedAtMs()), complaint);
    }
  }

  /** Without the meters at 0. */
  public static Amounts sumOf(List<FeedRow> rows) {
    Map<String, Long> sums = new TreeMap<>();
    rows.forEach(
        row ->
            row.amounts().toMap().forEach((meter, amount) -> sums.merge(meter, amount, Long::sum)));
    return Amounts.of(sums).withoutZeros();
  }

  private static void checkInvoices(WorkspaceHistory workspace, Exchange read, List<FeedRow> rows) {
    if (!(read.answer() instanceof Answer.Usage usage)
        || !(read.request() instanceof Request.ReadUsage)) {
      return;
    }
    for (LimitUsage invoice : usage.limits()) {
      if (invoice.closed() && hasAlwaysStood(workspace, invoice.name())) {
        List<FeedRow> its =
            rows.stream()
                .filter(
                    row ->
                        row.decidedAtMs() >= invoice.periodStartMs()
                            && row.decidedAtMs() < invoice.periodEndMs())
                .toList();
        require(
            sumOf(its).get(invoice.meter()) == invoice.used() + invoice.overage(),
            () -> "the rows come to " + sumOf(its) + " for " + invoice);
      }
    }
  }

  private static boolean hasAlwaysStood(WorkspaceHistory workspace, String limit) {
    long firstKeyAt =
        workspace.keys().isEmpty() ? 0 : workspace.keys().getFirst().attempts.getFirst().start();
    return workspace.limits().entrySet().stream()
        .anyMatch(
            each ->
                each.getKey().name().equals(limit)
                    && each.getValue().mustExist(firstKeyAt, AuditSettings.NEVER));
  }

  /** A node that is short of memory may count any labels as other. */
  private static void checkHistory(ReadHistory read, HistoryPage total, List<FeedRow> rows) {
    List<String> group =
        total.rows().stream().anyMatch(row -> row.labels().equals(OTHER))
            ? List.of()
            : read.group();
    HistorySum shown = new HistorySum();
    total
        .rows()
        .forEach(
            row ->
                row.amounts()
                    .forEach(
                        (meter, amount) ->
                            shown.add(row.startMs(), row.labels().only(group), meter, amount)));
    HistorySum expected = new HistorySum();
    for (FeedRow row : rows) {
      long startMs = row.decidedAtMs() - row.decidedAtMs() % read.by().lengthMs;
      if (startMs >= total.sinceMs()) {
        row.amounts()
            .toMap()
            .forEach(
                (meter, amount) -> expected.add(startMs, row.labels().only(group), meter, amount));
      }
    }
    require(
        shown.total().equals(expected.total()),
        () -> read + " gave " + total + ", and the rows come to " + expected.total());
  }

  private static void require(boolean condition, Supplier<String> complaint) {
    if (!condition) {
      throw new Violation("feed", complaint.get());
    }
  }
}
