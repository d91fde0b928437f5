package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's and billing commands, against a cluster of their own. */
class RemoteCommandsTest {
  @TempDir static Path dir;
  private static ProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = ProcessCluster.start(dir.resolve("cluster"), 4);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void supportFollowsACustomerFromLimitToLookup() throws Exception {
    assertThat(run("limits set acme tokens 5000 --period year").ok()).contains("5,000");
    assertThat(run("grant acme tokens 7 --key invoice-1").ok()).startsWith("granted 7 ");
    assertThat(run("grant acme tokens 7 --key invoice-1").ok()).startsWith("already granted");
    cluster.http(1).charge("acme", "k", 1_400).expect(200, "allowed");
    cluster
        .http(1)
        .decide("reserve", "acme", "h", ",'amounts':{'tokens':3}")
        .expect(200, "allowed");

    assertThat(run("usage acme").ok()).containsPattern("5,007 +1,400 +3 +3,604");
    assertThat(run("lookup acme k").ok()).containsPattern("allowed +tokens=1400");
    assertThat(run("holds acme").ok()).containsPattern("h +tokens=3");
    CommandResult unseen = run("lookup acme unseen --json");
    assertThat(unseen.code()).isEqualTo(1);
    assertThat(unseen.json().path("status").asText()).isEqualTo("not_found");
    ProcessCluster.await(
        "a new grant is called new",
        () -> run("grant acme tokens 7 --key " + UUID.randomUUID()).ok().startsWith("granted 7"));
    run("limits delete acme tokens").ok();
    assertThat(run("limits list acme").ok()).isEqualToIgnoringNewLines("none");
  }

  @Test
  void followsTheFeedIntoFilesAndGoesOnFromThere() throws IOException {
    run("limits set items tokens 100 --period year").ok();
    cluster.http(1).send("PUT", "/v1/workspaces/items", "{'itemise':true}").expect(200, "ok");
    String feed = "feed --once --workspace items --to " + dir.resolve("rows");
    run("record items first tokens=7 --label model=large").ok();
    assertThat(run(feed).ok()).startsWith("wrote 1 ");
    assertThat(cluster.http(1).get("/v1/feed?workspace=items").json().has("as_of")).isTrue();
    cluster
        .http(1)
        .decide("charge", "items", "second", ",'amounts':{'tokens':3},'labels':{'model':'large'}")
        .expect(200, "allowed");
    assertThat(run(feed).ok()).startsWith("wrote 1 ");

    assertThat(dir.resolve("rows/000000000001.jsonl"))
        .content()
        .hasLineCount(1)
        .contains("first", "large");
    assertThat(dir.resolve("rows/000000000002.jsonl"))
        .content()
        .hasLineCount(1)
        .contains("second", "large");
    assertThat(run("history items --group model").ok()).contains("model=large");
    assertThat(run(feed + " --part 1/2").err()).contains("follows part 1/1 of the workspace items");
  }

  @Test
  void reportsAStreamsWork() {
    run("limits set streams tokens 100 --period day").ok();
    run("reserve streams s tokens=10").ok();
    assertThat(run("report streams s tokens=7 --hold tokens=50").ok())
        .containsPattern("reported +tokens=7 +open");
    assertThat(run("report streams s tokens=8 --hold tokens=101").code()).isEqualTo(1);
    assertThat(run("report streams s tokens=1 --final").ok())
        .containsPattern("committed +tokens=8");
  }

  @Test
  void aLookupThatFindsNoDecisionSaysWhatElseItCouldBe() throws IOException {
    run("limits set support credits 50 --period lifetime").ok();
    run("grant support credits 7 --key invoice-1").ok();

    assertThat(run("lookup support invoice-1").ok()).containsPattern("granted +credits +7");
    assertThat(run("lookup support invoice-1 --json").json().at("/grants/0/amount").asInt())
        .isEqualTo(7);
    assertThat(run("lookup Support invoice-1").err())
        .contains("no workspace named \"Support\"", "says nothing about the key");
    assertThat(run("lookup support invoice-1\u00a0").err())
        .contains("\"invoice-1\u00a0\"", "space at one end");
    run("limits delete support credits").ok();
  }

  @Test
  void whatIsImportedIsExportedAcrossPages() throws IOException {
    Path file =
        limitsFile(
            IntStream.range(0, 1_100)
                    .mapToObj(i -> "=Zoë/" + i + ";seats;" + i + ";month\n")
                    .collect(Collectors.joining())
                + "rate-only;rpm;5;minute");
    assertThat(run("limits import " + file).ok()).contains("1,101");
    assertThat(run("workspaces").ok()).contains("=Zoë/0\n", "=Zoë/1099\n");

    String past = "export --require-final --at " + LocalDate.now(ZoneOffset.UTC).minusMonths(2);
    assertThat(run(past + " --name seats").ok().lines().skip(1)).isEmpty();
    assertThat(run("export --name seats").ok().lines().skip(1))
        .hasSize(1_100)
        .allMatch(row -> row.startsWith("\"'=Zoë/"));
    assertThat(run("export --name seats --require-final"))
        .extracting(CommandResult::code, CommandResult::out)
        .containsExactly(1, "");
    assertThat(run("export --name seets"))
        .extracting(CommandResult::code, CommandResult::out)
        .containsExactly(1, "");
  }

