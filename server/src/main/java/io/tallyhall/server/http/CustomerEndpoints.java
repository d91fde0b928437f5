package io.tallyhall.server.http;

import static java.util.stream.Collectors.toMap;

import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A workspace as a whole: its plan and its other settings. */
final class CustomerEndpoints {
  private static final String WORKSPACE = WorkspaceEndpoints.WORKSPACE;

  private CustomerEndpoints() {}

  static void addTo(Routes routes) {
    routes.change("PUT " + WORKSPACE, call -> put(call));
    routes.relay(
        "GET " + WORKSPACE + "?include_deleted",
        call ->
            new ReadWorkspace(
                call.variable("workspace"), call.flagQuery("include_deleted", false)));
    routes.change(
        "DELETE " + WORKSPACE + "?purge&if_version",
        call ->
            new WorkspaceChange(
                call.variable("workspace"),
                new WorkspaceChange.Delete(call.flagQuery("purge", false)),
                terms(call.ifVersion())));
  }

  private static WorkspaceChange put(HttpCall call) {
    JsonFields body =
        call.body()
            .only(
                "plan",
                "anchor",
                "time_zone",
                "itemise",
                "suspended",
                "from",
                "if_version",
                "if_limits");
    var edit =
        new WorkspaceEdit(
            body.optionalText("plan"),
            body.has("anchor")
                ? WorkspaceEdit.Anchor.of(TextForms.parseTime("anchor", body.text("anchor")))
                : null,
            body.optionalText("time_zone"),
            body.optionalFlag("itemise"),
            body.optionalFlag("suspended"));
    ChangeTerms terms = terms(body.optionalWhole("if_version"));
    if (body.has("if_limits")) {
      JsonFields versions = body.object("if_limits");
      terms =
          terms.onlyWithLimits(
              versions.names().stream().collect(toMap(name -> name, versions::whole)));
    }
    return new WorkspaceChange(
        call.variable("workspace"),
        new WorkspaceChange.Put(edit, body.optionalInstant("from")),
        terms);
  }

  private static ChangeTerms terms(@Nullable Long ifVersion) {
    return ChangeTerms.of(ThreadLocalRandom.current().nextLong()).onlyAt(ifVersion);
  }
}
