package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's backup and restore, on real processes with TLS and tokens. */
@ExtendWith(ProcessCluster.Shared.class)
class BackupCommandsTest {
  private static final int BATCH = 200;
  private static final int CALLERS = 3;
  private static final long LIMIT = 1_000_000_000;

  @TempDir Path dir;
  private final AtomicInteger sent = new AtomicInteger();
  private final Queue<Integer> acknowledged = new ConcurrentLinkedQueue<>();

  @Test
  void backupsUnderLoadAndSplitsRestoreIntoALargerClusterWithEveryKey() throws Exception {
    Path backup = dir.resolve("backup");
    Set<Integer> required;
    String appToken;
    try (ProcessCluster old = start("old", 3);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      caller(old, "old", adminToken("old")).putLimit("hot", "tokens", LIMIT);
      appToken = newToken(old, "old");
      Http http = caller(old, "old", adminToken("old"));
      AtomicBoolean loading = new AtomicBoolean(true);
      List<Future<?>> work = new ArrayList<>();
      try {
        for (int i = 0; i < CALLERS; i++) {
          work.add(threads.submit(() -> charge(http, loading)));
        }
        ProcessCluster.await("there are keys", () -> acknowledged.size() > 10 * BATCH);
        work.add(threads.submit(() -> run(old, "old", "split hot 4").ok()));
        run(old, "old", "backup " + backup).ok();
        assertOwnerOnly(backup);
        for (Path path : withItsFiles(backup)) {
          Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        required = new HashSet<>(acknowledged);
        work.add(threads.submit(() -> run(old, "old", "split hot 12").ok()));
        assertThat(run(old, "old", "backup " + backup).ok()).startsWith("backed up ");
        assertOwnerOnly(backup);
      } finally {
        loading.set(false);
      }
      for (Future<?> each : work) {
        each.get();
      }
      assertThat(run(old, "old", "restore " + backup).err()).contains("restore into a new cluster");
    }
    assertThat(
            CommandResult.against(
                    "http://127.0.0.1:" + ProcessCluster.freePorts(1), "restore --check " + backup)
                .ok())
        .contains("is sound", "--before picks one");

    try (ProcessCluster fresh = start("fresh", 4)) {
      assertAnUnfinishedRestoreShows(fresh, appToken);
      Path work =
          Files.writeString(
              dir.resolve("work.csv"), "workspace,key,tokens,time\nlate,k,7," + Instant.now());
      Path limits =
          Files.writeString(
              dir.resolve("limits.csv"), "workspace,name,limit,period\nlate,tokens,9,lifetime");
      Path changes =
          Files.writeString(
              dir.resolve("changes.csv"),
              "op,workspace,name,key,amount,time\ngrant,late,tokens,g,3," + Instant.now());
      assertThat(
              run(
                      fresh,
                      "fresh",
                      "restore %s --work %s --limits %s --changes %s --accept-guesses"
                          .formatted(backup, work, limits, changes))
                  .ok())
          .contains("what was decided after", "keys billed: 1", "their bills are guesses");
      Http app = caller(fresh, "fresh", appToken);
      ProcessCluster.await(
          "the old token works", () -> app.get("/v1/workspaces/hot/usage").code() == 200);
      app.usage("late").with("/usage/0/used", "7").with("/usage/0/limit", "12");
      Set<Integer> replayed = resendAll(app);
      assertThat(replayed.containsAll(required)).isTrue();
      app.usage("hot")
          .with("/usage/0/used", Integer.toString(replayed.size()))
          .with("/usage/0/limit", Long.toString(LIMIT));
      app.charge("hot", "rest", LIMIT - replayed.size()).expect(200, "allowed");
      var denial = app.charge("hot", "more", 1).expect(429, "denied");
      assertThat(denial.headers().firstValueAsLong("Tallyhall-Epoch").orElse(0)).isPositive();
      assertThat(run(fresh, "fresh", "backup " + backup).err()).contains("another cluster");
    }
  }

  @Test
  void badInputIsRefusedAndHarmsNoNode(ProcessCluster cluster) throws IOException {
    Files.writeString(dir.resolve("notes.txt"), "mine");
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    assertThat(CommandResult.against(cluster.url(0), "backup " + dir).err()).contains("notes.txt");
    assertThat(Files.getPosixFilePermissions(dir)).contains(PosixFilePermission.OTHERS_READ);
    assertThat(CommandResult.against(cluster.url(0), "backup " + dir + " --mb-per-s 0").code())
        .isEqualTo(2);
    assertThat(CommandResult.against(cluster.url(0), "backup " + dir + " --keep-hours -1").code())
        .isEqualTo(2);
    assertThat(CommandResult.against(cluster.url(0), "restore " + dir).err())
        .contains("no finished backup");
    assertThat(CommandResult.against(cluster.url(0), "restore " + dir.resolve("typo")).err())
        .contains("not a folder");
    assertThat(dir.resolve("typo")).doesNotExist();

    Http http = cluster.http(0);
    http.post("/v1/admin/backup/restore", "{'command':'AAAA'}").expectInvalid("command");
    http.post("/v1/admin/backup/barrier", "{'position':null}").expectInvalid("position");
    http.post("/v1/admin/backup/read", "{'export':1}").expectInvalid("page");
    http.post("/v1/admin/backup/read", "{'export':1,'page':0}").expect(404, "not_found");
    http.post("/v1/admin/backup/token", "{'name':'x','stored':'1'}").expectInvalid("stored");
    http.post("/v1/admin/backup/inventory", "{}").expect(200, "ok");
  }

  private static void assertOwnerOnly(Path folder) throws IOException {
    for (Path path : withItsFiles(folder)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("the mode of %s", path)
          .endsWith("------");
    }
  }

  private static List<Path> withItsFiles(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }

  /** Takes the first step of a restore, and no more. */
  private void assertAnUnfinishedRestoreShows(ProcessCluster fresh, String oldToken)
      throws Exception {
    Http admin = caller(fresh, "fresh", adminToken("fresh"));
    admin.post("/v1/admin/backup/mark", "{'restore':1,'step':'BEGUN'}").expect(200, "ok");
    ProcessCluster.await("it is not ready", () -> !admin.isReady());
    Http app = caller(fresh, "fresh", oldToken);
    app.once("GET", "/v1/workspaces/hot/usage", new byte[0]).expect(503, "busy");
    CommandResult status = run(fresh, "fresh", "status");
    assertThat(status.out()).startsWith("restoring");
    assertThat(status.code()).isOne();
  }

  private void charge(Http http, AtomicBoolean loading) {
    while (loading.get()) {
      int first = sent.getAndAdd(BATCH);
      JsonNode answers = batch(http, first, "");
      for (int i = 0; i < BATCH; i++) {
        if (answers.path(i).path("status").asText().equals("allowed")) {
          acknowledged.add(first + i);
        }
      }
    }
  }

  /** Returns the keys that replay. All others must be too old. */
  private Set<Integer> resendAll(Http http) throws InterruptedException {
    String firstSent = ",'first_sent_at':'%s'".formatted(Instant.now().minusSeconds(3_600));
    Set<Integer> replayed = new HashSet<>();
    for (int first = 0; first < sent.get(); first += BATCH) {
      int from = first;
      ProcessCluster.await(
          "a batch is decided",
          () -> {
            JsonNode answers = batch(http, from, firstSent);
            boolean decided = true;
            for (int i = 0; i < BATCH; i++) {
              String status = answers.path(i).path("status").asText();
              if (status.equals("allowed")) {
                assertThat(answers.path(i).path("replayed").asBoolean()).isTrue();
                replayed.add(from + i);
              } else {
                assertThat(status).isIn("too_old", "busy", "moving", "unknown");
                decided &= status.equals("too_old");
              }
            }
            return decided;
          });
    }
    return replayed;
  }

  private static JsonNode batch(Http http, int first, String fields) {
    String requests =
        IntStream.range(first, first + BATCH)
            .mapToObj(
                key ->
                    "{'op':'charge','workspace':'hot','key':'k%d','amounts':{'tokens':1}%s}"
                        .formatted(key, fields))
            .collect(Collectors.joining(","));
    return http.post("/v1/batch", "{'requests':[" + requests + "]}").json().path("answers");
  }

  private ProcessCluster start(String name, int nodes) throws Exception {
    CertificateAuthority.issue(secrets(name), List.of(), List.of());
    return ProcessCluster.start(
        dir.resolve(name), nodes, "--credentials=" + secrets(name).resolve("node"));
  }

  private Http caller(ProcessCluster cluster, String name, String token) throws IOException {
    var trust = (JdkSslContext) LinkSettings.trusting(secrets(name).resolve("ca.pem"));
    HttpClient https = Http.builder().sslContext(trust.context()).build();
    return new Http(https, cluster.url(0), List.of()).header("Authorization", "Bearer " + token);
  }

  private CommandResult run(ProcessCluster cluster, String name, String line) {
    return CommandResult.against(
        cluster.url(0),
        "%s --ca %s --token-file %s"
            .formatted(
                line, secrets(name).resolve("ca.pem"), secrets(name).resolve("admin.token")));
  }

  /** A new leader of the directory can leave the command in doubt, so each try takes a new name. */
  private String newToken(ProcessCluster cluster, String name) throws InterruptedException {
    List<CommandResult> tries = new ArrayList<>();
    ProcessCluster.await(
        "a token is made",
        () -> {
          tries.add(
              run(cluster, name, "tokens create app" + tries.size() + " --scopes decide,admin"));
          return tries.getLast().code() == 0;
        });
    return tries.getLast().out().strip();
  }

  private String adminToken(String name) throws IOException {
    return Files.readString(secrets(name).resolve("admin.token")).strip();
  }

  private Path secrets(String name) {
    return dir.resolve(name + "-secrets");
  }
}
