package io.tallyhall.server.http;

import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.Rules;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Plans, and giving them to their workspaces. */
final class PlanEndpoints {
  private static final String PLAN = "/v1/plans/{plan}";

  private PlanEndpoints() {}

  static void addTo(Routes routes) {
    Routes.Guard token = Routes.Guard.TOKEN;
    routes.add("GET /v1/plans", token, call -> call.relay(new ReadPlans(null)));
    routes.add("GET " + PLAN, token, call -> call.relay(new ReadPlans(call.variable("plan"))));
    routes.add("PUT " + PLAN, token, PlanEndpoints::put);
    routes.add(
        "DELETE " + PLAN + "?if_version",
        token,
        call -> change(call, PlanChange.Verb.DELETE, call.ifVersion()));
    routes.add(
        "POST " + PLAN + "/apply?if_version",
        token,
        call -> change(call, PlanChange.Verb.APPLY, call.ifVersion()));
  }

  private static void put(HttpCall call) {
    JsonFields body = call.body().only("limits", "default", "itemise", "if_version");
    JsonFields byName = body.object("limits");
    List<PlanLimit> limits =
        byName.names().stream()
            .limit(Plan.MAX_LIMITS + 1)
            .map(name -> limit(byName, name))
            .toList();
    Plan plan = new Plan(call.variable("plan"), limits, body.flag("itemise"), 0);
    change(call, new PlanChange.Put(plan, body.flag("default")), body.optionalWhole("if_version"));
  }

  private static PlanLimit limit(JsonFields byName, String name) {
    Rules.checkName("each name in limits", name);
    try {
      return LimitFields.parse(byName.object(name), name);
    } catch (InvalidRequestException e) {
      throw new InvalidRequestException("limits." + name + ": " + e.getMessage());
    }
  }

  private static void change(HttpCall call, PlanChange.Action action, @Nullable Long ifVersion) {
    ChangeTerms terms = ChangeTerms.of(ThreadLocalRandom.current().nextLong()).onlyAt(ifVersion);
    var change = new PlanChange(call.variable("plan"), action, terms);
    String key = call.headerKey();
    CallerTickets.change(call, key == null ? change : change.withKey(key));
  }
}
