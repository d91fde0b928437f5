package io.tallyhall.server.security;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Op;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one caller may do. Each check gives the answer that refuses the call, or null. */
public sealed interface Access {
  Access FULL = new Granted(List.of(Scope.ADMIN), null);

  @Nullable Answer refuse(Request request);

  /** For a call that is about no single workspace. */
  @Nullable Answer refuse(Scope needed);

  /** A caller who is not recognised. */
  record None(Answer refusal) implements Access {
    @Override
    public Answer refuse(Request request) {
      return refusal;
    }

    @Override
    public Answer refuse(Scope needed) {
      return refusal;
    }
  }

  /** Some scopes, in one workspace or, if that is null, in all. */
  record Granted(List<Scope> scopes, @Nullable String workspace) implements Access {
    private static final List<Scope> DECIDE = List.of(Scope.DECIDE);
    private static final List<Scope> READ = List.of(Scope.READ);
    private static final List<Scope> BILLING = List.of(Scope.BILLING);
    private static final List<Scope> DECIDE_OR_READ = List.of(Scope.DECIDE, Scope.READ);
    private static final List<Scope> READ_OR_BILLING = List.of(Scope.READ, Scope.BILLING);
    private static final List<Scope> ANY = List.of(Scope.DECIDE, Scope.READ, Scope.BILLING);

    @Override
    public @Nullable Answer refuse(Request request) {
      return switch (request) {
        case Request.Decide refund when refund.op() == Op.REFUND ->
            refuse(BILLING, refund.workspace());
        case Request.Decide question when FeedRestore.rowAskedAfterBy(question) > 0 ->
            refuse(READ_OR_BILLING, question.workspace());
        case Request.Decide decide ->
            refuse(
                decide.op() == Op.CHECK || decide.op() == Op.LOOKUP ? DECIDE_OR_READ : DECIDE,
                decide.workspace());
        case Request.ConfirmHold poll -> refuse(DECIDE, poll.workspace());
        case Request.ReadUsage read -> refuse(ANY, read.workspace());
        case ReadSubject read -> refuse(ANY, read.workspace());
        case ListSubjects list -> refuse(READ_OR_BILLING, list.workspace());
        case ListMembers list -> refuse(READ_OR_BILLING, list.workspace());
        case SetOverride override -> refuse(BILLING, override.workspace());
        case Request.ListLimits list -> refuse(READ_OR_BILLING, list.workspace());
        case Request.PutLimit put -> refuse(BILLING, put.workspace());
        case Request.DeleteLimit delete -> refuse(BILLING, delete.workspace());
        case WorkspaceChange change -> refuse(BILLING, change.workspace());
        case ReadWorkspace read -> refuse(READ_OR_BILLING, read.workspace());
        case PlanChange _ -> refuse(BILLING, null);
        case ReadPlans _ -> refuse(READ_OR_BILLING, null);
        case Request.TakeBack back -> refuse(BILLING, back.workspace());
        case Request.ListGrants list -> refuse(READ_OR_BILLING, list.workspace());
        case Request.TakeTicket take -> refuse(BILLING, take.workspace());
        case Request.Grant grant -> refuse(BILLING, grant.workspace());
        case Request.FindGrants find -> refuse(READ_OR_BILLING, find.workspace());
        case ReadFeed read -> refuse(READ_OR_BILLING, read.selection().workspace());
        case ReadHistory read -> refuse(READ_OR_BILLING, read.workspace());
        case Request.ListHolds list -> refuse(READ, list.workspace());
        case Request.ReadAllotments read -> refuse(READ, read.workspace());
        case Request.ListWorkspaces _ -> refuse(READ_OR_BILLING, null);
        case Request.Relay relay -> refuse(relay.request());
        case Request.FindRoutes _ -> null;
      };
    }

    @Override
    public @Nullable Answer refuse(Scope needed) {
      return refuse(List.of(needed), null);
    }

    private @Nullable Answer refuse(List<Scope> anyOf, @Nullable String target) {
      if (workspace != null && !workspace.equals(target)) {
        return new Answer.Refused(Status.FORBIDDEN, "this token works only in its own workspace");
      }
      if (scopes.contains(Scope.ADMIN) || !Collections.disjoint(scopes, anyOf)) {
        return null;
      }
      String names = anyOf.stream().map(Scope::name).collect(Collectors.joining(" or "));
      return new Answer.Refused(
          Status.FORBIDDEN, "this call needs the scope " + names.toLowerCase(Locale.ROOT));
    }
  }
}
