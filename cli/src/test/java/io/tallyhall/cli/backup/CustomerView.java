package io.tallyhall.cli.backup;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** All that callers can read of a cluster's customers, without what no log can tell. */
final class CustomerView {
  private static final long STRIDE_MS = 10_000;

  private final MemoryAccess cluster;
  private final Map<String, Set<String>> alerts = new TreeMap<>();

  CustomerView(MemoryAccess cluster) {
    this.cluster = cluster;
    cluster.cluster.sendAlertsTo(
        (alert, taken) -> {
          alertsOf(alert.workspace())
              .add(
                  List.of(nameOf(alert.usage()), alert.party(), alert.type(), alert.id())
                      .toString());
          taken.accept(true);
        });
  }

  Set<String> alertsOf(String workspace) {
    return alerts.computeIfAbsent(workspace, _ -> new TreeSet<>());
  }

  /**
   * Whether a busy customer's period reaches a threshold can depend on when its holds ended. No
   * bill does, so only another id counts there.
   */
  boolean lacks(String alert, RandomCustomer customer) {
    String wanted =
        customer.hasLargeHolds && alert.contains("THRESHOLD")
            ? alert.substring(0, alert.lastIndexOf(','))
            : null;
    Set<String> sent = alertsOf(customer.workspace);
    return !sent.contains(alert)
        && (wanted == null || sent.stream().anyMatch(it -> it.startsWith(wanted)));
  }

  /** With the usage of the periods between those instants. */
  Map<String, Object> read(RandomCustomer customer, long fromMs, long throughMs) {
    // One whose only calls were denied is in no log, and gets the default plan again.
    cluster.ask(
        Decide.charge(customer.workspace, "back", Amounts.of(RandomCustomer.METER, 0))
            .by(customer.parties().getFirst()));
    String workspace = customer.workspace;
    Map<String, Object> seen = readBills(customer, fromMs, throughMs, List.of());
    seen.put("settings", cluster.ask(new ReadWorkspace(workspace, true)));
    seen.put("limits", cluster.ask(new Request.ListLimits(workspace)));
    for (Position next = Position.home(workspace);
        next != null
            && cluster.ask(new Request.ListHolds(workspace, next, 100))
                instanceof Answer.Holds page;
        next = page.next()) {
      page.holds().forEach(hold -> seen.put("hold " + hold, "open"));
    }
    if (cluster.ask(new ListMembers(workspace, Party.of("ann"), 10))
        instanceof Answer.Members page) {
      seen.put("overrides of ann", page.subjectOverrides());
      page.members().stream()
          .filter(
              it ->
                  !it.overrides().isEmpty() || it.usage().stream().anyMatch(row -> row.used() > 0))
          .forEach(
              it ->
                  seen.put(
                      "member " + it.name(),
                      List.of(it.usage().stream().map(LimitUsage::used).toList(), it.overrides())));
    }
    Map<String, Long> history = new TreeMap<>();
    var read = new ReadHistory(workspace, ReadHistory.Step.HOUR, List.of("model"));
    for (Position next = read.position();
        next != null && cluster.ask(read.from(next)) instanceof HistoryPage page;
        next = page.next()) {
      page.rows().stream()
          .filter(row -> !row.labels().isEmpty())
          .forEach(
              row ->
                  history.merge(
                      row.startMs() + " " + row.labels(),
                      row.amounts().getOrDefault(RandomCustomer.METER, 0L),
                      Long::sum));
    }
    seen.put("history", history);

    for (Decide bill : customer.bills) {
      Answer answer = cluster.ask(Decide.lookup(workspace, bill.key()));
      seen.put(
          "lookup of " + bill.key(),
          answer instanceof Answer.Found it
              ? Arrays.asList(it.billed(), it.party(), it.refund())
              : answer);
    }
    feedOf(workspace).stream()
        .filter(row -> !row.key().equals("back"))
        .forEach(row -> seen.put("row " + row.id(), row));
    return seen;
  }

