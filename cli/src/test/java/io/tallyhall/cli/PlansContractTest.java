package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Plans and a customer's life, over HTTP, on real processes. */
@ExtendWith(ProcessCluster.Shared.class)
class PlansContractTest {
  private static final String LIMITS =
      "{'limits':{'tokens':{'limit':%d,'period':'year'},'each':{'limit':5,'period':'year','meter':'calls','per':'subject'}}}";

  private final Http http;
  private final String name = "p" + UUID.randomUUID();
  private final String plan = "/v1/plans/" + name;
  private final String workspace = "/v1/workspaces/" + name;

  PlansContractTest(ProcessCluster cluster) {
    http = cluster.http(2);
    http.send("PUT", plan, LIMITS.formatted(100)).expect(200, "ok");
    http.get(plan).with("/limits/each/per", "'subject'");
    http.send("PUT", workspace, "{'plan':'%s'}".formatted(name))
        .expect(200, "ok")
        .with("/version", "1");
  }

  @Test
  void aCustomerChangesItsAnchorAndIsSuspendedAndDeleted() {
    http.send("POST", "/v1/charge", charge("a", "{'tokens':30}")).expect(200, "allowed");
    http.send("POST", "/v1/charge", charge("b", "{'calls':6}"))
        .expect(429, "denied")
        .with("/limit", "'each'");

    http.send(
            "PUT",
            workspace,
            "{'anchor':'%s','suspended':true,'if_version':1}"
                .formatted(Instant.now().minusSeconds(60)))
        .expect(200, "ok");
    http.get(workspace + "/usage").with("/usage/0/limit", "70").with("/usage/0/next_limit", "100");
    var denial =
        http.send("POST", "/v1/charge", charge("c", "{'tokens':1}"))
            .expect(429, "denied")
            .with("/suspended", "true");
    assertThat(denial.json().has("limit")).isFalse();

    http.send("DELETE", workspace + "?purge=true", "").expect(200, "ok").with("/purging", "true");
    http.get(workspace).expect(404, "not_found");
    http.send(
            "POST",
            "/v1/usage?include_deleted=true",
            "{'workspaces':['%s','%<s-unknown']}".formatted(name))
        .with("/answers/0/usage/0/used", "30")
        .with("/answers/1/status", "'not_found'");
  }

  @Test
  void aWindowAndOpenStreamsOutlastANewPlanAndANewAnchor() {
    String limits =
        "{'limits':{'rate':{'limit':%d,'period':'day','sliding':true},'each':{'limit':%<d,'period':'day','sliding':true,'per':'subject'},'streams':{'limit':%<d,'period':'concurrent'}}}";
    http.send("PUT", plan + "-5", limits.formatted(5)).expect(200, "ok");
    http.send("PUT", plan + "-6", limits.formatted(6)).expect(200, "ok");
    http.send("PUT", workspace, "{'plan':'%s-5'}".formatted(name)).expect(200, "ok");
    http.post("/v1/charge", charge("a", "{'rate':4,'each':4}")).expect(200, "allowed");
    http.decide("reserve", name, "b", ",'amounts':{'streams':4},'ttl_ms':3600000")
        .expect(200, "allowed");

    String change = "{'plan':'%s-6','anchor':'2020-01-31T05:00:00Z','time_zone':'Asia/Tokyo'}";
    http.send("PUT", workspace, change.formatted(name)).expect(200, "ok");
    for (String meter : List.of("rate", "each", "streams")) {
      http.post("/v1/reserve", charge(meter + 3, "{'%s':3}".formatted(meter)))
          .expect(429, "denied");
      http.post("/v1/reserve", charge(meter + 2, "{'%s':2}".formatted(meter)))
          .expect(200, "allowed");
    }
  }

  @Test
  void aPutKeepsWhatItLeavesOut() {
    String full = "'soft':true,'rollover':7,'alert_at':[80],'anchor':'2026-01-05T00:00:00Z',";
    String limit = "{%s'limit':5,'period':'month'}";
    String own = workspace + "/limits/own";
    http.send("PUT", own, limit.formatted(full)).expect(200, "ok");
    http.send("PUT", own, limit.formatted(""))
        .with("/rollover", "7")
        .with("/alert_at", "[80]")
        .with("/soft", "true");
    assertThat(
            http.send("PUT", own, limit.formatted("'rollover':0,'alert_at':[],"))
                .expect(200, "ok")
                .json()
                .toString())
        .doesNotContain("rollover", "alert_at");

    String ofPlan = "{%s'limits':{'t':" + limit + "}}";
    http.send("PUT", plan, ofPlan.formatted("'itemise':true,", full)).expect(200, "ok");
    http.send("PUT", plan, ofPlan.formatted("", "")).expect(200, "ok");
    http.get(plan)
        .with("/itemise", "true")
        .with("/limits/t/rollover", "7")
        .with("/limits/t/soft", "true");
    assertThat(
            http.send(
                    "PUT",
                    plan,
                    ofPlan.formatted("'itemise':false,", "'soft':false,'anchor':'none',"))
                .with("/itemise", "false")
                .json()
                .toString())
        .doesNotContain("soft", "anchor");
  }

  @Test
  void creditIsListedAndTakenBack() {
    String grants = workspace + "/limits/tokens/grants";
    http.send("POST", grants, "{'key':'a/b','amount':50,'expires_at':'never'}")
        .expect(200, "granted");
    http.send("POST", grants, "{'key':'c','amount':50,'expires_at':'soon'}").expect(400, "invalid");
    http.send("POST", "/v1/charge", charge("a", "{'tokens':110}")).expect(200, "allowed");

    http.get(grants).with("/grants/0/left", "40").with("/grants/0/expires_at", "'never'");
    http.send("DELETE", grants + "/a%2Fb", "").expect(200, "taken_back").with("/amount", "40");
    http.get(workspace + "/usage").with("/usage/0/limit", "110");
  }

  @Test
  void badInputIsRefusedWithItsField() {
    Map.of(
            "{'limits':{}}",
            "at least one",
            "{'limits':{'t':{'limit':1}}}",
            "limits.t: period",
            "{'limits':{'T':{}}}",
            "each name",
            "{'limits':[]}",
            "limits must")
        .forEach(
            (body, cause) ->
                assertThat(
                        http.send("PUT", plan, body)
                            .expect(400, "invalid")
                            .json()
                            .path("message")
                            .asText())
                    .contains(cause));
    List.of(
            "{}",
            "{'plan':null}",
            "{'time_zone':'Mars/Base'}",
            "{'suspend':true}",
            "{'itemise':true,'from':'soon'}")
        .forEach(body -> http.send("PUT", workspace, body).expect(400, "invalid"));
    http.get(workspace).with("/version", "1");
  }

  private String charge(String key, String amounts) {
    return "{'workspace':'%s','subject':'s','key':'%s','amounts':%s}".formatted(name, key, amounts);
  }
}
