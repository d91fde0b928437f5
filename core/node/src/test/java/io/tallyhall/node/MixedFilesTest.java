package io.tallyhall.node;

import static io.tallyhall.node.FolderAges.MIDDLE;
import static io.tallyhall.node.FolderAges.NEWER;
import static io.tallyhall.node.FolderAges.NODE;
import static io.tallyhall.node.FolderAges.OLDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a node on folders whose files are absent, of other ages, or from other folders. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MixedFilesTest {
  /** The files whose names match are as they are in the source. */
  private record Swap(String files, String how, MemoryDisk source) {
    @Override
    public String toString() {
      return files + " " + how;
    }
  }

  private static final String IDENTITY = "node-.";
  private static final List<String> KINDS =
      List.of("control", "log-.*", "checkpoint|snapshot-.*", "records", "records-.*");

  private final MemoryDisk nothing = new MemoryDisk(new SplittableRandom(1));
  private final FolderAges three = new FolderAges(List.of(NODE, "b", "c"), 1);
  private final FolderAges lone = new FolderAges(List.of(NODE), 2);
  private final FolderAges earlierThree = new FolderAges(three.names, 3);
  private final FolderAges earlierLone = new FolderAges(lone.names, 4);

  MixedFilesTest() throws IOException {}

  @Test
  void theFolderHasEveryKindOfFile() {
    assertThat(three.folder(MIDDLE).list().stream().map(name -> name.replaceAll("-\\w{16}", "-N")))
        .contains("node-1", "node-2", "charter", "control", "log-N", "checkpoint", "snapshot-N")
        .contains("records", "records-N", "checkpoint.draft");
  }

  @Test
  void anyOneFileIsMadeUpForFromPeers() throws IOException {
    for (Swap swap : singleFiles(three, earlierThree)) {
      assertRecovers(List.of(swap));
    }
  }

  @Test
  void anyMixOfAgesIsMadeUpForFromPeers() throws IOException {
    for (List<Swap> swaps : combinations(KINDS, ages(three))) {
      assertRecovers(swaps);
    }
  }

  @Test
  void anyMixWithOtherFoldersIsMadeUpForOrRefused() throws IOException {
    for (List<Swap> swaps : combinations(KINDS, strangers(three, earlierThree))) {
      try {
        assertRecovers(swaps);
      } catch (DamagedException refusal) {
        // So much is one other node's that the identity looks like the stray file.
        assertThat(refusal).as("%s", swaps).hasMessageContaining("not from the same folder");
        assertThat(swaps).extracting(Swap::files).contains(KINDS.get(0), KINDS.get(2));
      }
    }
  }

  @Test
  void aNodeWithoutItsOwnIdentityRefusesAndChangesNothing() throws IOException {
    Map<String, MemoryDisk> sources = strangers(three, earlierThree);
    sources.put("absent", nothing);
    for (List<Swap> swaps : combinations(List.of("node-1", "node-2"), sources)) {
      if (swaps.size() == 2) {
        assertThat(refusalOf(three.resumePeers(), mix(three, swaps)))
            .as("%s", swaps)
            .contains("node-1 and node-2", "keep this folder and start on a new one");
      }
    }
  }

  @Test
  void aNodeThatHasNotJoinedYetStartsOnADamagedLog() throws IOException {
    MemoryCluster cluster = new MemoryCluster(three.names, 5, 5);
    cluster.start("c", new MemoryDisk(new SplittableRandom(5)));
    cluster.run(1_000);
    MemoryDisk disk = cluster.kill("c");
    disk.list().stream().filter(name -> name.startsWith("log-")).forEach(log -> disk.rot(log, 20));

    cluster.start("c", disk);
    for (String name : List.of(NODE, "b")) {
      cluster.start(name, new MemoryDisk(new SplittableRandom(6)));
    }
    cluster.awaitReady();
    assertThat(cluster.anyKnowsTheTime()).isTrue();
  }

  @Test
  void theOnlyReplicaRefusesUnlessItIsWhole() throws IOException {
    List<String> kinds = Stream.concat(Stream.of(IDENTITY), KINDS.stream()).toList();
    List<List<Swap>> cases = new ArrayList<>(combinations(kinds, ages(lone)));
    singleFiles(lone, earlierLone).forEach(swap -> cases.add(List.of(swap)));
    int started = 0;
    for (List<Swap> swaps : cases) {
      MemoryCluster cluster = lone.resumePeers();
      String refusal = refusalOf(cluster, mix(lone, swaps));
      if (refusal.isEmpty()) {
        started++;
        cluster.awaitReady();
        assertHas(cluster, lone, lone.keysAt(newestAge(swaps)), swaps);
      } else {
        assertThat(refusal).as("%s", swaps).containsAnyOf("only replica", "node-1 and node-2");
      }
    }
    assertThat(started).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1", "node-2", "charter", ".*draft"})
  void theOnlyReplicaDoesWithoutFilesThatItDoesNotNeed(String files) throws IOException {
    Map<String, MemoryDisk> sources = ages(lone);
    sources.putAll(strangers(lone, earlierLone));
    for (List<Swap> swaps : combinations(List.of(files), sources)) {
      MemoryCluster cluster = lone.resumePeers();
      cluster.start(NODE, mix(lone, swaps));
      cluster.awaitReady();
      assertHas(cluster, lone, lone.keysAt(MIDDLE), swaps);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"node-.", "control", "log-.*", "checkpoint", "records", "records-.*", ".*"})
  void filesThatVanishUnderARunningNodeAreWrittenAgain(String files) throws IOException {
    MemoryCluster cluster = lone.resumePeers();
    MemoryDisk disk = lone.folder(NEWER).copy();
    cluster.start(NODE, disk);
    cluster.awaitReady();
    apply(new Swap(files, "absent", nothing), disk);
    int keys = lone.keysAt(NEWER);
    cluster.charge(keys, keys + 3);
    cluster.run(10_000);
    cluster.charge(keys + 3, keys + 6);

    cluster.kill(NODE).powerCut();
    cluster.start(NODE, disk);
    cluster.awaitReady();
    assertThat(cluster.charge(0, keys + 6)).allMatch(Answer.Allowed::replayed);
    assertThat(cluster.used()).isEqualTo(keys + 6);
  }

  private void assertRecovers(List<Swap> swaps) throws IOException {
    MemoryCluster cluster = three.resumePeers();
    cluster.start(NODE, mix(three, swaps));
    try {
      cluster.awaitReady();
      cluster.lead(NODE);
    } catch (AssertionError e) {
      throw new AssertionError(swaps.toString(), e);
    }
    assertHas(cluster, three, three.keysAt(NEWER), swaps);
  }

  /** At least that many keys get their first decision, and the usage is that of those that do. */
  private static void assertHas(MemoryCluster cluster, FolderAges life, int keys, Object what) {
    long used = cluster.used();
    assertThat(used).as("%s", what).isGreaterThanOrEqualTo(keys);
    List<Answer.Allowed> again = cluster.charge(0, life.decisions.size());
    assertThat(again.stream().filter(Answer.Allowed::replayed).count())
        .as("%s", what)
        .isEqualTo(used);
    for (int key = 0; key < keys; key++) {
      assertThat(again.get(key))
          .as("%s", what)
          .isEqualTo(new Answer.Allowed(life.decisions.get(key).decidedAtMs(), null, true));
    }
  }

  /** Empty if the node starts. A refusal must leave all but the identity's copies as they were. */
  private static String refusalOf(MemoryCluster cluster, MemoryDisk disk) throws IOException {
    Map<String, ByteBuffer> before = FolderAges.contents(disk);
    try {
      cluster.start(NODE, disk);
      return "";
    } catch (DamagedException refusal) {
      Map<String, ByteBuffer> after = FolderAges.contents(disk);
      Stream.of(before, after).forEach(files -> files.keySet().removeIf(n -> n.matches(IDENTITY)));
      assertThat(after).isEqualTo(before);
      return String.valueOf(refusal.getMessage());
    }
  }

  /** The latest age of which the folder has a sign: record files alone could be a crash's. */
  private static int newestAge(List<Swap> swaps) {
    int newest = OLDER;
    for (String kind : KINDS.subList(0, 4)) {
      String how =
          swaps.stream().filter(s -> s.files().equals(kind)).findAny().map(Swap::how).orElse("");
      newest =
          Math.max(
              newest,
              switch (how) {
                case "" -> MIDDLE;
                case "newer" -> NEWER;
                default -> OLDER;
              });
    }
    return newest;
  }

  private Map<String, MemoryDisk> ages(FolderAges life) {
    Map<String, MemoryDisk> sources = new LinkedHashMap<>();
    sources.put("absent", nothing);
    sources.put("older", life.folder(OLDER));
    sources.put("newer", life.folder(NEWER));
    return sources;
  }

  private static Map<String, MemoryDisk> strangers(FolderAges life, FolderAges earlier) {
    Map<String, MemoryDisk> sources = new LinkedHashMap<>();
    sources.put("from an earlier life", earlier.folder(MIDDLE));
    if (life.names.size() > 1) {
      sources.put("from another node", life.lastFolderOf("b"));
    }
    return sources;
  }

  /** Every file of every source, one at a time. */
  private List<Swap> singleFiles(FolderAges life, FolderAges earlier) {
    Map<String, MemoryDisk> sources = ages(life);
    sources.putAll(strangers(life, earlier));
    List<Swap> swaps = new ArrayList<>();
    sources.forEach(
        (how, source) ->
            (source.list().isEmpty() ? life.folder(MIDDLE) : source)
                .list()
                .forEach(name -> swaps.add(new Swap(Pattern.quote(name), how, source))));
    return swaps;
  }

  /** Each kind of file as it is, or from each source. */
  private static List<List<Swap>> combinations(
      List<String> kinds, Map<String, MemoryDisk> sources) {
    List<List<Swap>> all = new ArrayList<>(List.of(List.of()));
    for (String kind : kinds) {
      for (List<Swap> others : List.copyOf(all)) {
        sources.forEach(
            (how, source) ->
                all.add(
                    Stream.concat(others.stream(), Stream.of(new Swap(kind, how, source)))
                        .toList()));
      }
    }
    return all;
  }

  private static MemoryDisk mix(FolderAges life, List<Swap> swaps) {
    MemoryDisk disk = life.folder(MIDDLE).copy();
    swaps.forEach(swap -> apply(swap, disk));
    return disk;
  }

  private static void apply(Swap swap, MemoryDisk disk) {
    TreeSet<String> names = new TreeSet<>(disk.list());
    names.addAll(swap.source().list());
    Predicate<String> chosen = Pattern.compile(swap.files()).asMatchPredicate();
    names.stream().filter(chosen).forEach(name -> disk.takeFrom(swap.source(), name));
  }
}