  @Test
  void whatWasUsedUnderADeletedLimitIsExported() throws IOException {
    run("limits set upgraded calls 50 --period lifetime").ok();
    cluster
        .http(1)
        .decide("charge", "upgraded", "k", ",'amounts':{'calls':40}")
        .expect(200, "allowed");
    run("limits delete upgraded calls").ok();
    run("limits set upgraded calls 900 --period month").ok();

    String noPayers = ",\"\"".repeat(5);
    assertThat(run("export --name calls").ok().lines().skip(1))
        .satisfiesExactly(
            deleted ->
                assertThat(deleted).endsWith(",50,40,0,10,\"false\",\"true\",0,0" + noPayers),
            live -> assertThat(live).endsWith(",900,0,0,900,\"false\",\"false\",0,0" + noPayers));
    assertThat(run("usage upgraded --json").json().path("usage")).hasSize(1);
    assertThat(run("usage upgraded --include-deleted").ok()).contains("DELETED");

    String export =
        "export --name calls --require-final --at " + LocalDate.now(ZoneOffset.UTC).minusMonths(2);
    assertThat(run(export).code()).isEqualTo(1);
    assertThat(run(export).err()).contains("upgraded: calls is a deleted lifetime limit");
    CommandResult invoice = run(export + " --skip-deleted-lifetime");
    assertThat(invoice.ok().lines().skip(1)).isEmpty();
    assertThat(invoice.err()).contains("deleted lifetime limits left out: 1");
  }

  @Test
  void aFileWithABadRowChangesNothing() throws IOException {
    CommandResult refused =
        run("limits import " + limitsFile("untouched;t;1;day\nother;t;many;day"));
    assertThat(refused.code()).isEqualTo(2);
    assertThat(refused.err()).contains("line 3", "many");
    assertThat(run("limits list untouched").err()).contains("not_found");
  }

  @Test
  void aRowThatConflictsIsNamedAndTheRestAreSet() throws IOException {
    run("limits set fixed t 1 --period day").ok();
    CommandResult partial =
        run("limits import --json " + limitsFile("fixed;t;1;week\nfree;t;1;week"));
    assertThat(partial.code()).isEqualTo(1);
    assertThat(partial.json().at("/imported").asInt()).isEqualTo(1);
    assertThat(partial.json().at("/failed/0/place").asText()).isEqualTo("line 2");
  }

  @Test
  void aResizeOrAnImportKeepsWhatItLeavesOut() throws IOException {
    String set = "limits set saver t 1 --period day --json";
    run(set + " --soft --rollover 7 --alert-at 80 --time-zone Europe/Paris").ok();
    run("limits import " + limitsFile("saver;t;2;day")).ok();

    assertThat(run(set).json().toString()).contains("soft", "rollover", "alert_at", "Paris");
    assertThat(run(set + " --rollover 0 --alert-at none").json().toString())
        .contains("soft")
        .doesNotContain("rollover", "alert_at");
    assertThat(run(set + " --no-soft").toString()).contains("soft true, not false");
  }

  @Test
  void anOperatorSplitsMovesDrainsAndRemoves() throws IOException {
    JsonNode range = run("split hot 4 --json").json().at("/ranges/0");
    assertThat(run("ranges hot").ok().lines()).hasSizeGreaterThan(4);
    String to =
        IntStream.range(0, 4)
            .mapToObj(cluster::name)
            .filter(name -> !range.path("replicas").toString().contains(name))
            .findAny()
            .orElseThrow();
    assertThat(
            run("move " + range.path("id") + " " + range.at("/replicas/0").asText() + " " + to)
                .ok())
        .contains(to);
    assertThat(run("drain node4 --wait").ok()).contains("drained");
    run("remove node4").ok();
    assertThat(run("vouch node1").err()).contains("charges can be lost", "--accept-loss");
    run("vouch node1 --accept-loss").ok();
    assertThat(run("nodes").ok()).contains("node3").doesNotContain("node4");
    assertThat(run("status").ok()).contains("3 of 3 up");
  }

  @Test
  void aTokenIsShownOnceAndCanBeRevoked() throws InterruptedException {
    String token = run("tokens create app --scopes decide,read").ok().strip();
    ProcessCluster.await("it is listed", () -> run("tokens list").ok().contains("decide,read"));
    assertThat(run("tokens list --json").ok()).doesNotContain(token);
    run("tokens revoke app").ok();
    ProcessCluster.await("it is gone", () -> !run("tokens list").ok().contains("app"));
  }

  @Test
  void aWorkspaceThatTheLocaleMangledIsRefused() {
    assertThat(run("limits set Zo\uFFFD t 1 --period day").err()).contains("UTF-8");
  }

  private static Path limitsFile(String rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "limits", ".csv"), "workspace;name;limit;period\n" + rows);
  }

  @Test
  void aPasswordInTheUrlIsRefusedAndNotShown() {
    String url = cluster.url(0).replace("//", "//billing:made-up@");
    assertThat(CommandResult.against(url, "status").toString())
        .contains("no user or password")
        .doesNotContain("made-up");
  }

  private static CommandResult run(String line) {
    return CommandResult.against(cluster.url(0), line);
  }
}
