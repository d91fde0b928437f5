package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The feed, and usage by hour and day. Each answer is gathered from as many ranges as it takes. */
final class LineItemEndpoints {
  /** A page of the feed that has taken this long ends early. */
  private static final long PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A row with more amounts counts as several, which bounds a page's bytes. */
  private static final int AMOUNTS_PER_ROW = 4;

  private LineItemEndpoints() {}

  static void addTo(Routes routes) {
    routes.add(
        "GET /v1/feed?cursor&workspace&part&page_size",
        Routes.Guard.TOKEN,
        call -> fillFeed(call, feedRequest(call), null, System.nanoTime()));
    routes.add(
        "GET /v1/workspaces/{workspace}/usage/history?by&group",
        Routes.Guard.TOKEN,
        call -> addHistory(call, historyRequest(call), new HistorySum()));
  }

  private static ReadFeed feedRequest(HttpCall call) {
    String part = call.query("part");
    Long size = call.wholeQuery("page_size");
    return ReadFeed.of(
        FeedSelection.parse(call.query("workspace"), part == null ? "1/1" : part),
        call.query("cursor"),
        size == null
            ? ReadFeed.DEFAULT_ROWS
            : (int) JsonFields.within("page_size", size, 1, ReadFeed.MAX_ROWS));
  }

  private static void fillFeed(
      HttpCall call, ReadFeed request, @Nullable FeedPage before, long beganNanos) {
    call.ask(
        request,
        answer -> {
          if (!(answer instanceof FeedPage found)) {
            reply(call, before == null || before.rows().isEmpty() ? answer : before);
            return;
          }
          List<FeedRow> rows = before == null ? new ArrayList<>() : before.rows();
          rows.addAll(found.rows());
          var page =
              new FeedPage(rows, found.nextCursor(), found.completeThroughMs(), found.hasMore());
          int amounts = found.rows().stream().mapToInt(row -> row.amounts().size()).sum();
          int room = request.max() - Math.max(found.rows().size(), amounts / AMOUNTS_PER_ROW);
          if (page.hasMore() && room > 0 && System.nanoTime() - beganNanos < PAGE_NANOS) {
            fillFeed(
                call, ReadFeed.of(request.selection(), page.nextCursor(), room), page, beganNanos);
          } else {
            reply(call, page);
          }
        });
  }

  private static ReadHistory historyRequest(HttpCall call) {
    String by = call.query("by");
    String group = call.query("group");
    return new ReadHistory(
        call.variable("workspace"),
        new TextForms.Names<>(ReadHistory.Step.values()).parse("by", by == null ? "" : by),
        group == null ? List.of() : List.of(group.split(",", -1)));
  }

  private static void addHistory(HttpCall call, ReadHistory request, HistorySum sum) {
    call.ask(
        request,
        answer -> {
          if (answer instanceof HistoryPage page) {
            HttpCall.OFF_THREAD.execute(() -> addPage(call, request, sum, page));
          } else {
            reply(call, answer);
          }
        });
  }

  private static void addPage(
      HttpCall call, ReadHistory request, HistorySum sum, HistoryPage page) {
    ReadHistory next = sum.add(request, page);
    if (next != null) {
      call.thread().execute(() -> addHistory(call, next, sum));
    } else {
      reply(call, sum.total());
    }
  }

  /** Writing thousands of rows would hold up the I/O thread's decisions. */
  private static void reply(HttpCall call, Answer answer) {
    HttpCall.OFF_THREAD.execute(() -> call.replyFromAnyThread(Responses.of(answer)));
  }
}
