package io.tallyhall.server.http;

import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.Rules;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans, and giving them to their workspaces. */
final class PlanEndpoints {
  private static final String PLAN = "/v1/plans/{plan}";

  private PlanEndpoints() {}

  static void addTo(Routes routes) {
    routes.relay("GET /v1/plans", call -> new ReadPlans(null));
    routes.relay("GET " + PLAN, call -> new ReadPlans(call.variable("plan")));
    routes.change("PUT " + PLAN, PlanEndpoints::put);
    routes.change(
        "DELETE " + PLAN + "?if_version",
        call -> change(call, PlanChange.Verb.DELETE, call.ifVersion()));
    routes.change(
        "POST " + PLAN + "/apply?if_version",
        call -> change(call, PlanChange.Verb.APPLY, call.ifVersion()));
  }

  private static PlanChange put(HttpCall call) {
    JsonFields body = call.body().only("limits", "default", "itemise", "if_version");
    JsonFields byName = body.object("limits");
    List<PlanLimit> limits =
        byName.names().stream()
            .limit(Plan.MAX_LIMITS + 1)
            .map(name -> limit(byName, name))
            .toList();
    Plan plan = new Plan(call.variable("plan"), limits, body.flag("itemise"), 0);
    Map<String, Omitted> ofLimits =
        byName.names().stream()
            .collect(
                Collectors.toMap(
                    name -> name, name -> LimitFields.omittedFrom(byName.object(name))));
    return change(
        call,
        new PlanChange.Put(plan, body.flag("default"), LimitFields.omittedFrom(body), ofLimits),
        body.optionalWhole("if_version"));
  }

  private static PlanLimit limit(JsonFields byName, String name) {
    Rules.checkName("each name in limits", name);
    try {
      return LimitFields.parse(byName.object(name), name);
    } catch (InvalidRequestException e) {
      throw new InvalidRequestException("limits." + name + ": " + e.getMessage());
    }
  }

  private static PlanChange change(
      HttpCall call, PlanChange.Action action, @Nullable Long ifVersion) {
    ChangeTerms terms = ChangeTerms.of(ThreadLocalRandom.current().nextLong()).onlyAt(ifVersion);
    return new PlanChange(call.variable("plan"), action, terms);
  }
}
