package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.server.security.Webhook;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Reaches each node at the HTTP address that it advertises, with the scheme of {@code --url}. An
 * address that leads to another cluster than {@code --url} does counts as a silent node. The
 * addresses of {@code --url} itself must agree.
 */
final class HttpClusterAccess implements ClusterAccess {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** For the calls that a healthy node answers at once. */
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);

  /**
   * How often a slow call's node is asked whether it lives, and how long a silent one is left
   * alone.
   */
  private static final long LOOK_AGAIN_MS = 2_000;

  private static final String INVENTORY = "/v1/admin/backup/inventory";

  private final Api api;
  private final Endpoints endpoints;
  private final String scheme;
  private final Map<String, String> urls = new ConcurrentHashMap<>();

  /** By address, when a node last let a call time out. Only while it {@link #followsMembers}. */
  private final Map<String, Long> silentAtMs = new ConcurrentHashMap<>();

  private final boolean withRemovedNodes;
  private boolean single;
  private boolean followsMembers;
  private long cluster;

  /** The address that last gave a complete list of the members. */
  private volatile String lister = "";

  /**
   * @param withRemovedNodes whether each address of {@code --url} counts as a node, member or not
   */
  HttpClusterAccess(Api api, boolean withRemovedNodes) {
    this.api = api;
    this.withRemovedNodes = withRemovedNodes;
    endpoints = api.endpoints();
    scheme = endpoints.bestFirst().getFirst().split("://", 2)[0];
  }

  /** Says whether a restore is to found a single cluster. */
  HttpClusterAccess foundingSingle(boolean isSingle) {
    single = isSingle;
    return this;
  }

  /**
   * For a command that runs for long: once it knows the members, it needs no node of {@code --url}.
   */
  HttpClusterAccess followingMembers() {
    followsMembers = true;
    return this;
  }

  @Override
  public void foundForRestore() throws IOException {
    api.send(
        "POST", "/v1/admin/init", Api.body().put("single", single).put("for_restore", true), true);
  }

  /** While the directory is down a node lists only its own peers, so each is asked for more. */
  @Override
  public List<String> nodes() throws IOException {
    List<String> members = followsMembers ? membersByAKnownNode() : List.of();
    if (!members.isEmpty()) {
      return members;
    }
    requireOneCluster();
    if (!note(api.get("/v1/admin/nodes"))) {
      Set<String> asked = new HashSet<>();
      Queue<String> unasked = new ArrayDeque<>(endpoints.bestFirst());
      do {
        String url = unasked.poll();
        if (url != null && asked.add(url)) {
          try {
            note(listingAt(url));
          } catch (Unavailable _) {
            // It is reported as silent once it is asked for its replicas.
          }
        }
        if (unasked.isEmpty()) {
          urls.values().stream().filter(known -> !asked.contains(known)).forEach(unasked::add);
        }
      } while (!unasked.isEmpty());
    }
    if (withRemovedNodes) {
      for (String url : endpoints.bestFirst()) {
        if (!urls.containsValue(url)) {
          noteUnlisted(url);
        }
      }
    }
    return List.copyOf(urls.keySet());
  }

  /** Empty if no known node has a complete list. */
  private List<String> membersByAKnownNode() throws IOException {
    String first = lister;
    for (String url :
        urls.values().stream().sorted(Comparator.comparing(each -> !each.equals(first))).toList()) {
      try {
        JsonNode listing = listingAt(url);
        if (note(listing)) {
          lister = url;
          return listing
              .path("nodes")
              .valueStream()
              .map(node -> node.path("name").asText())
              .toList();
        }
      } catch (Unavailable _) {
        // It is reported as silent once it is asked for its replicas.
      }
    }
    return List.of();
  }

  /** The first call fails if the address leads to another cluster. */
  private JsonNode listingAt(String url) throws IOException {
    call(url, url, new BackupRequest.Inventory(), BackupReply.Inventory.class);
    return send(
        url,
        url,
        new Call(Call.Kind.READ, "GET", "/v1/admin/nodes", Map.of(), null),
        SHORT_TIMEOUT);
  }

  /** Otherwise whichever address answers first would choose what is copied or restored. */
  private void requireOneCluster() throws IOException {
    List<String> given = endpoints.bestFirst();
    if (given.size() == 1 && !followsMembers) {
      return;
    }
    long meant = cluster();
    Map<String, Long> clusters = new ConcurrentSkipListMap<>();
    Call inventory = new Call(Call.Kind.READ, "POST", INVENTORY, Map.of(), Api.body());
    forEach(
        given,
        given.size(),
        url -> {
          try {
            clusters.put(url, send(url, url, inventory, SHORT_TIMEOUT).path("cluster").asLong());
          } catch (Unavailable _) {
            // It is asked again with each listing.
          }
        });
    if (Set.copyOf(clusters.values()).size() == 1 && !clusters.containsValue(meant)) {
      String problem = "--url now leads to another cluster than when this command began";
      throw clusters.size() == given.size()
          ? new Backup.WrongFolder(problem + "; name an empty folder")
          : new IOException(problem);
    } else if (clusters.values().stream().anyMatch(id -> id != meant)) {
      var groups = clusters.keySet().stream().collect(Collectors.groupingBy(clusters::get));
      throw new IOException(
          "--url leads to more than one cluster, so give only the addresses of the one that you mean: "
              + groups.values().stream()
                  .map(List::toString)
                  .sorted()
                  .collect(Collectors.joining(" or ")));
    }
  }

  /** The address may be a member's alias or a balancer, so the node says which is its own. */
  private void noteUnlisted(String url) throws IOException {
    BackupReply.Self self;
    try {
      self = call(url, url, new BackupRequest.Inventory(), BackupReply.Inventory.class).self();
    } catch (Unavailable _) {
      // It is reported as silent once it is asked for its replicas.
      urls.put(url, url);
      return;
    }
    String own = self == null ? url : scheme + "://" + self.http();
    if (!urls.containsValue(own)) {
      urls.put(self == null || urls.containsKey(self.name()) ? own : self.name(), own);
    }
  }

  @Override
  public <R extends BackupReply> R call(String node, BackupRequest request, Class<R> reply)
      throws IOException {
    return call(node, requireNonNull(urls.get(node)), request, reply);
  }

  private <R extends BackupReply> R call(
      String node, String url, BackupRequest request, Class<R> reply) throws IOException {
    String path = "/v1/admin/backup/" + request.getClass().getSimpleName().toLowerCase(Locale.ROOT);

    boolean slow =
        request instanceof BackupRequest.Open
            || request instanceof BackupRequest.Move
            || request instanceof BackupRequest.Load
            || request instanceof BackupRequest.Read
            || request instanceof BackupRequest.Scan;
    Map<String, String> headers =
        Map.of(
            "Tallyhall-Cluster",
            Long.toString(cluster()),
            "Accept",
            reply == BackupReply.Page.class ? Endpoints.BINARY : "application/json");
    Call call = new Call(Call.Kind.CHANGE, "POST", path, headers, bodyOf(request));
    JsonNode answer = send(node, url, call, slow ? timeout() : SHORT_TIMEOUT);
    return answer instanceof BinaryNode page
        ? reply.cast(BackupReply.Page.read(new ByteReader(page.binaryValue())))
        : JSON.treeToValue(answer, reply);
  }

  private static JsonNode bodyOf(BackupRequest request) {
    if (request instanceof BackupRequest.Load page) {
      return new BinaryNode(page.encode());
    }
    return Api.body().setAll(JSON.<ObjectNode>valueToTree(request));
  }

  private synchronized long cluster() throws IOException {
    if (cluster == 0) {
      cluster = api.send("POST", INVENTORY, Api.body(), true).path("cluster").asLong();
    }
    return cluster;
  }

  @Override
  public void restoreToken(String name, String stored) throws IOException {
    api.send(
        "POST", "/v1/admin/backup/token", Api.body().put("name", name).put("stored", stored), true);
  }

  @Override
  public void restoreWebhook(Webhook webhook) throws IOException {
    api.send("POST", "/v1/admin/backup/webhook", Api.JSON.valueToTree(webhook), true);
  }

  @Override
  public <T> void forEach(List<T> items, int atOnce, Task<T> task) throws IOException {
    Bulk.forEach(items, atOnce, task::run);
  }

  @Override
  public Duration timeout() {
    return endpoints.timeout();
  }

  @Override
  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void pause(long millis) throws IOException {
    Api.pause(millis);
  }

  /** Returns whether the listing is complete. */
  private boolean note(JsonNode listing) {
    for (JsonNode node : listing.path("nodes")) {
      urls.put(node.path("name").asText(), scheme + "://" + node.path("http").asText());
    }
    return listing.hasNonNull("directory_leader");
  }

  private JsonNode send(String node, String url, Call call, Duration timeout) throws IOException {
    Long silentMs = silentAtMs.get(url);
    if (silentMs != null && millis() - silentMs < LOOK_AGAIN_MS) {
      throw new Unavailable(node + " did not answer in time");
    }
    CompletableFuture<AttemptResult> attempt = endpoints.attempt(url, call);
    try {
      return switch (await(attempt, url, timeout)) {
        case AttemptResult.Answered(JsonNode answer, boolean success) -> {
          if (!success) {
            Status status = Status.valueOf(answer.path("status").asText().toUpperCase(Locale.ROOT));
            throw ClusterAccess.failure(node, status, answer.path("message").asText());
          }
          yield answer;
        }
        case AttemptResult.Ticket _ -> throw new IOException(node + " gave a ticket unasked");
        case AttemptResult.NotSent(String problem, _) -> throw new Unavailable(problem);
        case AttemptResult.Lost(String problem) -> throw new Unavailable(problem);
      };
    } catch (TimeoutException | ExecutionException _) {
      attempt.cancel(true);
      if (followsMembers) {
        silentAtMs.put(url, millis());
      }
      throw new Unavailable(node + " did not answer in time");
    } catch (InterruptedException e) {
      throw Api.interrupted(e);
    }
  }

  /** A round cannot spare the whole timeout for a machine that has died under a slow call. */
  private AttemptResult await(
      CompletableFuture<AttemptResult> attempt, String url, Duration timeout)
      throws TimeoutException, ExecutionException, InterruptedException {
    long deadlineMs = millis() + timeout.toMillis();
    while (followsMembers && deadlineMs - millis() > SHORT_TIMEOUT.toMillis()) {
      try {
        return attempt.get(LOOK_AGAIN_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        var probe =
            endpoints.attempt(
                url, new Call(Call.Kind.READ, "POST", INVENTORY, Map.of(), Api.body()));
        try {
          probe.get(SHORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
          probe.cancel(true);
        }
      }
    }
    return attempt.get(deadlineMs - millis(), TimeUnit.MILLISECONDS);
  }
}
