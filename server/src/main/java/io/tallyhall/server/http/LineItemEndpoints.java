package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPager;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Rules;
import io.tallyhall.server.runtime.RunningNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The feed, and usage by hour and day. Each answer is gathered from as many ranges as it takes. */
final class LineItemEndpoints {
  private LineItemEndpoints() {}

  static void addTo(Routes routes, RunningNode node) {
    BodyRoom histories = new BodyRoom(Runtime.getRuntime().maxMemory());
    routes.add(
        "GET /v1/feed?cursor&workspace&part&page_size",
        call -> {
          ReadFeed request = feedRequest(call);
          node.readTime(call.thread(), nowMs -> fillFeed(call, request, nowMs));
        });
    routes.add(
        "GET /v1/workspaces/{workspace}/usage/history?by&group",
        call -> new HistoryAnswer(call, histories, historyRequest(call)).begin());
  }

  private static ReadFeed feedRequest(HttpCall call) {
    String part = call.query("part");
    Long size = call.wholeQuery("page_size");
    return ReadFeed.of(
        FeedSelection.parse(call.query("workspace"), part == null ? "1/1" : part),
        call.query("cursor"),
        size == null
            ? ReadFeed.DEFAULT_ROWS
            : (int) Rules.checkRange("page_size", size, 1, ReadFeed.MAX_ROWS));
  }

  private static void fillFeed(HttpCall call, ReadFeed request, @Nullable Long nowMs) {
    long beganNanos = System.nanoTime();
    FeedPager.fill(
        request,
        call::ask,
        () -> System.nanoTime() - beganNanos < FeedPager.PAGE_NANOS,
        page -> reply(call, page, nowMs));
  }

  private static ReadHistory historyRequest(HttpCall call) {
    String by = call.query("by");
    String group = call.query("group");
    return new ReadHistory(
        call.variable("workspace"),
        new TextForms.Names<>(ReadHistory.Step.values()).parse("by", by == null ? "" : by),
        group == null ? List.of() : List.of(group.split(",", -1)));
  }

  /** Writing thousands of rows would hold up the I/O thread's decisions. */
  private static void reply(HttpCall call, Answer answer, @Nullable Long nowMs) {
    HttpCall.OFF_THREAD.execute(() -> call.replyFromAnyThread(Responses.asOf(answer, nowMs)));
  }
}
