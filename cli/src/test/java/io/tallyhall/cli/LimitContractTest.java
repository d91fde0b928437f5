package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Limits, grants, usage and lists, over HTTP, on real processes. */
@ExtendWith(ProcessCluster.Shared.class)
class LimitContractTest {
  private final Http http;
  private final String workspace;
  private final String base;
  private final String limit;

  LimitContractTest(ProcessCluster cluster) {
    http = cluster.http(2);
    workspace = cluster.workspace(100);
    base = "/v1/workspaces/" + workspace;
    limit = base + "/limits/tokens";
  }

  @Test
  void aLimitReadsBackAsItWasPut() {
    String body =
        "{'limit':5,'period':'month','meter':'tokens','time_zone':'Europe/Paris','anchor':'2027-01-31T01:00:00+01:00'}";
    JsonNode put = http.send("PUT", base + "/limits/monthly", body).expect(200, "ok").json();
    var read =
        http.get(base + "/limits/monthly")
            .with("/limit", "5")
            .with("/period", "'month'")
            .with("/anchor", "'2027-01-31T00:00:00Z'");
    assertThat(read.json()).isEqualTo(put);
    assertThat(http.get(base + "/limits").json().findValuesAsText("name"))
        .containsExactly("monthly", "tokens");
    http.get(base + "/limits/other").expect(404, "not_found");
  }

  @Test
  void onlyTheSizeCanChangeAndOnlyAtTheGivenVersion() {
    long version = http.get(limit).json().get("version").asLong();
    http.send("PUT", limit, "{'limit':1,'period':'day'}").expect(409, "conflict");
    String conditional = "{'limit':1,'period':'lifetime','if_version':" + version + "}";
    http.send("PUT", limit, conditional).expect(200, "ok");
    http.send("PUT", limit, conditional).expect(409, "conflict");
    http.send("DELETE", limit + "?if_version=" + version, "").expect(409, "conflict");
    http.send("DELETE", limit, "{'if_version':" + version + "}").expect(409, "conflict");
  }

  @Test
  void aLateCopyOfAKeyedChangeDoesNotUndoALaterOne() {
    Http putting = http.header("Idempotency-Key", "change-1");
    Http deleting = http.header("Idempotency-Key", "change-2");
    putting.putLimit(workspace, "tokens", 50);
    deleting.send("DELETE", limit, "").expect(200, "ok");
    http.putLimit(workspace, "tokens", 70);
    putting.putLimit(workspace, "tokens", 50);
    deleting.send("DELETE", limit, "").expect(200, "ok");
    http.get(limit).with("/limit", "70");
  }

  @Test
  void aKeyReusedForAnotherChangeIsAMismatch() {
    Http keyed = http.header("Idempotency-Key", "change-1");
    keyed.putLimit(workspace, "tokens", 50);
    keyed.send("PUT", limit, "{'limit':60,'period':'lifetime'}").expect(422, "mismatch");
    keyed.send("DELETE", limit, "").expect(422, "mismatch");
    http.get(limit).with("/limit", "50");
  }

  @Test
  void replaceChangesThePeriodAndKeepsTheOldUsage() {
    http.charge(workspace, "before", 3);
    http.send("PUT", limit, "{'limit':9,'period':'year','replace':true,'if_version':99}")
        .expect(409, "conflict");
    http.send("PUT", limit, "{'limit':9,'period':'year','replace':true}").with("/period", "'year'");
    http.charge(workspace, "after", 4);
    http.get(base + "/usage?include_deleted=true")
        .with("/usage/0/deleted", "true")
        .with("/usage/0/used", "3")
        .with("/usage/1/used", "4");
  }

  @Test
  void anInvoiceHasReplacedAndDeletedLimits() {
    http.send("PUT", limit, "{'limit':9,'period':'year','replace':true}");
    http.charge(workspace, "before", 3);
    Instant end = Instant.parse(http.usage(workspace).text("/usage/0/period_end"));
    String invoice =
        base + "/usage?period=year&ended_from=" + end + "&ended_before=" + end.plusSeconds(1);

    http.send("PUT", limit, "{'limit':9,'period':'lifetime','replace':true}");
    http.get(invoice).with("/usage/0/deleted", "true").with("/usage/0/used", "3");
    http.send("DELETE", limit, "");
    http.get(invoice).with("/usage/0/deleted", "true").with("/usage/0/used", "3");
    http.get(invoice + "&include_deleted=false").with("/usage", "[]");
  }

