package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The decision calls, over HTTP, on real processes. Calls go to different nodes on purpose. */
@ExtendWith(ProcessCluster.Shared.class)
class DecisionContractTest {
  private final ProcessCluster cluster;
  private final Http first;
  private final Http second;
  private final String workspace;

  DecisionContractTest(ProcessCluster cluster) {
    this.cluster = cluster;
    first = cluster.http(0);
    second = cluster.http(1);
    workspace = cluster.workspace(100);
  }

  @Test
  void aKeyIsChargedOnceWhicheverNodeHearsIt() {
    String decidedAt =
        first
            .charge(workspace, "k", 30)
            .expect(200, "allowed")
            .without("/replayed")
            .text("/decided_at");
    for (int node = 0; node < 3; node++) {
      cluster
          .http(node)
          .charge(workspace, "k", 30)
          .expect(200, "allowed")
          .with("/replayed", "true")
          .with("/decided_at", "'" + decidedAt + "'");
    }
    second.usage(workspace).with("/usage/0/used", "30").with("/usage/0/remaining", "70");
  }

  @Test
  void answersAndRefusalsEchoTheirWorkspaceAndKey() {
    String named = "{'workspace':'" + workspace + "'";
    for (Http.Response answer :
        List.of(
            first.charge(workspace, "é", 1).expect(200, "allowed"),
            first.charge(workspace, "é", 2).expect(422, "mismatch"),
            first.charge(workspace, "é", -1).expectInvalid("amounts"),
            first.post("/v1/lookup", named + ",'key':'é','typo':1}").expectInvalid("typo"))) {
      answer.with("/workspace", "'" + workspace + "'").with("/key", "'é'");
    }
    first.header("Idempotency-Key", "h").post("/v1/lookup", named + "}").with("/key", "'h'");
    first.charge(workspace, "k".repeat(256), 1).expectInvalid("key").without("/key");
    first
        .post(
            "/v1/batch",
            "{'requests':[%s,'op':'lookup','key':'a'},%s,'op':'x','key':'b'},7]}"
                .formatted(named, named))
        .with("/answers/0/key", "'a'")
        .with("/answers/1/key", "'b'")
        .with("/answers/1/workspace", "'" + workspace + "'")
        .with("/answers/2/status", "'invalid'");
  }

  @Test
  void aRecordIsNeverDeniedAndALookUpShowsWhatDidNotFit() {
    String work = "{'workspace':'" + workspace + "','key':'k','amounts':{'tokens':130}";
    first.post("/v1/record", work + ",'finish_only':true}").expectInvalid("finish_only");
    String decidedAt =
        first
            .post("/v1/record", work + "}")
            .expect(200, "committed")
            .with("/amounts/tokens", "100")
            .with("/shortfall/tokens", "30")
            .text("/decided_at");
    second.usage(workspace).with("/usage/0/used", "100").with("/usage/0/overage", "30");
    lookUp("k")
        .with("/amounts/tokens", "130")
        .with("/committed/tokens", "100")
        .with("/shortfall/tokens", "30")
        .with("/decided_at", "'" + decidedAt + "'");

    first.charge(workspace, "late", 1).expect(429, "denied");
    lookUp("late").with("/amounts/tokens", "1").with("/limit", "'tokens'");
  }

  @Test
  void anotherOwnerOfAnOpenHoldGetsConflict() {
    String reserve =
        "{'workspace':'" + workspace + "','key':'k','amounts':{'tokens':1},'owner':'%s'}";
    first.post("/v1/reserve", reserve.formatted("é".repeat(33))).expectInvalid("owner");
    first.post("/v1/reserve", reserve.formatted("é".repeat(32))).expect(200, "allowed");
    second
        .post("/v1/reserve", reserve.formatted("b"))
        .expect(409, "conflict")
        .with("/hold", "'open'");
    second.post("/v1/reserve", reserve.formatted("é".repeat(32))).with("/replayed", "true");
  }

  @Test
  void aDenialIsFinalEvenAfterTheLimitRises() {
    first
        .charge(workspace, "k", 101)
        .expect(429, "denied")
        .with("/limit", "'tokens'")
        .with("/resets_at", "null");
    first.putLimit(workspace, "tokens", 200);
    second.charge(workspace, "k", 101).expect(429, "denied").with("/replayed", "true");
    second.charge(workspace, "another", 101).expect(200, "allowed");
  }

  @Test
  void aKeyWithOtherAmountsOrAnotherCallIsAMismatch() {
    first.charge(workspace, "k", 1).expect(200, "allowed");
    first.charge(workspace, "k", 2).expect(422, "mismatch");
    reserve("k", 1, "").expect(422, "mismatch");
    first.decide("commit", workspace, "k", "").expect(422, "mismatch");
  }

