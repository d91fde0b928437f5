package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.server.runtime.RunningNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Limits, grants, usage, and the paged lists. */
final class WorkspaceEndpoints {
  private static final int DEFAULT_PAGE = 100;

  /** A page that has taken this long ends early, however many ranges are left. */
  private static final long PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final String WORKSPACE = "/v1/workspaces/{workspace}";
  private static final String USAGE =
      "/usage?at&include_deleted&ended_from&ended_before&name&period";
  private static final String LIMIT = WORKSPACE + "/limits/{name}";

  /** A range lists only its own part, so a page is filled from as many as it takes. */
  record Page<T>(List<T> items, int size, long beganNanos) {
    Page(int size) {
      this(new ArrayList<>(), size, System.nanoTime());
    }

    int room() {
      return size - items.size();
    }

    boolean takesMoreAfter(List<T> found) {
      items.addAll(found);
      return room() > 0 && System.nanoTime() - beganNanos < PAGE_NANOS;
    }
  }

  private WorkspaceEndpoints() {}

  static void addTo(Routes routes, RunningNode node) {
    routes.change("PUT " + LIMIT, call -> putLimit(call));
    routes.change("DELETE " + LIMIT + "?if_version", call -> deleteLimit(call));
    routes.add("POST " + LIMIT + "/grants", WorkspaceEndpoints::grant);
    routes.relay(
        "GET " + LIMIT + "/grants",
        call -> new Request.ListGrants(workspace(call), limitName(call)));
    routes.relay(
        "DELETE " + LIMIT + "/grants/{key}",
        call -> new Request.TakeBack(workspace(call), limitName(call), call.variable("key")));
    routes.relay("GET " + WORKSPACE + "/grants?key", WorkspaceEndpoints::findGrants);
    routes.relay("GET " + WORKSPACE + "/limits", call -> new Request.ListLimits(workspace(call)));
    routes.relay("GET " + WORKSPACE + USAGE, call -> usage(call, workspace(call)));
    routes.add(
        "POST /v1" + USAGE, call -> UsageOfMany.read(call, workspace -> usage(call, workspace)));
    SubjectEndpoints.addTo(routes);
    CustomerEndpoints.addTo(routes);
    PlanEndpoints.addTo(routes);
    routes.add("GET " + LIMIT, WorkspaceEndpoints::getLimit);
    routes.add(
        "GET /v1/workspaces?cursor&page_size&include_deleted", call -> workspaces(call, node));
    routes.add("GET " + WORKSPACE + "/holds?cursor&page_size", WorkspaceEndpoints::holds);
    routes.relay(
        "GET " + WORKSPACE + "/allotments?cursor",
        call ->
            new Request.ReadAllotments(
                workspace(call), cursor(call, Position.home(workspace(call)))));
  }

  private static Request.LimitChange putLimit(HttpCall call) {
    JsonFields body = call.body();
    String name = limitName(call);
    PlanLimit terms = LimitFields.parse(body, name, "if_version", "replace");
    return new Request.PutLimit(
            workspace(call),
            name,
            terms.spec(),
            terms.size(),
            body.optionalWhole("if_version"),
            ThreadLocalRandom.current().nextLong(),
            body.flag("replace"),
            "")
        .omitting(LimitFields.omittedFrom(body));
  }

  private static Request.LimitChange deleteLimit(HttpCall call) {
    Long ifVersion = call.ifVersion();
    return new Request.DeleteLimit(
        workspace(call), limitName(call), ifVersion, ThreadLocalRandom.current().nextLong());
  }

  private static void grant(HttpCall call) {
    JsonFields body = call.body();
    EchoedFields echo = EchoedFields.ofReadable(() -> workspace(call), () -> call.key(body));
    Request grant;
    try {
      body.only("key", "amount", "expires_at");
      grant =
          new Request.Grant(
              workspace(call), limitName(call), call.key(body), body.whole("amount"), expiry(body));
    } catch (InvalidRequestException e) {
      call.reply(echo.reply(EchoedFields.refusal(e)));
      return;
    }
    call.ask(grant, answer -> call.reply(echo.reply(answer)));
  }

  private static @Nullable Long expiry(JsonFields body) {
    return Objects.equals(body.optionalText("expires_at"), "never")
        ? Long.valueOf(Answer.NEVER)
        : body.optionalInstant("expires_at");
  }

  private static Request findGrants(HttpCall call) {
    String key = call.query("key");
    if (key == null) {
      throw new InvalidRequestException("key is required");
    }
    return new Request.FindGrants(workspace(call), key);
  }