  @Test
  void anAnchorWithoutAZoneResetsOnItsOwnDayOfTheMonth() {
    http.send(
            "PUT",
            base + "/limits/monthly",
            "{'limit':5,'period':'month','anchor':'2026-03-01T00:00:00+01:00'}")
        .with("/time_zone", "'+01:00'");
    Instant end = Instant.parse(http.usage(workspace).text("/usage/0/period_end"));
    assertThat(end.atOffset(ZoneOffset.ofHours(1)).toString()).endsWith("-01T00:00+01:00");
  }

  @Test
  void aGrantEchoesItsKeyAndIsFoundByIt() {
    http.post(limit + "/grants", "{'key':'a b','amount':-1}")
        .expectInvalid("amount")
        .with("/key", "'a b'");
    http.post(limit + "/grants", "{'key':'a b','amount':5}")
        .with("/workspace", "'" + workspace + "'")
        .with("/key", "'a b'");
    http.get(base + "/grants?key=a%20b")
        .with("/grants/0/name", "'tokens'")
        .with("/grants/0/amount", "5");
    http.get(base + "/grants?key=other").with("/grants", "[]");
    http.get(base + "/grants").expectInvalid("key");
    http.get(base + "-typo/grants?key=a").expect(404, "not_found");
  }

  @Test
  void aCutStopsAtWhatIsUsed() {
    http.send("PUT", base + "/limits/annual", "{'limit':50,'period':'year','meter':'tokens'}");
    http.charge(workspace, "k", 40);
    http.send("PUT", base + "/limits/annual", "{'limit':10,'period':'year','meter':'tokens'}");
    http.usage(workspace)
        .with("/usage/0/limit", "40")
        .with("/usage/0/remaining", "0")
        .with("/usage/0/next_limit", "10");
  }

  @Test
  void deletingKeepsTheUsage() {
    http.charge(workspace, "k", 40);
    http.send("DELETE", limit, "").expect(200, "ok");
    http.charge(workspace, "later", 1).expect(404, "no_limit");
    http.putLimit(workspace, "tokens", 100);
    http.usage(workspace)
        .with("/usage/0/used", "40")
        .with("/usage/0/period_end", "null")
        .without("/usage/0/next_limit");
  }

  @Test
  void aGrantCountsOnce() {
    http.post(limit + "/grants", "{'key':'g','amount':50}").expect(200, "granted");
    http.header("Idempotency-Key", "g")
        .post(limit + "/grants", "{'amount':50}")
        .with("/replayed", "true");
    http.usage(workspace).with("/usage/0/limit", "150");
  }

  @Test
  void usageCanBeReadForAGivenInstant() {
    http.send("PUT", base + "/limits/annual", "{'limit':5,'period':'year'}");
    String start = http.usage(workspace).text("/usage/0/period_start");
    http.get(base + "/usage?at=" + start.replace("Z", "+00:00"))
        .with("/usage/0/period_start", "'" + start + "'");
    http.get(base + "/usage?at=yesterday").expectInvalid("at");
  }

  @Test
  void aWorkspaceInAPathIsDecodedOnce() {
    http.putLimit("a%2Fb+c%2520%C3%A9", "tokens", 5);
    http.charge("a/b+c%20é", "k", 5).expect(200, "allowed");
    http.get("/v1/admin/ranges?workspace=a%2Fb%2Bc%2520%C3%A9").expect(200, "ok");
  }

  @Test
  void holdsAndWorkspacesAreListedInPages() {
    List<String> keys = IntStream.range(0, 7).mapToObj(i -> "k" + i).toList();
    keys.forEach(key -> http.decide("reserve", workspace, key, ",'amounts':{'tokens':1}"));
    http.post("/v1/admin/split", "{'workspace':'" + workspace + "','ways':4}").expect(200, "ok");
    assertThat(all(base + "/holds?page_size=3", "holds"))
        .extracting(hold -> hold.get("key").asText())
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(all("/v1/workspaces?page_size=2", "workspaces"))
        .extracting(JsonNode::asText)
        .contains(workspace)
        .doesNotHaveDuplicates();
    http.get(base + "/allotments").expect(200, "ok").with("/allotments/0/name", "'tokens'");
  }

  private List<JsonNode> all(String url, String field) {
    List<JsonNode> items = new ArrayList<>();
    for (String cursor = ""; ; ) {
      JsonNode page = http.get(url + cursor).expect(200, "ok").json();
      page.get(field).forEach(items::add);
      if (page.get("next_cursor").isNull()) {
        return items;
      }
      cursor = "&cursor=" + page.get("next_cursor").asText();
    }
  }
}