  @Test
  void everyLimitAppliesOrNoneDoes() {
    first.putLimit(workspace, "requests", 1);
    first
        .decide("charge", workspace, "a", ",'amounts':{'tokens':5,'requests':2}")
        .expect(429, "denied")
        .with("/limit", "'requests'");
    first
        .decide("charge", workspace, "b", ",'amounts':{'tokens':5,'typo':1}")
        .expect(404, "no_limit")
        .with("/meter", "'typo'");
    first.usage(workspace).with("/usage/0/used", "0").with("/usage/1/used", "0");
  }

  @Test
  void aCommitBelowItsHoldReleasesTheRest() {
    reserve("k", 60, "").expect(200, "allowed").with("/hold", "'open'");
    second.usage(workspace).with("/usage/0/held", "60");
    second
        .decide("commit", workspace, "k", ",'amounts':{'tokens':25}")
        .expect(200, "committed")
        .with("/amounts", "{'tokens':25}")
        .without("/shortfall");
    second.usage(workspace).with("/usage/0/held", "0").with("/usage/0/used", "25");
    reserve("k", 60, "")
        .expect(200, "allowed")
        .with("/hold", "'committed'")
        .with("/replayed", "true");
    first
        .decide("release", workspace, "k", "")
        .expect(409, "conflict")
        .with("/hold", "'committed'");
  }

  @Test
  void aSettlingCallsUsageHasItsSubjectsRows() {
    String limit = "{'limit':50,'period':'month','meter':'tokens','per':'subject'}";
    first.send("PUT", "/v1/workspaces/" + workspace + "/limits/each", limit).expect(200, "ok");
    reserve("k", 20, ",'subject':'ann'");
    for (String op : List.of("commit", "lookup", "refund")) {
      second
          .decide(op, workspace, "k", ",'include_usage':true")
          .with("/usage/1/name", "'each'")
          .with("/usage/1/used", "20");
    }
  }

  @Test
  void reportsAreBilledOnceAtTheirHighestTotals() {
    reserve("k", 20, "");
    first
        .decide("report", workspace, "k", ",'amounts':{'tokens':15},'hold':{'tokens':40}")
        .expect(200, "reported")
        .with("/hold", "'open'")
        .with("/grown", "true");
    second
        .decide("report", workspace, "k", ",'amounts':{'tokens':5},'hold':{'tokens':101}")
        .with("/amounts", "{'tokens':15}")
        .with("/grown", "false");
    second.usage(workspace).with("/usage/0/held", "40").with("/usage/0/used", "0");
    first
        .decide("report", workspace, "k", ",'amounts':{'tokens':10},'final':true")
        .expect(200, "committed")
        .with("/billed", "{'tokens':15}");
    second
        .decide("commit", workspace, "k", ",'amounts':{'tokens':130}")
        .with("/billed", "{'tokens':130}")
        .with("/shortfall", "{'tokens':30}");
    first.decide("lookup", workspace, "k", "").with("/billed", "{'tokens':130}");
    second.usage(workspace).with("/usage/0/used", "100").with("/usage/0/overage", "30");
  }

  @Test
  void aBadReportChangesNothing() {
    reserve("k", 20, "");
    String totals = ",'amounts':{'tokens':5}";
    for (String fields :
        List.of(
            "",
            totals + ",'ttl_ms':0",
            totals + ",'hold':{}",
            totals + ",'hold':{'images':1}",
            totals + ",'hold':{'tokens':30},'final':true",
            totals + ",'finish_only':true")) {
      first.decide("report", workspace, "k", fields).expect(400, "invalid");
    }
    first.decide("report", workspace, "k", ",'amounts':{'images':5}").expect(422, "mismatch");
    first.decide("report", workspace, "unseen", totals).expect(404, "not_found");
    first
        .decide("report", workspace, "k", ",'amounts':{'tokens':0}")
        .with("/amounts", "{'tokens':0}");
  }

  @Test
  void aCommitAboveItsHoldChargesWhatFits() {
    reserve("k", 60, "");
    first
        .decide("commit", workspace, "k", ",'amounts':{'tokens':130}")
        .expect(200, "committed")
        .with("/amounts", "{'tokens':100}")
        .with("/shortfall", "{'tokens':30}");
  }

  @Test
  void aHoldCanBeExtendedAndReleased() {
    Instant expiry = Instant.parse(reserve("k", 60, "").text("/expires_at"));
    String extended =
        second
            .decide("extend", workspace, "k", ",'ttl_ms':3600000")
            .expect(200, "extended")
            .text("/expires_at");
    assertThat(Instant.parse(extended)).isAfter(expiry);
    second.decide("release", workspace, "k", "").expect(200, "released");
    first.decide("commit", workspace, "k", "").expect(409, "conflict").with("/hold", "'released'");
    first.usage(workspace).with("/usage/0/remaining", "100");
  }

  @Test
  void anExpiredHoldFreesItsBudgetAndCannotBeCommitted() throws InterruptedException {
    reserve("k", 100, ",'ttl_ms':1").expect(200, "allowed");
    ProcessCluster.await(
        "the hold expires", () -> first.usage(workspace).text("/usage/0/held").equals("0"));
    first.decide("commit", workspace, "k", "").expect(410, "expired");
    first.decide("release", workspace, "k", "").expect(200, "released");
  }

