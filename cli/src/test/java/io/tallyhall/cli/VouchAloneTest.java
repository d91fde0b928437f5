package io.tallyhall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.cluster.admin.AdminRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's way back for a range that lost a second replica in the middle of a repair. */
class VouchAloneTest {
  private static final int NODES = 5;

  @Test
  void theSurvivorOfTwoVotersGoesOnWithWhatWasAcknowledged(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, NODES, "--testing")) {
      String workspace = cluster.workspace(100);
      cluster.http(0).charge(workspace, "before", 30).expect(200, "allowed");
      int survivor = loseBothFollowersInTurn(cluster, workspace);
      String name = cluster.name(survivor);
      String url = cluster.url(survivor);
      Http http = cluster.http(survivor);

      String range =
          http.get("/v1/admin/ranges?workspace=" + workspace).json().at("/ranges/0/id").asText();
      // Only this range: the node may also be a learner in one that has lost its majority.
      assertThat(
              CommandResult.against(url, "vouch %s --range %s --accept-loss".formatted(name, range))
                  .ok())
          .startsWith("nothing changed");
      byte[] lookup =
          "{\"workspace\":\"%s\",\"key\":\"before\"}".formatted(workspace).getBytes(UTF_8);
      ProcessCluster.await(
          "the range has stopped", () -> http.once("POST", "/v1/lookup", lookup).code() > 500);

      String advised = "vouch %s --range %s --alone --accept-loss".formatted(name, range);
      ProcessCluster.await(
          "status advises it", () -> CommandResult.against(url, "status").out().contains(advised));

      assertThat(CommandResult.against(url, advised).ok())
          .startsWith(name + " goes on without ")
          .contains("(range " + range + ")");

      http.charge(workspace, "before", 30).expect(200, "allowed").with("/replayed", "true");
      http.charge(workspace, "after", 5).expect(200, "allowed");
      http.usage(workspace).with("/usage/0/used", "35");
    }
  }

  /** Returns the node that led the range. A stalled move keeps the replacement from its vote. */
  private static int loseBothFollowersInTurn(ProcessCluster cluster, String workspace)
      throws InterruptedException {
    String path = "/v1/admin/ranges?workspace=" + workspace;
    // A range names no leader while it changes hands.
    AtomicReference<JsonNode> listed = new AtomicReference<>();
    ProcessCluster.await(
        "the range has a leader",
        () -> {
          listed.set(cluster.http(0).get(path).json().at("/ranges/0"));
          return !nodesIn(cluster, listed.get().path("leader")).isEmpty();
        });
    JsonNode range = listed.get();
    int leader = nodesIn(cluster, range.path("leader")).getFirst();
    List<Integer> voters = nodesIn(cluster, range.path("replicas"));
    List<Integer> followers = voters.stream().filter(node -> node != leader).toList();
    int spare =
        IntStream.range(0, NODES).filter(node -> !voters.contains(node)).min().orElseThrow();

    cluster.kill(followers.getFirst());
    String move =
        "{'range':%s,'from':'%s','to':'%s','stall_ms':%d}"
            .formatted(
                range.path("id"),
                cluster.name(followers.getFirst()),
                cluster.name(spare),
                AdminRequest.MAX_STALL_MS);
    // Ordered at the second follower, so that the move dies with it.
    CompletableFuture<Http.Response> moving =
        CompletableFuture.supplyAsync(
            () -> cluster.http(followers.getLast()).post("/v1/admin/move", move));
    Supplier<JsonNode> replicas =
        () -> cluster.http(leader).get(path).json().at("/ranges/0/replicas");
    ProcessCluster.await("the dead voter is removed", () -> replicas.get().size() == 2);
    assertThat(moving).isNotDone();
    assertThat(nodesIn(cluster, replicas.get())).containsOnly(leader, followers.getLast());
    cluster.kill(followers.getLast());
    return leader;
  }

  private static List<Integer> nodesIn(ProcessCluster cluster, JsonNode names) {
    return IntStream.range(0, NODES)
        .filter(node -> names.toString().contains(cluster.name(node)))
        .boxed()
        .toList();
  }
}
