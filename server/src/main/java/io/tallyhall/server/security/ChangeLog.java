package io.tallyhall.server.security;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who changed a limit, a grant, a plan or a workspace, at the node that the caller asked. */
public final class ChangeLog {
  private static final Logger log = LoggerFactory.getLogger(ChangeLog.class);

  private ChangeLog() {}

  public static boolean covers(Request request) {
    return request instanceof Request.LimitChange
        || request instanceof Request.Grant
        || request instanceof Request.TakeBack;
  }

  /** Unless the answer says that nothing changed. */
  public static void note(String author, Request change, Answer answer) {
    if (answer.status() == Status.UNKNOWN) {
      log.info("{} may have {}", author, describe(change));
    } else if (answer.status().httpCode() == Status.OK.httpCode()) {
      log.info("{} has {}", author, describe(change));
    }
  }

  private static String describe(Request change) {
    return switch (change) {
      case Request.PutLimit put ->
          "put the limit %s of \"%s\" at %s"
              .formatted(put.name(), put.workspace(), describe(put.terms()));
      case Request.DeleteLimit delete ->
          "deleted the limit %s of \"%s\"".formatted(delete.name(), delete.workspace());
      case Request.Grant grant ->
          "granted %d on the limit %s of \"%s\", under the key \"%s\""
              .formatted(grant.amount(), grant.name(), grant.workspace(), grant.key());
      case Request.TakeBack back ->
          "taken back the grant \"%s\" on the limit %s of \"%s\""
              .formatted(back.key(), back.name(), back.workspace());
      case SetOverride it ->
          "set the limit %s of \"%s\" for %s to %s"
              .formatted(
                  it.name(),
                  it.workspace(),
                  it.party(),
                  Objects.toString(it.size(), "the usual size"));
      case WorkspaceChange(String workspace, WorkspaceChange.Put put, _) ->
          "changed the workspace \"%s\": %s".formatted(workspace, describe(put));
      case WorkspaceChange(String workspace, WorkspaceChange.Delete(boolean purge), _) ->
          "%s the workspace \"%s\"".formatted(purge ? "purged" : "deleted", workspace);
      case PlanChange(String plan, PlanChange.Put put, _) ->
          "put the %s %s: %s"
              .formatted(
                  put.isDefault() ? "default plan" : "plan",
                  plan,
                  put.content().limits().stream()
                      .map(limit -> limit.name() + " at " + describe(limit))
                      .collect(Collectors.joining(", ")));
      case PlanChange it ->
          (it.action() == PlanChange.Verb.APPLY ? "applied" : "deleted") + " the plan " + it.plan();
      default -> "made the change " + change;
    };
  }

  private static String describe(PlanLimit limit) {
    return "%d %s per %s"
        .formatted(
            limit.size(),
            limit.spec().meter(),
            limit.spec().period().name().toLowerCase(Locale.ROOT));
  }

  private static String describe(WorkspaceChange.Put put) {
    WorkspaceEdit edit = put.edit();
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("plan", edit.plan());
    fields.put(
        "anchor", edit.anchor() == null ? null : Instant.ofEpochMilli(edit.anchor().epochMs()));
    fields.put("time_zone", edit.timeZone());
    fields.put("itemise", edit.itemise());
    fields.put("suspended", edit.suspended());
    fields.put("from", put.fromMs() == null ? null : Instant.ofEpochMilli(put.fromMs()));
    return fields.entrySet().stream()
        .filter(field -> field.getValue() != null)
        .map(field -> field.getKey() + " " + field.getValue())
        .collect(Collectors.joining(", "));
  }
}
