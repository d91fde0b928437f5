package io.tallyhall.cli.accesslog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.cli.accesslog.ForgetfulCluster.Health;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever befalls the files, the command and the cluster, each line is billed once or named. */
class RandomRotationTest {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int FOLDER_BYTES = 30_000;

  private final ForgetfulCluster cluster = new ForgetfulCluster();
  private final List<String> good = new ArrayList<>();
  private final List<String> bad = new ArrayList<>();
  private final Set<String> onlyInDamagedFiles = new HashSet<>();
  private final List<Path> damaged = new ArrayList<>();
  private final List<JsonNode> rejected = new ArrayList<>();
  private final Thread own = Thread.currentThread();
  private Random random = new Random(0);
  private Path folder;
  private Path log;
  private Path state;
  private LogFollower follower;
  private @Nullable Path copyOfState;
  private @Nullable Path leftFolder;
  private boolean rotatesInAScan;
  private int numbered;
  private int names;

  /** Quiet files are read at once, so the test needs no waiting. */
  private Instant changedAt = Instant.now().minus(Duration.ofHours(1));

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("rotation.seeds", 12));
  }

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    folder = temporary;
    log = Files.createFile(folder.resolve("log"));
    state = folder.resolve("state");
    follower = open();
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLineIsBilledOnceOrNamed(int seed) throws Exception {
    random = new Random(seed);
    boolean forgets = seed % 2 == 0;
    // Reading all logs again would make up for a file that had been skipped.
    int kinds = seed % 4 < 2 ? 22 : 24;
    for (int step = 0; step < 120; step++) {
      switch (random.nextInt(kinds)) {
        case 0, 1 -> rotateByNumber();
        case 2 -> quiet(Files.move(log, newName()));
        case 3 -> copyAndTruncate();
        case 4 -> compress(seed % 3 == 0 && random.nextBoolean());
        case 5 -> restart();
        case 6, 7 -> cluster.health = Health.values()[random.nextInt(Health.values().length)];
        case 8 -> cluster.health = Health.WELL;
        case 9, 10, 11 -> rotatesInAScan = true;
        case 22 -> restoreTheCluster();
        case 23 -> takeOrUseACopyOfTheState();
        case 12 -> forgetIf(forgets);
        case 13, 14, 15 -> poll();
        default -> write();
      }
      Files.write(log, new byte[0], CREATE, APPEND);
    }
    cluster.health = Health.WELL;
    restart();
    int namedBefore = collectRejections();
    LogFollower.Totals totals = follower.catchUp(Duration.ofMinutes(1));

    assertThat(totals.isComplete()).isTrue();
    assertThat(totals.rejected()).isEqualTo(collectRejections() - namedBefore);
    assertThat(cluster.bills()).doesNotHaveDuplicates().isSubsetOf(good);
    assertThat(named("file")).containsAll(damaged.stream().map(Path::toString).toList());
    assertThat(bad)
        .allMatch(line -> named("line").contains(line) || onlyInDamagedFiles.contains(line));
    Set<String> settled = new HashSet<>(cluster.bills());
    settled.addAll(forgets ? named("key") : Set.of());
    settled.addAll(onlyInDamagedFiles);
    assertThat(settled).containsAll(good);
  }

  @Test
  void aRotationWhileTheOldestFileIsReadSkipsNoOther() throws Exception {
    Files.writeString(log, line("bad", 1, "1.5") + "\n");
    for (int i = 0; i < 3; i++) {
      writeGoodLine();
      rotateByNumber();
    }
    rotatesInAScan = true;

    assertThat(follower.catchUp(Duration.ofMinutes(1)).isComplete()).isTrue();
    assertThat(rotatesInAScan).isFalse();
    assertThat(cluster.bills()).containsExactlyInAnyOrderElementsOf(good);
  }

  @Test
  void aRestoreGetsTheLinesThatItLacksAndManyOldOnesAreNamedTogether() throws Exception {
    for (int i = 0; i < 150; i++) {
      writeGoodLine();
    }
    follower.catchUp(Duration.ofMinutes(1));
    cluster.forgetAllKeys();
    writeGoodLine();
    writeGoodLine();
    follower.catchUp(Duration.ofMinutes(1));
    cluster.restore(151);
    follower.catchUp(Duration.ofMinutes(1));
    collectRejections();

    assertThat(cluster.bills()).isEqualTo(good);
    assertThat(named("why")).singleElement().asString().contains("too_old", "149 more");
  }

  @Test
  void anEarlierFolderBillsNothingTwice() throws Throwable {
    goBackToAnEarlierFolder(() -> {});

    assertThat(cluster.bills()).isEqualTo(good);
    assertThat(named("key")).containsExactlyElementsOf(good);
  }

  @Test
  @ExpectedToFail("without its note, an earlier folder looks like a command that was down")
  void anEarlierFolderBillsNothingTwiceThoughTheLogHasNoNote() throws Throwable {
    goBackToAnEarlierFolder(() -> Files.delete(folder.resolve(".log.bill-log")));

    assertThat(cluster.bills()).doesNotHaveDuplicates();
  }

  private void goBackToAnEarlierFolder(Executable meanwhile) throws Throwable {
    Path earlier = state;
    follower.catchUp(Duration.ofMinutes(1));
    state = folder.resolve("later");
    restart();
    writeGoodLine();
    follower.catchUp(Duration.ofMinutes(1));
    cluster.forgetAllKeys();
    meanwhile.execute();
    state = earlier;
    restart();
    follower.catchUp(Duration.ofMinutes(1));
    collectRejections();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyBillsWhatWasNeverSentHoweverOld(boolean hasOriginalGoneOn) throws Exception {
    cluster.health = Health.AWAY;
    writeGoodLine();
    poll();
    follower.close();
    Path copy = copy(state);
    writeGoodLine();
    cluster.health = Health.WELL;
    if (hasOriginalGoneOn) {
      restart();
      follower.catchUp(Duration.ofMinutes(1));
    }
    cluster.forgetAllKeys();
    state = copy;
    restart();
    follower.catchUp(Duration.ofMinutes(1));

    assertThat(cluster.bills()).containsExactlyInAnyOrderElementsOf(good);
    assertThat(collectRejections()).isEqualTo(hasOriginalGoneOn ? 2 : 0);
  }

  private LogFollower open() throws IOException {
    var listing = new LogListing(log, List.of(folder.resolve("elsewhere-*")));
    var opened = new LogFollower(listing, state, FOLDER_BYTES, cluster, this::notice);
    ForgetfulCluster.nextMillisecond();
    return opened;
  }

  /** A bad line is named in the middle of a scan, which is when a rotation does most harm. */
  private void notice(String text) {
    if (Thread.currentThread().equals(own) && rotatesInAScan && text.contains("whole number")) {
      rotatesInAScan = false;
      try {
        rotateByNumber();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void restart() throws IOException {
    follower.close();
    follower = open();
  }

  private void poll() throws Exception {
    try {
      follower.read(false);
      follower.bill();
    } catch (IOException e) {
      assertThat(e).hasMessage("killed");
      restart();
    }
  }

  private void write() throws IOException {
    if (random.nextInt(3) == 0) {
      bad.add(line("bad" + bad.size(), System.currentTimeMillis(), "1.5"));
      Files.writeString(log, bad.getLast() + "\n", APPEND);
    }
    for (int i = random.nextInt(4); i > 0; i--) {
      writeGoodLine();
    }
  }

  private void writeGoodLine() throws IOException {
    long nowMs = System.currentTimeMillis();
    String id = "r" + good.size();
    good.add(id + "@" + nowMs);
    Files.writeString(log, line(id, nowMs, "1") + "\n", APPEND);
  }

  private String line(String id, long timeMs, String amount) {
    return "{'id':'%s','time':'%s','workspace':'w%d','amounts':{'t':'%s'}}"
        .formatted(id, Instant.ofEpochMilli(timeMs), random.nextInt(2), amount)
        .replace('\'', '"');
  }

  private Path newName() {
    String form = List.of("log-2027%04d", "log.old%d", "elsewhere-%d").get(random.nextInt(3));
    return folder.resolve(form.formatted(names++));
  }

  private Path quiet(Path file) throws IOException {
    changedAt = changedAt.plusSeconds(1);
    return Files.setLastModifiedTime(file, FileTime.from(changedAt));
  }

  private void rotateByNumber() throws IOException {
    for (int number = numbered++; number > 0; number--) {
      for (String suffix : List.of("", ".gz")) {
        Path file = folder.resolve("log." + number + suffix);
        if (Files.exists(file)) {
          Files.move(file, folder.resolve("log." + (number + 1) + suffix));
        }
      }
    }
    quiet(Files.move(log, folder.resolve("log.1")));
    Files.createFile(log);
  }

  private void copyAndTruncate() throws IOException {
    quiet(Files.copy(log, newName()));
    Files.writeString(log, "");
  }

  private void compress(boolean damages) throws IOException {
    rotateByNumber();
    Path plain = folder.resolve("log.1");
    String text = Files.readString(plain);
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    byte[] bytes = packed.toByteArray();
    Path file = folder.resolve("log.1.gz");
    if (damages && !text.isEmpty()) {
      // Of a byte that the header or the last bits of the data do not make harmless.
      bytes[10 + random.nextInt(bytes.length - 20)] ^= (byte) (1 << random.nextInt(8));
      file = folder.resolve("log-" + names++ + ".gz");
      damaged.add(file);
      onlyInDamagedFiles.addAll(text.lines().toList());
      good.stream()
          .filter(key -> text.contains('"' + key.substring(0, key.indexOf('@')) + '"'))
          .forEach(onlyInDamagedFiles::add);
    }
    quiet(Files.write(file, bytes));
    Files.delete(plain);
  }

  private void restoreTheCluster() {
    cluster.restore(Math.max(0, cluster.bills().size() - random.nextInt(20)));
  }

  private void forgetIf(boolean forgets) {
    if (forgets) {
      cluster.forgetAllKeys();
    }
  }

  private void takeOrUseACopyOfTheState() throws IOException {
    follower.close();
    collectRejections();
    if (leftFolder != null) {
      state = leftFolder;
      leftFolder = null;
    } else if (copyOfState == null) {
      copyOfState = copy(state);
    } else {
      Path left = state;
      state = random.nextBoolean() ? copy(copyOfState) : folder.resolve("empty" + names++);
      // The folder that is left may be gone back to as it is.
      copyOfState = null;
      leftFolder = left;
    }
    ForgetfulCluster.nextMillisecond();
    follower = open();
  }

  private Path copy(Path from) throws IOException {
    Path to = folder.resolve("state" + names++);
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), COPY_ATTRIBUTES);
      }
    }
    return to;
  }

  /** Returns how many there have been. */
  private int collectRejections() throws IOException {
    Path file = state.resolve("rejected.jsonl");
    if (Files.exists(file)) {
      for (String line : Files.readAllLines(file)) {
        rejected.add(JSON.readTree(line));
      }
      Files.delete(file);
    }
    return rejected.size();
  }

  private Set<String> named(String field) {
    return Set.copyOf(rejected.stream().map(each -> each.path(field).asText()).toList());
  }
}