  /** Its usage and balances, except what the restore has named. */
  Map<String, Object> readBills(
      RandomCustomer customer, long fromMs, long throughMs, List<Undetermined> doubts) {
    String workspace = customer.workspace;
    Map<String, Object> seen = new TreeMap<>();
    for (String name : RandomCustomer.NAMES) {
      if (!RandomRestores.isNamed(doubts, name, throughMs, Answer.NEVER)) {
        seen.put("grants of " + name, cluster.ask(new Request.ListGrants(workspace, name)));
      }
    }
    List<Long> instants =
        Stream.iterate(
                throughMs,
                atMs -> atMs > Math.max(fromMs, Math.min(throughMs - 1, customer.loggedFromMs())),
                atMs -> atMs - STRIDE_MS)
            .toList();
    addUsage(
        customer,
        "all",
        instants.stream().map(at -> new Request.ReadUsage(workspace, at, true)),
        doubts,
        seen);
    for (Party subject : customer.parties()) {
      addUsage(
          customer,
          subject,
          instants.stream().map(at -> new ReadSubject(workspace, subject, at)),
          doubts,
          seen);
    }
    return seen;
  }

  /** Resends each bill and override, refunds each bill, and takes back each grant. */
  Map<String, Object> undo(RandomCustomer customer) {
    Map<String, Object> seen = new TreeMap<>();
    for (Decide bill : customer.bills) {
      seen.put("resend of " + bill.key(), cluster.ask(bill).status());
      Answer refund = cluster.ask(Decide.refund(bill.workspace(), bill.key(), Amounts.NONE));
      seen.put(
          "refund of " + bill.key(),
          refund instanceof Answer.Refunded it
              ? Arrays.asList(it.amounts(), it.replayed(), it.returned())
              : refund);
    }
    customer.overrides.forEach(it -> seen.put("resend of " + it.key(), cluster.ask(it)));
    for (Request.Grant grant : customer.grants) {
      seen.put(
          "take-back of " + grant.key(),
          cluster.ask(new Request.TakeBack(grant.workspace(), grant.name(), grant.key())));
    }
    addUsage(
        customer,
        "the end",
        Stream.of(new Request.ReadUsage(customer.workspace, null, true)),
        List.of(),
        seen);
    return seen;
  }

  private void addUsage(
      RandomCustomer customer,
      Object whose,
      Stream<Request> reads,
      List<Undetermined> doubts,
      Map<String, Object> seen) {
    for (Answer answer : cluster.ask(reads.toList())) {
      if (answer instanceof Answer.Usage usage) {
        for (LimitUsage it : usage.limits()) {
          if (RandomRestores.isNamed(doubts, it.name(), it.periodStartMs(), it.periodEndMs())) {
            continue;
          }
          // A replaced limit's idle period keeps its size only if no call or read had opened it.
          boolean isBlank = it.closed() && it.used() + it.overage() == 0;
          if (isBlank && customer.changedNear(it.periodStartMs(), it.periodEndMs())) {
            continue;
          }
          seen.put(
              "usage of " + whose + " on " + nameOf(it),
              "limit %d, used %d, overage %d, held %d, refunded %d, in window %d, paid by %s"
                  .formatted(
                      isBlank ? 0 : it.limit(),
                      it.used(),
                      it.overage(),
                      it.held(),
                      it.refunded(),
                      it.inWindow(),
                      it.paidBy()));
        }
      }
    }
  }

  List<FeedRow> feedOf(String workspace) {
    List<FeedRow> rows = new ArrayList<>();
    FeedPage page = null;
    do {
      String cursor = page == null ? null : page.nextCursor();
      page = (FeedPage) cluster.ask(ReadFeed.of(new FeedSelection(workspace, 1, 1), cursor, 1_000));
      rows.addAll(page.rows());
    } while (page.hasMore());
    return rows;
  }

  /** A lifetime starts when its limit was put, which a log has only roughly. */
  private static String nameOf(LimitUsage row) {
    Object period =
        row.periodEndMs() == Answer.NEVER
            ? (row.window() == null ? "lifetime" : "window")
            : Instant.ofEpochMilli(row.periodStartMs());
    return row.name() + (row.soft() ? ", soft, " : ", ") + period;
  }
}