  @Test
  void finishOnlyAndAnEarlyReleaseCloseTheKey() {
    first
        .decide("charge", workspace, "a", ",'amounts':{'tokens':5},'finish_only':true")
        .expect(410, "voided");
    second.charge(workspace, "a", 5).expect(410, "voided").with("/replayed", "true");
    first.decide("release", workspace, "b", "").expect(200, "released");
    reserve("b", 5, "").expect(410, "voided");
    first.usage(workspace).with("/usage/0/remaining", "100");
  }

  @Test
  void checkAndLookupChangeNothing() {
    first
        .post("/v1/check", "{'workspace':'" + workspace + "','amounts':{'tokens':100}}")
        .expect(200, "allowed");
    first
        .post("/v1/check", "{'workspace':'" + workspace + "','amounts':{'tokens':101}}")
        .expect(429, "denied");
    first.decide("lookup", workspace, "k", "").expect(404, "not_found");
    first.decide("commit", workspace, "k", "").expect(404, "not_found");
    first.charge(workspace, "k", 100).expect(200, "allowed");
    second
        .decide("lookup", workspace, "k", "")
        .expect(200, "found")
        .with("/decision", "'allowed'")
        .with("/amounts", "{'tokens':100}");
  }

  @Test
  void usageIsIncludedOnRequest() {
    first
        .decide("charge", workspace, "k", ",'amounts':{'tokens':7},'include_usage':true")
        .expect(200, "allowed")
        .with("/usage/0/used", "7")
        .with("/usage/0/final", "false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2020-01-01T00:00:00Z", "1970-01-01T00:00:00Z"})
  void anUnknownKeyOlderThanTheRetentionIsNotTakenForNew(String firstSentAt) {
    first
        .decide(
            "charge",
            workspace,
            "k",
            ",'amounts':{'tokens':7},'first_sent_at':'" + firstSentAt + "'")
        .expect(410, "too_old");
  }

  @Test
  void theKeyMayComeInAHeaderQuotedOrBare() {
    String body = "{'workspace':'" + workspace + "','amounts':{'tokens':1}}";
    first
        .header("Idempotency-Key", "a\\b")
        .post("/v1/charge", body)
        .expect(200, "allowed")
        .without("/replayed");
    first
        .header("Idempotency-Key", "\"a\\\\b\"")
        .post("/v1/charge", body)
        .with("/replayed", "true");
    first.charge(workspace, "a\\\\b", 1).with("/replayed", "true");
    first
        .header("Idempotency-Key", "other")
        .charge(workspace, "k", 1)
        .expectInvalid("Idempotency-Key");
  }

  @Test
  void aBatchDecidesEachRequestAloneAndAnswersInOrder() {
    String item =
        "{'op':'charge','workspace':'" + workspace + "','key':'%s','amounts':{'tokens':%s}}";
    String items =
        String.join(
            ",", item.formatted("a", 10), item.formatted("b", 1.5), item.formatted("c", 500), "7");
    JsonNode answers =
        first
            .post("/v1/batch", "{'requests':[" + items + "]}")
            .expect(200, "ok")
            .json()
            .get("answers");
    assertThat(answers.findValuesAsText("status"))
        .containsExactly("allowed", "invalid", "denied", "invalid");
    first.post("/v1/batch", "{'requests':[]}").with("/answers", "[]");
    first
        .post(
            "/v1/batch",
            "{'requests':["
                + String.join(",", Collections.nCopies(1_001, item.formatted("d", 1)))
                + "]}")
        .expectInvalid("1000");
    first.usage(workspace).with("/usage/0/used", "10");
  }

  @Test
  void keysAndBudgetSurviveASplit() {
    for (int i = 0; i < 20; i++) {
      first.charge(workspace, "k" + i, 4).expect(200, "allowed");
    }
    reserve("held", 10, "");
    first.post("/v1/admin/split", "{'workspace':'" + workspace + "','ways':8}").expect(200, "ok");
    assertThat(first.get("/v1/admin/ranges?workspace=" + workspace).json().get("ranges").size())
        .isGreaterThanOrEqualTo(8);
    for (int i = 0; i < 20; i++) {
      second.charge(workspace, "k" + i, 4).expect(200, "allowed").with("/replayed", "true");
    }
    second.decide("commit", workspace, "held", "").expect(200, "committed");
    second.charge(workspace, "too-much", 11).expect(429, "denied");
    second.charge(workspace, "the-rest", 10).expect(200, "allowed");
    first.usage(workspace).with("/usage/0/used", "100");
  }

  private Http.Response reserve(String key, long tokens, String fields) {
    return first.decide("reserve", workspace, key, ",'amounts':{'tokens':" + tokens + "}" + fields);
  }

  private Http.Response lookUp(String key) {
    return second.post("/v1/lookup", "{'workspace':'" + workspace + "','key':'" + key + "'}");
  }
}
