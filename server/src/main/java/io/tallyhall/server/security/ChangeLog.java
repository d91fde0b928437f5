package io.tallyhall.server.security;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who changed a limit, a grant, a plan or a workspace, at the node that the caller asked. */
public final class ChangeLog {
  private static final Logger log = LoggerFactory.getLogger(ChangeLog.class);

  private ChangeLog() {}

  public static boolean covers(Request request) {
    return request instanceof Request.LimitChange || request instanceof Request.Grant;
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
          "put the limit %s of \"%s\" at %d: %s"
              .formatted(put.name(), put.workspace(), put.size(), put.spec());
      case Request.DeleteLimit delete ->
          "deleted the limit %s of \"%s\"".formatted(delete.name(), delete.workspace());
      case Request.Grant grant ->
          "granted %d on the limit %s of \"%s\", under the key \"%s\""
              .formatted(grant.amount(), grant.name(), grant.workspace(), grant.key());
      case WorkspaceChange it ->
          "changed the workspace \"%s\": %s".formatted(it.workspace(), it.action());
      case PlanChange it -> "changed the plan %s: %s".formatted(it.plan(), it.action());
      default -> "made the change " + change;
    };
  }
}
