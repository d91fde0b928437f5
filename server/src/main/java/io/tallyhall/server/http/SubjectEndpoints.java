package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.wire.RequestCodec;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The usage and overrides of subjects and their members. */
final class SubjectEndpoints {
  private static final String SUBJECTS = WorkspaceEndpoints.WORKSPACE + "/subjects";

  private SubjectEndpoints() {}

  static void addTo(Routes routes) {
    routes.add("GET " + SUBJECTS + "?cursor&page_size", SubjectEndpoints::list);
    routes.add(
        "GET " + SUBJECTS + "/{subject}/members?cursor&page_size", SubjectEndpoints::listMembers);
    routes.add("POST " + WorkspaceEndpoints.WORKSPACE + "/overrides", ManyOverrides::set);
    for (String party :
        List.of(SUBJECTS + "/{subject}", SUBJECTS + "/{subject}/members/{member}")) {
      routes.relay("GET " + party + "/usage?at", SubjectEndpoints::usage);
      routes.change(
          "PUT " + party + "/limits/{name}",
          call -> override(call, call.body().only("limit").whole("limit")));
      routes.change("DELETE " + party + "/limits/{name}", SubjectEndpoints::endOverride);
    }
  }

  private static Party party(HttpCall call) {
    return Party.of(call.variable("subject"), call.query("member"));
  }

  private static ReadSubject usage(HttpCall call) {
    return new ReadSubject(
        call.variable("workspace"), party(call), WorkspaceEndpoints.instant(call, "at"));
  }

  private static SetOverride endOverride(HttpCall call) {
    if (call.content().length > 0) {
      call.body().only();
    }
    return override(call, null);
  }

  private static SetOverride override(HttpCall call, @Nullable Long size) {
    return new SetOverride(
        call.variable("workspace"),
        party(call),
        WorkspaceEndpoints.limitName(call),
        size,
        ThreadLocalRandom.current().nextLong());
  }

  private static void listMembers(HttpCall call) {
    var first =
        new ListMembers(call.variable("workspace"), party(call), WorkspaceEndpoints.pageSize(call));
    var awaitsUpgrade = new Answer.Retry(Status.BUSY, ListMembers.AWAITS_UPGRADE, 1_000, null);
    call.ask(
        first.from(WorkspaceEndpoints.cursor(call, first.position())),
        answer ->
            call.reply(
                Responses.of(RequestCodec.isUnknownRequest(answer) ? awaitsUpgrade : answer)));
  }

  private static void list(HttpCall call) {
    fill(
        call,
        new WorkspaceEndpoints.Page<>(WorkspaceEndpoints.pageSize(call)),
        WorkspaceEndpoints.cursor(call, Position.home(call.variable("workspace"))));
  }

  private static void fill(
      HttpCall call, WorkspaceEndpoints.Page<Answer.Subject> page, Position from) {
    call.ask(
        new ListSubjects(call.variable("workspace"), from, page.room()),
        answer -> {
          if (!(answer instanceof Answer.Subjects(List<Answer.Subject> found, Position next))) {
            call.reply(Responses.of(answer));
          } else if (page.takesMoreAfter(found) && next != null) {
            fill(call, page, next);
          } else {
            call.reply(Responses.of(new Answer.Subjects(page.items(), next)));
          }
        });
  }
}
