package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.BackupUnderLoadTest.SLOWLY;
import static io.tallyhall.cli.backup.CheckedLoad.HOT;
import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.SCARCE;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.CheckedLoad.usage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Interruptions, damage, mistakes and salvage, on clusters in memory. */
class BackupTest {
  private static final Backup.Options SALVAGE = new Backup.Options(8_000_000, true, 0);

  private final MemoryAccess source = new MemoryAccess(3, 1, 0);
  private final CheckedLoad load = new CheckedLoad(source, 5_000);
  private final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));

  BackupTest() throws IOException {
    source.admin(new AdminRequest.Split(HOT, 3, null, 0));
    runLoad(1_000);
  }

  @Test
  void aLaterBackupCopiesOnlyNewRecordsAndReadsNoLeader() throws IOException {
    runLoad(4_000);
    long first = backUp().backup().recordBytes();
    runLoad(100);
    Map<String, Set<Long>> led = new HashMap<>();
    for (AdminReply.RangeInfo range : source.ranges(null)) {
      led.computeIfAbsent(range.leader(), _ -> new HashSet<>()).add(range.id());
    }
    List<Boolean> atLeader = new ArrayList<>();
    source.onCall =
        (node, request) -> {
          if (request instanceof BackupRequest.Open open) {
            atLeader.add(led.getOrDefault(node, Set.of()).contains(open.range()));
          }
        };
    assertThat(backUp().backup().recordBytes() - first).isBetween(1L, first / 4);
    assertThat(atLeader).containsOnly(false);
    assertRestores();
  }

  @Test
  void aFollowerThatIsBehindIsNotCopied() throws IOException {
    source.cutPower("n2");
    source.pause(3_000);
    runLoad(300);
    List<String> opened = new ArrayList<>();
    // It runs only while it is asked, so it never catches up.
    source.onCall =
        (node, request) -> {
          if (!node.equals("n2")) {
            source.cutPower("n2");
          } else if (!source.cluster.isRunning(node)) {
            source.start(node);
          }
          opened.addAll(request instanceof BackupRequest.Open ? List.of(node) : List.of());
        };
    backUp();
    assertThat(opened).contains("n2");
    assertRestores();
  }

  @Test
  void aBackupKeepsToItsRate() throws IOException {
    long began = source.millis();
    AtomicInteger pages = new AtomicInteger();
    source.onCall = (_, request) -> pages.addAndGet(request instanceof BackupRequest.Scan ? 1 : 0);
    var result =
        Backup.take(
            source, folder, new Backup.Options(1_000_000, false, 0), source.random, _ -> {});
    int full = pages.get() * 9 / 10 - result.backup().ranges();
    assertThat(full).isPositive();
    assertThat(source.millis() - began).isGreaterThan(full * 128L);
  }

  @Test
  void aPowerCutAtAnyPointOfABackupLeavesASoundOne() throws IOException {
    backUp();
    runLoad(200);
    boolean finished = false;
    for (int operations = 0; !finished; operations += 3) {
      folder.crashAfter(operations);
      try {
        backUp();
        finished = true;
      } catch (MemoryDisk.Crash _) {
        // The folder is judged below.
      }
      folder.powerCut();
      assertThat(Restore.check(source, folder, _ -> {}).recordBytes()).isPositive();
    }
    assertRestores();
    backUp();
    assertThat(folder.list())
        .hasSize(new BackupFolder(folder).manifest().orElseThrow().files().size() + 1);
  }

  @Test
  void theExportsOfKilledBackupsAreClosedByTheNodes() throws IOException {
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Scan || request instanceof BackupRequest.Close) {
            throw new MemoryAccess.Interrupted();
          }
        };
    for (int i = 0; i < 8; i++) {
      assertThatThrownBy(this::backUp).isInstanceOf(MemoryAccess.Interrupted.class);
    }
    source.onCall = (_, _) -> {};
    source.pause(31_000);
    List<String> readFrom = new ArrayList<>();
    source.onCall =
        (node, request) ->
            readFrom.addAll(request instanceof BackupRequest.Scan ? List.of(node) : List.of());
    backUp();
    assertThat(readFrom).containsAll(source.names);
  }

  @Test
  void anInterruptedRestoreDecidesNothingWrongAndIsFinishedByTheNext() throws IOException {
    backUp();
    MemoryAccess copy = newCluster();
    int interruptions = 0;
    List<Answer> early = new ArrayList<>();
    for (boolean finished = false; !finished; ) {
      copy.interruptAfter(3 * interruptions);
      try {
        Restore.run(copy, folder, _ -> {});
        finished = true;
      } catch (MemoryAccess.Interrupted _) {
        interruptions++;
        copy.attempt(Decide.check(SCARCE, tokens(4_999)), early::add);
      }
    }
    assertThat(interruptions).isGreaterThan(10);
    assertThat(early)
        .extracting(Answer::status)
        .contains(Status.BUSY)
        .doesNotContain(Status.ALLOWED);
    load.assertRestored(copy, Long.MAX_VALUE, 0);
    copy.onCall = (_, _) -> {};
    Restore.run(copy, folder, _ -> {});
    assertThat(usage(copy, SCARCE).used()).as("a repeat changes nothing").isEqualTo(5_000);
  }

  @Test
  void damageToAnyFileStopsARestoreBeforeItsFirstCall() throws IOException {
    backUp();
    source.interruptAfter(0);
    for (String name : folder.list()) {
      MemoryDisk damaged = folder.copy();
      damaged.rot(name);
      assertThatThrownBy(() -> Restore.run(source, damaged, _ -> {})).hasMessageContaining(name);
      damaged.delete(name);
      assertThatThrownBy(() -> Restore.run(source, damaged, _ -> {}))
          .hasMessageMatching(".*(is missing|no finished backup)");
    }
  }

  @Test
  void aBackupOverADamagedOneCopiesEverythingAgain() throws IOException {
    backUp();
    folder.rot(
        folder.list().stream().filter(name -> name.endsWith(".records")).findFirst().orElseThrow());
    backUp();
    assertRestores();
  }

  @Test
  void wrongFoldersAndNewerFormatsAreRefused() throws IOException {
    backUp();
    assertThatThrownBy(() -> Backup.take(newCluster(), folder, SLOWLY, source.random, _ -> {}))
        .hasMessageContaining("another cluster");
    PieceFile.write(folder, "backup", "{\"format\":9}".getBytes(UTF_8));
    assertThatThrownBy(() -> Restore.check(source, folder, _ -> {}))
        .hasMessageContaining("format 9");
    folder.rename("backup", "thesis");
    assertThatThrownBy(this::backUp).hasMessageContaining("holds thesis");
  }

  @Test
  void aClusterThatIsInUseOrBehindInTimeIsRefusedAndGoesOn() throws IOException {
    source.pause(61_000);
    backUp();
    assertThatThrownBy(() -> Restore.run(source, folder, _ -> {}))
        .hasMessageContaining("new cluster");
    assertThat(load.lookUp(source)).allMatch(Answer.Found.class::isInstance);

    MemoryAccess closedAKey = newCluster();
    closedAKey.ask(Decide.release(HOT, "k1"));
    assertThatThrownBy(() -> Restore.run(closedAKey, folder, _ -> {}))
        .hasMessageContaining("new cluster");

    assertThatThrownBy(() -> Restore.run(new MemoryAccess(1, 3, 0), folder, _ -> {}))
        .hasMessageContaining("clocks");
  }

  @Test
  void aClusterThatComesIntoUseAfterTheCheckIsUnlockedAgain() throws IOException {
    backUp();
    MemoryAccess copy = newCluster();
    String last =
        Collections.max(
            IntStream.range(0, 50).mapToObj(i -> "w" + i).toList(),
            Comparator.comparing(Position::home));
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Restore(byte[] command)
              && Command.Restore.read(new ByteReader(command)).step()
                  == Command.Restore.Step.BEGIN) {
            copy.ask(put(last, METER, PeriodKind.DAY, 1));
          }
        };
    assertThatThrownBy(() -> Restore.run(copy, folder, _ -> {}))
        .hasMessageContaining("new cluster");
    assertThat(
            copy.ask(
                IntStream.range(0, 50)
                    .mapToObj(i -> put("w" + i, METER, PeriodKind.DAY, 1))
                    .toList()))
        .allMatch(Answer.Limit.class::isInstance);
  }

  @Test
  void grantsCutsDeletedLimitsPastPeriodsAndTokensComeBack() throws IOException {
    long firstMinuteMs = source.cluster.clock().wallMillis();
    List<Request> grants =
        IntStream.range(0, 600)
            .<Request>mapToObj(i -> new Request.Grant("quiet", METER, "g" + i, 1))
            .toList();
    source.ask(grants);
    source.ask(put(HOT, METER, PeriodKind.LIFETIME, 10));
    source.ask(new Request.DeleteLimit("calm", METER, null, 7));
    String token =
        new StoredToken("app", "hash", new Access.Granted(List.of(Scope.DECIDE), null))
            .settingValue();
    source.admin(new AdminRequest.PutSetting(StoredToken.settingKey("app"), token));
    source.pause(65_000);
    backUp();
    MemoryAccess copy = newCluster();
    Restore.run(copy, folder, _ -> {});

    List<Request> reads = new ArrayList<>(grants);
    reads.add(new Request.DeleteLimit("calm", METER, null, 7));
    for (String workspace : List.of(HOT, "quiet", "calm")) {
      reads.add(new Request.ListLimits(workspace));
      reads.add(new Request.ReadUsage(workspace, null, true, null));
      reads.add(new Request.ReadUsage(workspace, firstMinuteMs, true, null));
    }
    assertThat(copy.ask(reads)).isEqualTo(source.ask(reads));
    assertThat(copy.tokens).isEqualTo(Map.of("app", token));
  }

  @Test
  void aReportedHoldWhoseBudgetWasSpentAfterItsImageStillBillsItsTotals() throws IOException {
    source.ask(put("tight", METER, PeriodKind.LIFETIME, 100));
    source.admin(new AdminRequest.Split("tight", 2, null, 0));
    String atHome = keyOf("tight", true);
    source.ask(Decide.reserve("tight", atHome, tokens(100), 600_000));
    source.ask(Decide.report("tight", atHome, tokens(30), 1));
    betweenHomeAndHolder(
        "tight",
        Decide.finalReport("tight", atHome, tokens(30)),
        Decide.charge("tight", keyOf("tight", false), tokens(70)));
    backUp();
    MemoryAccess copy = newCluster();
    assertThat(Restore.run(copy, folder, _ -> {}).endedHolds()).isOne();
    copy.pause(2_000);
    LimitUsage usage = usage(copy, "tight");
    assertThat(List.of(usage.used(), usage.held(), usage.overage())).containsExactly(100L, 0L, 0L);
  }

  @Test
  void aHoldWhoseBudgetWasSpentAfterItsImageDoesNotRaiseTheLimit() throws IOException {
    source.ask(put("tight", METER, PeriodKind.LIFETIME, 100));
    source.admin(new AdminRequest.Split("tight", 2, null, 0));
    String atHome = keyOf("tight", true);
    source.ask(Decide.reserve("tight", atHome, tokens(100), 600_000));
    betweenHomeAndHolder(
        "tight",
        Decide.release("tight", atHome),
        Decide.charge("tight", keyOf("tight", false), tokens(100)));
    backUp();
    MemoryAccess copy = newCluster();
    assertThat(Restore.run(copy, folder, _ -> {}).endedHolds()).isOne();
    LimitUsage usage = usage(copy, "tight");
    assertThat(List.of(usage.limit(), usage.used(), usage.held())).containsExactly(100L, 100L, 0L);
    assertThat(copy.ask(Decide.commit("tight", atHome, tokens(100))).status())
        .isEqualTo(Status.EXPIRED);
  }

  @Test
  void limitsThatOnlyAHolderHasSeenAreTaken() throws IOException {
    source.ask(put("late", METER, PeriodKind.LIFETIME, 100));
    source.admin(new AdminRequest.Split("late", 2, null, 0));
    betweenHomeAndHolder(
        "late",
        put("late", METER, PeriodKind.LIFETIME, 500),
        put("late", "daily", PeriodKind.DAY, 400),
        Decide.charge("late", keyOf("late", false), tokens(300)));
    backUp();
    MemoryAccess copy = newCluster();
    Restore.run(copy, folder, _ -> {});
    Request read = new Request.ReadUsage("late", null);
    assertThat(copy.ask(read)).isEqualTo(source.ask(read));
  }

  @Test
  void salvageTakesAllThatTheLastReplicaHasEvenIfItIsNotKnownToBeCommitted() throws IOException {
    source.everyStep = load::step;
    source.pause(500);
    source.everyStep = () -> {};
    long lostAtMs = source.millis();
    source.cutPower("n0");
    source.cutPower("n1");
    assertThatThrownBy(this::backUp).hasMessageContaining("--salvage");

    Backup.Result result = Backup.take(source, folder, SALVAGE, source.random, _ -> {});
    assertThat(result.silentNodes()).containsExactly("n0", "n1");
    assertThat(result.backup().salvaged())
        .isNotEmpty()
        .allMatch(part -> part.source().equals("survivor"));
    MemoryAccess copy = newCluster();
    load.assertRestored(copy, lostAtMs + 1, Restore.run(copy, folder, _ -> {}).endedHolds());
    assertThatThrownBy(this::backUp).hasMessageContaining("holds a salvage");
  }

  @Test
  void aSurvivorThatIsOlderThanTheBackupGivesWayToIt() throws IOException {
    source.cutPower("n2");
    source.pause(3_000);
    source.admin(new AdminRequest.Split(SCARCE, 4, null, 0));
    runLoad(300);
    backUp();
    source.cutPower("n0");
    source.cutPower("n1");
    source.start("n2");
    Backup.Result result = Backup.take(source, folder, SALVAGE, source.random, _ -> {});
    assertThat(result.backup().salvaged()).anyMatch(part -> part.source().equals("earlier_backup"));
    assertRestores();
  }

  @Test
  void rangesWithNoSurvivorAreNamedAndTheOthersAreRestored() throws IOException {
    MemoryAccess large = new MemoryAccess(6, 2, 0);
    List<String> workspaces = IntStream.range(0, 60).mapToObj(i -> "w" + i).toList();
    large.ask(workspaces.stream().map(name -> put(name, METER, PeriodKind.MONTH, 9)).toList());
    large.ask(workspaces.stream().map(name -> Decide.charge(name, "k", tokens(4))).toList());
    large.pause(1_000);
    large.ranges("w0").getFirst().replicas().forEach(large::cutPower);
    var salvaged = Backup.take(large, folder, SALVAGE, large.random, _ -> {}).backup().salvaged();
    MemoryAccess copy = new MemoryAccess(3, 3, large.millis());
    Restore.run(copy, folder, _ -> {});
    Set<Boolean> fates = new HashSet<>();
    for (String name : workspaces) {
      String home = Position.home(name).toString();
      boolean lost =
          salvaged.stream()
              .anyMatch(
                  part ->
                      part.source().equals("lost")
                          && part.first().compareTo(home) <= 0
                          && home.compareTo(part.last()) <= 0);
      fates.add(lost);
      assertThat(copy.ask(Decide.lookup(name, "k")).status())
          .isEqualTo(lost ? Status.NOT_FOUND : Status.FOUND);
    }
    assertThat(fates).hasSize(2);
  }

  /** Makes those calls after the workspace's home has been copied, and before its second range. */
  private void betweenHomeAndHolder(String workspace, Request... calls) {
    AtomicBoolean made = new AtomicBoolean();
    Position home = Position.home(workspace);
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.compareTo(home) > 0
              && !made.getAndSet(true)) {
            for (Request call : calls) {
              assertThat(source.ask(call).status().httpCode()).isEqualTo(200);
            }
          }
        };
  }

  private static String keyOf(String workspace, boolean inLowerHalf) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "key" + i)
        .filter(key -> (Position.of(workspace, key).keyHigh() >= 0) == inLowerHalf)
        .findFirst()
        .orElseThrow();
  }

  private void runLoad(long millis) {
    source.everyStep = load::step;
    source.pause(millis);
    source.everyStep = () -> {};
    source.pause(1_000);
  }

  private Backup.Result backUp() throws IOException {
    return Backup.take(source, folder, SLOWLY, source.random, _ -> {});
  }

  private MemoryAccess newCluster() throws IOException {
    return new MemoryAccess(4, 2, source.millis());
  }

  private void assertRestores() throws IOException {
    MemoryAccess copy = newCluster();
    Restore.run(copy, folder, _ -> {});
    load.assertRestored(copy, Long.MAX_VALUE, 0);
  }
}