  /** A window is read for an invoice, which must not miss a replaced or deleted limit's usage. */
  private static Request usage(HttpCall call, String workspace) {
    UsageWindow window = window(call);
    boolean includeDeleted = call.flagQuery("include_deleted", window != null);
    return new Request.ReadUsage(workspace, instant(call, "at"), includeDeleted, window);
  }

  private static @Nullable UsageWindow window(HttpCall call) {
    Long from = instant(call, "ended_from");
    Long before = instant(call, "ended_before");
    String name = call.query("name");
    String periods = call.query("period");
    if (from != null && before != null) {
      Set<PeriodKind> kinds =
          Stream.ofNullable(periods)
              .flatMap(list -> Stream.of(list.split(",", -1)))
              .map(kind -> TextForms.PERIODS.parse("period", kind))
              .collect(Collectors.toSet());
      return new UsageWindow(from, before, name == null ? "" : name, kinds);
    } else if (from != null || before != null || name != null || periods != null) {
      throw new InvalidRequestException(
          "ended_from and ended_before go together, and name and period need both");
    }
    return null;
  }

  /** An offset's plus sign is often sent unescaped, and then arrives as a space. */
  static @Nullable Long instant(HttpCall call, String parameter) {
    String text = call.query(parameter);
    return text == null ? null : TextForms.parseInstant(parameter, text.replace(' ', '+'));
  }

  private static void getLimit(HttpCall call) {
    String name = limitName(call);
    call.ask(
        new Request.ListLimits(workspace(call)),
        answer ->
            call.reply(
                Responses.of(answer instanceof Answer.Limits all ? pick(all, name) : answer)));
  }

  private static Answer pick(Answer.Limits all, String name) {
    for (Answer.Limit limit : all.limits()) {
      if (limit.name().equals(name)) {
        return limit;
      }
    }
    return new Answer.Refused(Status.NOT_FOUND, "the workspace has no limit named " + name);
  }

  private static void workspaces(HttpCall call, RunningNode node) {
    Position from = cursor(call, Position.MIN);
    Page<String> page = new Page<>(pageSize(call));
    boolean withDeleted = call.flagQuery("include_deleted", false);
    node.readTime(
        call.thread(),
        nowMs -> fillWorkspaces(call, page, new LinkedHashSet<>(), from, withDeleted, nowMs));
  }

  private static void fillWorkspaces(
      HttpCall call,
      Page<String> page,
      Set<PurgedSpan> purged,
      Position from,
      boolean withDeleted,
      @Nullable Long nowMs) {
    call.ask(
        new Request.ListWorkspaces(from, page.room(), withDeleted),
        answer -> {
          if (!(answer instanceof Answer.Workspaces found)) {
            call.reply(Responses.of(answer));
            return;
          }
          purged.addAll(found.purged());
          if (page.takesMoreAfter(withDeleted ? found.withDeleted() : found.names())
              && found.next() != null) {
            fillWorkspaces(call, page, purged, found.next(), withDeleted, nowMs);
          } else {
            var all =
                new Answer.Workspaces(page.items(), List.of(), found.next(), List.copyOf(purged));
            call.reply(Responses.asOf(all, nowMs));
          }
        });
  }

  private static void holds(HttpCall call) {
    fillHolds(call, new Page<>(pageSize(call)), cursor(call, Position.home(workspace(call))));
  }

  private static void fillHolds(HttpCall call, Page<Answer.OpenHold> page, Position from) {
    call.ask(
        new Request.ListHolds(workspace(call), from, page.room(), true),
        answer -> {
          if (!(answer instanceof Answer.Holds(List<Answer.OpenHold> found, Position next))) {
            call.reply(Responses.of(answer));
          } else if (page.takesMoreAfter(found)
              && next != null
              && namesIn(page.items()) < Request.ListHolds.MOST_NAMES) {
            fillHolds(call, page, next);
          } else {
            call.reply(Responses.of(new Answer.Holds(page.items(), next)));
          }
        });
  }

  private static int namesIn(List<Answer.OpenHold> holds) {
    return holds.stream()
        .mapToInt(
            hold -> hold.amounts().size() + (hold.limits() == null ? 0 : hold.limits().size()))
        .sum();
  }

  private static String workspace(HttpCall call) {
    return call.variable("workspace");
  }

  static String limitName(HttpCall call) {
    String name = call.variable("name");
    Rules.checkName("name", name);
    return name;
  }

  static Position cursor(HttpCall call, Position start) {
    String cursor = call.query("cursor");
    return cursor == null ? start : TextForms.parseCursor(cursor);
  }

  static int pageSize(HttpCall call) {
    Long size = call.wholeQuery("page_size");
    return size == null
        ? DEFAULT_PAGE
        : (int) Rules.checkRange("page_size", size, 1, Rules.MAX_PAGE);
  }
}
