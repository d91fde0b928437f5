package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Limits, grants, usage, and the paged lists. */
final class WorkspaceEndpoints {
  private static final int DEFAULT_PAGE = 100;
  private static final String WORKSPACE = "/v1/workspaces/{workspace}";
  private static final String LIMIT = WORKSPACE + "/limits/{name}";

  private WorkspaceEndpoints() {}

  static void addTo(Routes routes) {
    BiConsumer<String, Function<Call, Request>> relay =
        (pattern, parse) ->
            routes.add(pattern, Routes.Guard.TOKEN, call -> call.relay(parse.apply(call)));
    relay.accept("PUT " + LIMIT, WorkspaceEndpoints::putLimit);
    relay.accept("DELETE " + LIMIT + "?if_version", WorkspaceEndpoints::deleteLimit);
    relay.accept("POST " + LIMIT + "/grants", WorkspaceEndpoints::grant);
    relay.accept("GET " + WORKSPACE + "/limits", call -> new Request.ListLimits(workspace(call)));
    relay.accept("GET " + WORKSPACE + "/usage?at&include_deleted", WorkspaceEndpoints::usage);
    routes.add("GET " + LIMIT, Routes.Guard.TOKEN, WorkspaceEndpoints::getLimit);
    routes.add(
        "GET /v1/workspaces?cursor&page_size", Routes.Guard.TOKEN, WorkspaceEndpoints::workspaces);
    routes.add(
        "GET " + WORKSPACE + "/holds?cursor&page_size",
        Routes.Guard.TOKEN,
        WorkspaceEndpoints::holds);
    relay.accept(
        "GET " + WORKSPACE + "/allotments?cursor",
        call ->
            new Request.ReadAllotments(
                workspace(call), cursor(call, Position.home(workspace(call)))));
  }

  private static Request putLimit(Call call) {
    JsonFields body =
        call.body().only("limit", "period", "meter", "time_zone", "anchor", "if_version");
    String name = limitName(call);
    LimitSpec spec =
        new LimitSpec(
            body.has("meter") ? body.text("meter") : name,
            body.choice("period", TextForms.PERIODS),
            body.has("time_zone") ? body.text("time_zone") : "UTC",
            body.optionalInstant("anchor"));
    long size = body.whole("limit");
    Long ifVersion = body.optionalWhole("if_version");
    long changeId =
        changeId(
            call,
            "PUT",
            ifVersion,
            size,
            spec.meter(),
            spec.period(),
            spec.timeZone(),
            spec.anchorMs());
    return new Request.PutLimit(workspace(call), name, spec, size, ifVersion, changeId);
  }

  /** The condition may be in the query or, as with a PUT, in a body. */
  private static Request deleteLimit(Call call) {
    Long ifVersion = call.wholeQuery("if_version");
    if (call.content().length > 0) {
      Long inBody = call.body().only("if_version").optionalWhole("if_version");
      if (inBody != null && ifVersion != null) {
        throw new InvalidRequestException("if_version must be given only once");
      }
      ifVersion = inBody == null ? ifVersion : inBody;
    }
    return new Request.DeleteLimit(
        workspace(call), limitName(call), ifVersion, changeId(call, "DELETE", ifVersion));
  }

  private static Request grant(Call call) {
    JsonFields body = call.body().only("key", "amount");
    return new Request.Grant(
        workspace(call), limitName(call), call.key(body), body.whole("amount"));
  }

  private static Request usage(Call call) {
    String at = call.query("at");
    // An offset's plus sign is often sent unescaped, and then arrives as a space.
    return new Request.ReadUsage(
        workspace(call),
        at == null ? null : TextForms.parseInstant("at", at.replace(' ', '+')),
        call.flagQuery("include_deleted"));
  }

  private static void getLimit(Call call) {
    String name = limitName(call);
    call.ask(
        new Request.ListLimits(workspace(call)),
        answer ->
            call.reply(Reply.of(answer instanceof Answer.Limits all ? pick(all, name) : answer)));
  }

  private static Answer pick(Answer.Limits all, String name) {
    for (Answer.Limit limit : all.limits()) {
      if (limit.name().equals(name)) {
        return limit;
      }
    }
    return new Answer.Refused(Status.NOT_FOUND, "the workspace has no limit named " + name);
  }

  private static void workspaces(Call call) {
    fillWorkspaces(call, new ArrayList<>(), cursor(call, Position.MIN), pageSize(call));
  }

  /** A range lists only its own part, so a page is filled from as many as it takes. */
  private static void fillWorkspaces(Call call, List<String> names, Position from, int size) {
    call.ask(
        new Request.ListWorkspaces(from, size - names.size()),
        answer -> {
          if (!(answer instanceof Answer.Workspaces(List<String> found, Position next))) {
            call.reply(Reply.of(answer));
            return;
          }
          names.addAll(found);
          if (next == null || names.size() >= size) {
            call.reply(Reply.of(new Answer.Workspaces(names, next)));
          } else {
            fillWorkspaces(call, names, next, size);
          }
        });
  }

  private static void holds(Call call) {
    fillHolds(
        call, new ArrayList<>(), cursor(call, Position.home(workspace(call))), pageSize(call));
  }

  private static void fillHolds(Call call, List<Answer.OpenHold> holds, Position from, int size) {
    call.ask(
        new Request.ListHolds(workspace(call), from, size - holds.size()),
        answer -> {
          if (!(answer instanceof Answer.Holds(List<Answer.OpenHold> found, Position next))) {
            call.reply(Reply.of(answer));
            return;
          }
          holds.addAll(found);
          if (next == null || holds.size() >= size) {
            call.reply(Reply.of(new Answer.Holds(holds, next)));
          } else {
            fillHolds(call, holds, next, size);
          }
        });
  }

  private static String workspace(Call call) {
    return call.variable("workspace");
  }

  private static String limitName(Call call) {
    String name = call.variable("name");
    Rules.checkName("name", name);
    return name;
  }

  private static Position cursor(Call call, Position start) {
    String cursor = call.query("cursor");
    return cursor == null ? start : TextForms.parseCursor(cursor);
  }

  private static int pageSize(Call call) {
    Long size = call.wholeQuery("page_size");
    return size == null
        ? DEFAULT_PAGE
        : (int) JsonFields.within("page_size", size, 1, Rules.MAX_PAGE);
  }

  /** The same for a resend with the same key, so that a late copy cannot undo a later change. */
  private static long changeId(Call call, @Nullable Object... change) {
    String key = call.headerKey();
    return key == null
        ? ThreadLocalRandom.current().nextLong()
        : Position.of(key, limitName(call) + Arrays.toString(change)).keyLow();
  }
}
