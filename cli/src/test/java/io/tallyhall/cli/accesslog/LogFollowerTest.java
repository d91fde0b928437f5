package io.tallyhall.cli.accesslog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogFollowerTest {
  private static final JsonMapper JSON = new JsonMapper();

  /** Later than any state folder's beginning. */
  private static final String LATER = "4000000000.123";

  private final List<ObjectNode> sent = new ArrayList<>();
  private final Set<String> billed = new HashSet<>();
  private final List<String> notices = new ArrayList<>();
  private volatile Function<ObjectNode, String> statusOf = _ -> "committed";
  private Path folder;
  private Path log;
  private LogFollower follower;
  private long mostWaitingBytes = LogFollower.MOST_WAITING_BYTES;
  private int written;
  private @Nullable String outage;

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    folder = temporary;
    log = Files.createFile(folder.resolve("access.log"));
    follower = open();
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
  }

  private LogFollower open() throws IOException {
    var listing = new LogListing(log, List.of(folder.resolve("old-*")));
    var cluster =
        new Biller.Cluster() {
          @Override
          public Biller.Reply send(List<ObjectNode> requests) {
            return answer(requests);
          }

          @Override
          public Biller.Contact reach(long epoch) {
            return new Biller.Contact(epoch, outage);
          }
        };
    return new LogFollower(
        listing, folder.resolve("state"), mostWaitingBytes, cluster, notices::add);
  }

  /** Closing writes nothing, so it is as good as a kill. */
  private void restart() throws IOException {
    follower.close();
    follower = open();
  }

  private synchronized Biller.Reply answer(List<ObjectNode> requests) {
    List<JsonNode> answers = new ArrayList<>();
    for (ObjectNode request : requests) {
      sent.add(request);
      String status = statusOf.apply(request);
      if (status.equals("committed")) {
        billed.add(request.path("key").asText());
      }
      answers.add(JSON.createObjectNode().put("status", status));
    }
    return new Biller.Reply(answers, false);
  }

  private void poll() throws Exception {
    follower.read(false);
    follower.bill();
  }

  private LogFollower.Totals catchUp() throws Exception {
    return follower.catchUp(Duration.ofMinutes(1));
  }

  private static String line(String id, String time, String workspace) {
    return "{'id':'%s','time':'%s','workspace':'%s','amounts':{'t':'5'}}\n"
        .formatted(id, time, workspace)
        .replace('\'', '"');
  }

  private String lines(int count) {
    var text = new StringBuilder();
    for (int i = 0; i < count; i++) {
      text.append(line("r" + written++, LATER, "acme"));
    }
    return text.toString();
  }

  private static void append(Path file, String text) throws IOException {
    Files.writeString(file, text, CREATE, APPEND);
  }

  private Path beside(String suffix) {
    return folder.resolve("access.log" + suffix);
  }

  private static Path quiet(Path file) throws IOException {
    return Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(60)));
  }

  private static Path gzip(Path file) throws IOException {
    Path packed = Path.of(file + ".gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(file, out);
    }
    Files.delete(file);
    return quiet(packed);
  }

  private List<JsonNode> rejected() throws IOException {
    Path file = folder.resolve("state/rejected.jsonl");
    return Files.exists(file)
        ? JSON.readerFor(JsonNode.class).<JsonNode>readValues(Files.readAllBytes(file)).readAll()
        : List.of();
  }

  private void assertEachLineWasSentOnce() throws IOException {
    assertThat(billed).hasSize(written);
    assertThat(sent).hasSize(written);
    assertThat(rejected()).isEmpty();
  }

  @Test
  void aLaterRunGoesOnWhereTheLastOneStopped() throws Exception {
    append(log, lines(2_500));
    follower.read(false);
    restart();
    append(log, lines(3));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(2_503, 0, true));
    assertEachLineWasSentOnce();
    assertThat(folder.resolve("state/waiting")).isEmptyDirectory();
  }

  @Test
  void aBatchThatTheCursorsHadNotPassedIsReadAgain() throws Exception {
    Path progress = folder.resolve("state/progress.json");
    Path before = Files.createLink(folder.resolve("before"), progress);
    append(log, lines(3));
    follower.read(false);
    Files.move(before, progress, REPLACE_EXISTING);
    restart();
    catchUp();

    assertEachLineWasSentOnce();
  }

  @Test
  void itFollowsSeveralRotationsOfEveryKindThatCameWhileItWasDown() throws Exception {
    append(log, lines(3));
    poll();
    append(log, lines(3));
    gzip(Files.move(log, beside(".3")));
    append(log, lines(3));
    Files.copy(log, beside("-20270110"));
    Files.writeString(log, lines(30));
    Files.move(log, folder.resolve("old-1"));
    append(log, lines(3));
    Files.move(log, beside(".old"));
    append(log, lines(3));
    restart();
    catchUp();
    catchUp();

    assertEachLineWasSentOnce();
  }

  @Test
  void aProxyMayGoOnWritingToTheRenamedFile() throws Exception {
    append(log, lines(3));
    quiet(Files.move(log, beside(".1")));
    poll();
    append(beside(".1"), lines(3));
    poll();
    Files.delete(beside(".1"));
    poll();

    assertEachLineWasSentOnce();
  }

  @Test
  void aCopyIsNotReadWhileItIsBeingMade() throws Exception {
    append(log, lines(100));
    poll();
    Files.write(beside(".1"), Arrays.copyOf(Files.readAllBytes(log), 1_000));
    poll();
    append(log, lines(3));
    Files.copy(log, beside(".1"), REPLACE_EXISTING);
    Files.writeString(log, lines(200));
    poll();

    assertEachLineWasSentOnce();
  }

  @Test
  void aCopyThatLacksTheLastLinesIsHardlyReadAgain() throws Exception {
    for (int i = 0; i < 50; i++) {
      append(log, lines(10));
      poll();
    }
    append(log, lines(1));
    quiet(Files.copy(log, beside(".1")));
    append(log, lines(1));
    Path copy = Files.move(beside(".1"), folder.resolve("hidden"));
    poll();
    Files.move(copy, beside(".1"));
    Files.writeString(log, "");
    poll();
    poll();

    assertThat(billed).hasSize(written);
    assertThat(sent).hasSizeLessThan(written + 20);
    assertThat(rejected()).isEmpty();
  }

  @Test
  void aLogThatAPowerCutShortenedLosesNoLaterLine() throws Exception {
    String kept = lines(5);
    append(log, kept + lines(5));
    poll();
    Files.writeString(log, kept + "\0".repeat(20_000) + lines(500));
    catchUp();

    assertThat(billed).hasSize(written);
    assertThat(rejected()).isEmpty();
  }

  @Test
  void logsThatBeginAlikeAreToldApart() throws Exception {
    append(log, "\n" + lines(5));
    poll();
    Files.move(log, beside(".1"));
    append(log, "\n" + lines(5));
    poll();
    poll();

    assertEachLineWasSentOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aHalfWrittenLineWaitsForItsEnd(int before) throws Exception {
    append(log, lines(before));
    String line = lines(1);
    append(log, line.substring(0, 20));
    assertThat(catchUp().isComplete()).isFalse();
    assertThat(billed).hasSize(before);
    append(log, line.substring(20));
    poll();

    assertEachLineWasSentOnce();
  }

  @Test
  void theEndOfARotatedFileIsBilledOrNamedOnce() throws Exception {
    append(beside(".1"), lines(2).strip());
    append(beside(".2"), lines(1) + "{\"id\":");
    catchUp();
    gzip(beside(".2"));
    catchUp();

    assertThat(billed).hasSize(3);
    assertThat(rejected()).singleElement().asString().contains("ends within a line", "id");
  }

  @Test
  void aLogThatGoesWithoutACopyIsNamed() throws Exception {
    append(log, lines(2));
    poll();
    Files.writeString(log, lines(1));
    poll();
    poll();

    assertThat(billed).hasSize(3);
    assertThat(rejected()).singleElement().asString().contains("no copy was found");
  }

  @Test
  void aFileThatCannotBeUnpackedIsNamedOnce() throws Exception {
    append(beside(".1"), lines(2));
    Path packed = gzip(beside(".1"));
    Files.write(packed, Arrays.copyOf(Files.readAllBytes(packed), (int) Files.size(packed) - 4));
    append(beside(".2.xz"), "x");
    append(beside(".3.gz"), "x");
    catchUp();
    catchUp();

    assertThat(billed).isEmpty();
    assertThat(rejected()).hasSize(3);
  }

  @Test
  void aLaterPartOfAGzippedFileIsNotPassedOverIfItsHeaderIsDamaged() throws Exception {
    append(beside(".1"), lines(2));
    Path packed = gzip(beside(".1"));
    byte[] part = Files.readAllBytes(packed);
    part[0]++;
    Files.write(packed, part, APPEND);

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(0, 1, true));
  }

  @Test
  void theLogItselfMayBeGzippedAndGrow() throws Exception {
    for (int i = 0; i < 3; i++) {
      try (var out = new GZIPOutputStream(Files.newOutputStream(log, APPEND))) {
        out.write(lines(2).getBytes(UTF_8));
      }
      poll();
      assertThat(billed).hasSize(written);
    }
    Files.move(log, beside(".1"));
    catchUp();

    assertEachLineWasSentOnce();
  }

  @Test
  void aNamesakeIsReadIfAnyLineIsALogsAndOtherwiseNamedOnce() throws Exception {
    append(beside(".old"), "\nbad\n" + lines(2));
    append(beside(".zst"), "x");
    for (int i = 0; i < 2; i++) {
      append(beside(".errors"), "not a log\n");
      catchUp();
      restart();
    }

    assertThat(billed).hasSize(2);
    assertThat(rejected())
        .map(each -> each.path("file").asText().substring(log.toString().length()))
        .containsExactlyInAnyOrder(".old", ".zst", ".errors");
  }

  @Test
  void aFolderOfTheLastReleaseGoesOnAndReadsWhatThatSkipped() throws Exception {
    append(beside(".2"), lines(2));
    catchUp();
    append(beside(".1"), lines(2));
    Path file = folder.resolve("state/progress.json");
    ObjectNode progress = (ObjectNode) JSON.readTree(file.toFile());
    progress.put("version", 1).retain("version", "batches", "readThroughMs", "cursors");
    for (LogListing.Found found : new LogListing(log, List.of()).list()) {
      progress.withArray("/cursors/0/finishedFiles").add(found.stamp());
    }
    Files.writeString(file, progress.toString());
    restart();
    catchUp();

    assertEachLineWasSentOnce();
  }

  @Test
  void aCopyOfALineSaysHowOldItIsThoughOneScanReadsBoth() throws Exception {
    append(log, line("a", LATER, "w") + line("b", LATER, "w") + line("a", LATER, "w"));
    catchUp();

    assertThat(sent)
        .map(call -> call.path("first_sent_at").asText().startsWith("2096"))
        .containsExactly(false, false, true);
  }

  @Test
  void ofTheLastInstantThatWasReadOnlyACopyIsOld() throws Exception {
    String instant = Instant.ofEpochMilli(ForgetfulCluster.nextMillisecond()).toString();
    append(log, line("a", instant, "w"));
    catchUp();
    append(log, line("b", instant, "w") + line("a", instant, "w"));
    ForgetfulCluster.nextMillisecond();
    sent.clear();
    restart();
    catchUp();

    assertThat(sent)
        .map(call -> call.path("first_sent_at").asText().equals(instant))
        .containsExactly(false, true);
  }

  @Test
  void aLineFromAFastClockIsAsOldAsItsFileShows() throws Exception {
    append(log, line("a", "2026-01-01T08:00:00Z", "w") + line("b", "2026-01-01T09:00:00Z", "w"));
    Files.setLastModifiedTime(log, FileTime.from(Instant.parse("2026-01-01T00:00:00Z")));
    catchUp();

    assertThat(sent)
        .map(call -> call.path("first_sent_at").asText())
        .containsExactly("2025-12-31T23:00:00Z", "2026-01-01T00:00:00Z");
  }

  @Test
  void noBatchWaitsForAWorkspaceThatHasJustBeenRefused() throws Exception {
    statusOf = call -> call.path("workspace").asText().equals("lost") ? "busy" : "committed";
    append(log, line("first", LATER, "lost"));
    poll();
    append(log, line("second", LATER, "lost") + lines(1));
    poll();
    follower.stopSending();

    assertThat(billed).hasSize(1);
    assertThat(sent).noneMatch(call -> call.path("key").asText().startsWith("second"));
  }

  @Test
  void aRestoreBringsBackNoLineThatAShorterRetentionMayHaveForgotten() throws Exception {
    var restored = new ForgetfulCluster();
    restored.restore(0);
    for (int hours : new int[] {25, 23}) {
      append(log, line("h" + hours, Instant.now().minus(Duration.ofHours(hours)).toString(), "w"));
    }
    var listing = new LogListing(log, List.of());
    try (var anew =
        new LogFollower(listing, folder.resolve("new"), mostWaitingBytes, restored, notices::add)) {
      assertThat(anew.catchUp(Duration.ofMinutes(1))).isEqualTo(new LogFollower.Totals(1, 1, true));
    }
    assertThat(restored.bills()).singleElement().asString().startsWith("h23@");
  }

  @Test
  void noLineGrowsOldWhileNoNodeServes() throws Exception {
    outage = "cannot reach it";
    append(log, lines(1));
    poll();

    assertThat(sent).isEmpty();
    assertThat(notices).singleElement().asString().contains(outage);
    assertThat(folder.resolve("state/waiting/000000000001.json"))
        .content()
        .doesNotContain("first_sent_at");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "GET / 200|JSON",
        "[]|JSON object",
        "{'time':1800000000,'DownstreamStatus':429,'OriginStatus':0,'ServiceAddr':'a'}|settings for Traefik",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':1}} x|JSON",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':1,'t':0}}|each field once",
        "{'id':'a','time':1800000000,'workspace':'w','subjet':'s','amounts':{'t':1}}|only the fields",
        "{'id':'','time':1800000000,'workspace':'w','amounts':{'t':1}}|id is required",
        "{'id':'a','time':'today','workspace':'w','amounts':{'t':1}}|time must",
        "{'id':'a','time':1800000000,'amounts':{'t':1}}|workspace is required",
        "{'id':'a','time':1800000000,'workspace':'w'}|amounts must",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':'5, 7'}}|whole number",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':-1}}|whole number",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':1.5}}|whole number",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':9007199254740992}}|t must",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':1},'labels':{'m':'\\ud800'}}|labels.m",
        "{'id':'a','time':1800000000,'workspace':'w','amounts':{'t':1},'labels':{'a b':'c'}}|name in labels",
        "{'id':'\\ud800','time':1800000000,'workspace':'w','amounts':{'t':1}}|id must",
        "{'time':1800000000,'workspace':'w','refund':'\\ud800'}|refund must",
        "{'id':'a','time':1800000000,'workspace':'é','amounts':{'t':1}}|UTF-8"
      })
  void aBadLineIsNamedAndHoldsUpNoOther(String line, String cause) throws Exception {
    append(log, lines(1));
    long offset = Files.size(log);
    Files.writeString(log, line.replace('\'', '"') + "\n" + lines(1), ISO_8859_1, APPEND);

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(2, 1, true));
    assertThat(rejected().getFirst().path("why").asText()).contains(cause);
    assertThat(notices).singleElement().asString().contains(log + " at byte " + offset, cause);
  }

  @Test
  void aTimeWithoutQuotesMayEndInZeros() throws Exception {
    append(log, line("a", "TIME", "acme").replace("\"TIME\"", "1800000000.000"));
    catchUp();

    assertThat(billed).containsExactly("a@1800000000000");
  }

  @ParameterizedTest
  @CsvSource({"mistyped.log, there is no file", "mistyped/access.log, there is no folder"})
  void aWrongPathIsRefusedThoughTheStateFolderHasBeenMade(String path, String cause)
      throws Exception {
    Path made = Files.createDirectory(folder.resolve("made"));
    var listing = new LogListing(folder.resolve(path), List.of());

    assertThatThrownBy(() -> new LogFollower(listing, made, 1, this::answer, notices::add))
        .hasMessageContaining(cause);
    assertThat(made).isEmptyDirectory();
  }

  @Test
  void aFolderIsNoGlobOfRotatedFiles() {
    assertThatThrownBy(() -> new LogListing(log, List.of(folder)))
        .hasMessageContaining("is a folder; name the files");
  }

  @Test
  void aHugeLineTakesLittleRoom() throws Exception {
    append(log, "x".repeat(4 << 20) + "\n" + lines(1));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(1, 1, true));
    assertThat(folder.resolve("state/rejected.jsonl")).content(UTF_8).hasSizeLessThan(20_000);
  }

  @Test
  void whatEnvoyAndEditorsWriteIsRead() throws Exception {
    String text =
        """
        \uFEFF{'id':'a/b','time':'2027-01-10T01:02:03.456Z','workspace':'w','subject':'ann','amounts':{'t':7,'u':null},'labels':{'model':'m','none':''}}\r
        \r
        {'id':'b','time':'2027-01-10T01:02:03.456Z','workspace':'w','subject':null,'amounts':{'t':'-'}}
        {'time':'2027-01-10T01:02:03.456Z','workspace':'w','refund':null}
        {'time':'2027-01-10T01:02:03.456Z','workspace':'w','refund':'k'}
        """;
    append(log, text.replace('\'', '"'));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(2, 0, true));
    assertThat(sent.getFirst().toString().replace('"', '\''))
        .contains("'subject':'ann'", "'amounts':{'t':7}", "'labels':{'model':'m'}");
    assertThat(sent.getLast().toString().replace('"', '\''))
        .isEqualTo("{'op':'refund','workspace':'w','key':'k'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'DownstreamStatus':429,'OriginStatus':0,'ServiceAddr':'a','downstream_X-Retry-In':'1m'|1",
        "'DownstreamStatus':429,'OriginStatus':0,'ServiceAddr':'a','downstream_X-Retry-In':'1m','downstream_Tallyhall-Served':'true'|0",
        "'DownstreamStatus':429,'OriginStatus':502,'ServiceAddr':'a','downstream_X-Retry-In':'1m'|1",
        "'DownstreamStatus':429,'OriginStatus':429,'ServiceAddr':'a'|0",
        "'DownstreamStatus':502,'OriginStatus':502,'ServiceAddr':'a'|0",
        "'DownstreamStatus':0,'OriginStatus':0,'ServiceAddr':'a'|0",
        "'DownstreamStatus':429,'ServiceAddr':'a'|0",
        "'DownstreamStatus':429,'OriginStatus':0|0"
      })
  void traefiksLineRefundsOnlyWhatWasNeverSent(String outcome, int refunds) throws Exception {
    String rest = "'request_Tallyhall-Workspace':'w','request_Tallyhall-Key':'k','msg':''";
    append(
        log, "{'time':'2027-01-10T01:02:03Z',%s,%s}\n".formatted(outcome, rest).replace('\'', '"'));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(refunds, 0, true));
    assertThat(sent)
        .map(call -> call.toString().replace('"', '\''))
        .allMatch("{'op':'refund','workspace':'w','key':'k'}"::equals);
  }

  @ParameterizedTest
  @CsvSource({"released, release", "mismatch, release refund", "conflict, release refund"})
  void aWithdrawalClosesAnUnusedKeyAndRefundsAnother(String status, String ops) throws Exception {
    statusOf = call -> call.path("op").asText().equals("release") ? status : "refunded";
    append(
        log,
        "{'time':1700000000,'workspace':'w','subject':'s','withdraw':'a'}\n".replace('\'', '"'));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(1, 0, true));
    assertThat(sent).map(call -> call.path("op").asText()).containsExactly(ops.split(" ", -1));
    assertThat(sent).allMatch(call -> call.path("key").asText().endsWith("/s/a"));
    assertThat(sent.getFirst().path("first_sent_at").asText()).isEqualTo("2023-11-14T22:13:20Z");
  }

  @Test
  void theWithdrawalOfADenialIsNoRejection() throws Exception {
    statusOf = call -> call.path("op").asText().equals("release") ? "mismatch" : "conflict";
    append(log, "{'time':1700000000,'workspace':'w','withdraw':'a'}\n".replace('\'', '"'));

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(1, 0, true));
  }

  @Test
  void aRepeatedIdDodgesNoBillAndARepeatedLineMakesNone() throws Exception {
    String first = line("same", "1800000000.001", "acme");
    append(log, first + line("same", "1800000000.002", "acme") + first);
    catchUp();

    assertThat(billed).containsExactlyInAnyOrder("same@1800000000001", "same@1800000000002");
  }

  @Test
  void aStalledWorkspaceHoldsUpNoOther() throws Exception {
    statusOf = call -> call.path("workspace").asText().equals("lost") ? "busy" : "committed";
    for (int i = 0; i < 30; i++) {
      append(log, line("lost" + i, LATER, "lost") + lines(1));
      poll();
      assertThat(billed).hasSize(written);
    }
    assertThat(follower.catchUp(Duration.ofMillis(1)).isComplete()).isFalse();
    statusOf = _ -> "committed";
    restart();
    catchUp();

    assertThat(billed).hasSize(60);
  }

  @Test
  void onlyALineThatMayHaveBeenBilledGrowsOld() throws Exception {
    append(log, line("busy", LATER, "w") + line("unknown", LATER, "w"));
    append(log, line("before-the-state-folder", "1700000000", "w"));
    statusOf = call -> call.path("key").asText().startsWith("unknown") ? "unknown" : "busy";
    poll();
    List<String> first = sent.stream().map(call -> call.path("first_sent_at").asText()).toList();
    Thread.sleep(5);
    restart();
    sent.clear();
    statusOf =
        call -> first.contains(call.path("first_sent_at").asText()) ? "too_old" : "committed";
    catchUp();

    assertThat(first.getLast()).isEqualTo("2023-11-14T22:13:20Z");
    assertThat(billed).containsExactly("busy@4000000000123");
    assertThat(rejected())
        .allMatch(each -> each.path("why").asText().startsWith("too_old") && each.has("line"))
        .map(each -> each.path("key").asText())
        .containsExactly("unknown@4000000000123", "before-the-state-folder@1700000000000");
  }

  @Test
  void aLineIsDatedOnDiskBeforeItIsSent() throws Exception {
    append(log, lines(1));
    statusOf =
        _ -> {
          throw new IllegalStateException("killed");
        };
    assertThatThrownBy(this::poll).hasMessage("killed");
    Thread.sleep(5);
    statusOf = _ -> "committed";
    restart();
    catchUp();

    assertThat(sent).hasSize(2).containsOnly(sent.getFirst());
  }

  @Test
  void atItsBoundItLeavesLinesInTheLog() throws Exception {
    mostWaitingBytes = 1;
    restart();
    statusOf = _ -> "busy";
    append(log, lines(3_000));
    poll();
    poll();
    try (var waiting = Files.list(folder.resolve("state/waiting"))) {
      assertThat(waiting).hasSize(1);
    }
    statusOf = _ -> "committed";

    assertThat(catchUp()).isEqualTo(new LogFollower.Totals(3_000, 0, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void noMixOfWritesRotationsAndRestartsLosesALine(int seed) throws Exception {
    var random = new Random(seed);
    statusOf = _ -> List.of("committed", "busy", "unknown").get(sent.size() % 7 % 3);
    for (int step = 0; step < 100; step++) {
      String text = lines(1 + random.nextInt(5));
      int cut = random.nextInt(text.length());
      append(log, text.substring(0, cut));
      if (random.nextInt(3) == 0) {
        poll();
      }
      append(log, text.substring(cut));
      Path next = beside("." + step);
      switch (random.nextInt(12)) {
        case 0 -> Files.move(log, next);
        case 1 -> gzip(Files.move(log, next));
        case 2 -> {
          quiet(Files.copy(log, next));
          Files.writeString(log, "");
        }
        case 3 -> restart();
        default -> {}
      }
    }
    statusOf = _ -> "committed";
    catchUp();

    assertThat(billed).hasSize(written);
    assertThat(rejected()).isEmpty();
  }
}
