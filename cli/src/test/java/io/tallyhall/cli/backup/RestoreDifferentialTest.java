package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cli.backup.RandomCaller.Call;
import io.tallyhall.cli.billing.ChangeFile;
import io.tallyhall.cli.billing.WorkFile;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random histories on a cluster, and restores it from its backup and its callers' logs. Every
 * row of usage must then read as it did, unless the restore has named its period. If the logs are
 * full and nothing raced, it may do that only for a cut or a grant. Every resend must replay.
 */
class RestoreDifferentialTest {
  private static final int HISTORIES_A_SEED = 25;
  private static final int[] ONCE_FAILED = {
    39, 1_033, 1_060, 1_098, 3_013, 4_025, 5_108, 20_060, 30_202, 30_266, 6_220, 40_069, 40_423,
    525, 50_509, 50_521, 52, 10_006, 10_103
  };

  /** From this seed on, some commits are logged before they have an answer. */
  private static final int WITH_SCOPES = 10_000;

  private static final int WITH_SOFT_LIMITS = 100_000;

  private static final long MINUTE_MS = 60_000;

  /** How the cluster's stamps differ from the clock that its callers read. */
  private static final long STAMP_ERROR_MS = 10;

  private static final RandomRestores COMPARED = new RandomRestores();

  private record Row(String name, String meter, long startMs, long endMs) {}

  @TempDir Path dir;
  private final List<RandomCaller> callers = new ArrayList<>();
  private final List<Undetermined> named = new ArrayList<>();

  static IntStream seeds() {

    IntStream fixed =
        IntStream.concat(
            IntStream.of(ONCE_FAILED),
            IntStream.concat(
                IntStream.range(WITH_SCOPES, WITH_SCOPES + 6),
                IntStream.range(WITH_SOFT_LIMITS, WITH_SOFT_LIMITS + 4)));
    return RandomRestores.seeds(fixed);
  }

  @AfterAll
  static void showWhatWasCompared() {
    COMPARED.show();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredClusterReadsAsTheOldOneDid(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    long clockErrorMs = List.of(0L, 0L, 400L, 2_000L).get(seed % 4);
    MemoryAccess old = new MemoryAccess(3, seed, random.nextLong(3_600_000));
    long startMs = old.cluster.clock().wallMillis();
    for (int i = 0; i < HISTORIES_A_SEED; i++) {
      callers.add(
          new RandomCaller("w" + i, old, random.split(), clockErrorMs, seed >= WITH_SCOPES));
      callers.getLast().softLimits = seed >= WITH_SOFT_LIMITS;
    }
    for (int generation = 0; generation < 2; generation++) {
      run(old, random, 2, callers.subList(0, HISTORIES_A_SEED - 3));
      for (RandomCaller caller : callers.subList(0, 4)) {
        old.admin(new AdminRequest.Split(caller.workspace, 3, null, 0));
      }
      run(old, random, 1, callers.subList(0, HISTORIES_A_SEED - 3));
      MemoryDisk folder = backUp(old, random);
      boolean losesKeys = random.nextInt(3) == 0;
      folder.list().stream()
          .filter(name -> losesKeys && name.endsWith(".records") && random.nextBoolean())
          .forEach(folder::rot);
      run(old, random, 3, callers);
      skip(old, 2 * clockErrorMs + 300);
      callers.forEach(RandomCaller::finish);

      MemoryAccess copy = new MemoryAccess(3, seed + 1, old.millis() + 2 * clockErrorMs + 1_000);
      named.addAll(restore(copy, folder, random, clockErrorMs).undetermined());
      for (MemoryAccess cluster : List.of(old, copy)) {
        skip(cluster, RandomCaller.LONGEST_HOLD_MS);
        cluster.pause(3_000);
      }
      for (RandomCaller caller : callers) {
        compareRows(caller, old, copy, startMs);
        compareResends(caller, old, copy);
        checkNoScopeIsBilledTwice(caller, copy);
        caller.moveTo(copy);
        caller.note("RESTORED");
      }
      old = copy;
    }
  }

  private static void run(
      MemoryAccess cluster, SplittableRandom random, int rounds, List<RandomCaller> some) {
    for (int round = 0; round < rounds; round++) {
      for (int turn = 0; turn < 6; turn++) {
        for (RandomCaller caller : some) {
          IntStream.range(0, random.nextInt(8) == 0 ? 3 : 1).forEach(_ -> caller.step());
        }
        skip(cluster, random.nextLong(9_000));
      }
    }
  }

  private static void skip(MemoryAccess cluster, long millis) {
    cluster.cluster.clock().advanceMillis(millis);
    cluster.pause(100);
  }

  private MemoryDisk backUp(MemoryAccess cluster, SplittableRandom random) throws IOException {
    MemoryDisk folder = new MemoryDisk(random.split());
    callers.forEach(caller -> caller.note("BACKUP BEGINS"));
    cluster.onCall =
        (_, _) -> {
          RandomCaller caller = callers.get(random.nextInt(6));
          caller.step();
          caller.lapse();
        };
    Backup.take(cluster, folder, new Backup.Options(8_000_000, false, 0), random, _ -> {});
    cluster.onCall = (_, _) -> {};
    callers.forEach(caller -> caller.note("BACKUP ENDS"));
    return folder;
  }

  private Restore.Result restore(
      MemoryAccess copy, MemoryDisk folder, SplittableRandom random, long clockErrorMs)
      throws IOException {
    var work = new WorkFile("", null).read(log("work", RandomCaller::workLines, random));
    var changes = new ChangeFile("", null).read(log("changes", RandomCaller::changeLines, random));
    Restore.Options options =
        new Restore.Options(work, List.of(), true, Zones.UTC_ONLY)
            .withChanges(changes, clockErrorMs + STAMP_ERROR_MS)
            .runAt(copy.cluster.clock().wallMillis())
            .guessing();
    Restore.Result result = Restore.run(copy, folder, options, _ -> {});
    assertThat(result.leftOut()).allMatch(it -> it.reason().startsWith("the grant met no limit"));
    return result;
  }

  /** In no order, and with some lines twice. */
  private Path log(
      String name, Function<RandomCaller, Stream<ObjectNode>> linesOf, SplittableRandom random)
      throws IOException {
    List<String> lines = new ArrayList<>();
    callers.stream()
        .flatMap(linesOf)
        .forEach(
            line ->
                lines.addAll(Collections.nCopies(random.nextInt(20) / 19 + 1, line.toString())));
    Collections.shuffle(lines, random);
    return Files.write(dir.resolve(name + ".jsonl"), lines);
  }

  private void compareRows(RandomCaller caller, MemoryAccess old, MemoryAccess copy, long startMs) {
    long endMs = old.cluster.clock().wallMillis();
    Map<Row, List<Long>> before = rowsOf(old, caller.workspace, startMs, endMs);
    Map<Row, List<Long>> after = rowsOf(copy, caller.workspace, startMs, endMs);
    COMPARED.count("restores of a history");
    if (caller.style.calm() && caller.style.versions()) {
      assertThat(doubtsOf(caller))
          .as(() -> describe(caller, "doubts"))
          .allMatch(it -> it.missing().startsWith("how much had been used and held"));
    }
    for (Row row :
        Stream.concat(before.keySet().stream(), after.keySet().stream()).distinct().toList()) {
      // A limit that was put as a period ended may have an empty row in it, or none.
      List<Long> either = before.getOrDefault(row, after.get(row));
      List<Long> empty = List.of(either.getFirst(), 0L, 0L, 0L);
      if (RandomRestores.isNamed(doubtsOf(caller).toList(), row.name, row.startMs, row.endMs)) {
        COMPARED.count("rows named");
        if (!after.getOrDefault(row, empty).equals(before.getOrDefault(row, empty))) {
          COMPARED.count("rows named and different");
        }
      } else {
        assertThat(after.getOrDefault(row, empty))
            .as(() -> describe(caller, "limit, used, overage and held of " + row))
            .isEqualTo(before.getOrDefault(row, empty));
        COMPARED.count("rows alike and unnamed");
      }
    }
    if (!hasOpenDoubt(caller)) {
      Request list = new Request.ListLimits(caller.workspace);
      assertThat(copy.ask(list)).as(() -> describe(caller, "limits")).isEqualTo(old.ask(list));
    }
  }

  private static Map<Row, List<Long>> rowsOf(
      MemoryAccess cluster, String workspace, long startMs, long endMs) {
    List<Request> reads = new ArrayList<>();
    for (long atMs = endMs; atMs > startMs - MINUTE_MS; atMs -= MINUTE_MS) {
      reads.add(new Request.ReadUsage(workspace, atMs, true));
    }
    Map<Row, List<Long>> rows = new HashMap<>();
    for (Answer answer : cluster.ask(reads)) {
      for (LimitUsage it :
          answer instanceof Answer.Usage all ? all.limits() : List.<LimitUsage>of()) {
        // A lifetime starts when its limit was put, which a log has only roughly.
        long fromMs = it.periodEndMs() == Answer.NEVER ? 0 : it.periodStartMs();
        rows.put(
            new Row(it.name(), it.meter(), fromMs, it.periodEndMs()),
            List.of(it.limit(), it.used(), it.overage(), it.held()));
      }
    }
    return rows;
  }

  private void compareResends(RandomCaller caller, MemoryAccess old, MemoryAccess copy) {
    for (Call call : caller.changes) {
      Answer again = copy.ask(call.request());
      assertThat(again.status())
          .as(() -> describe(caller, "the resend of " + call.request()))
          .isEqualTo(call.answer().status());
      if (again instanceof Answer.Granted granted) {
        assertThat(granted.replayed()).as(() -> describe(caller, call.toString())).isTrue();
      } else if (caller.style.versions()) {
        assertThat(again)
            .as(() -> describe(caller, call.toString()))
            .isEqualTo(old.ask(call.request()));
      }
      COMPARED.count("resent changes");
    }
    for (Call call : caller.work) {
      Decide resend = (Decide) call.request();
      Answer again = copy.ask(resend);
      assertThat(replays(call, again, caller.style.ops()))
          .as(() -> describe(caller, call + " was resent, and got " + again))
          .isTrue();
      COMPARED.count("resent calls");
    }
  }

  /** Their periods are often named, which excuses another period but not a second bill. */
  private void checkNoScopeIsBilledTwice(RandomCaller caller, MemoryAccess copy) {
    for (ObjectNode line : caller.unansweredWork) {
      String key = line.path("key").asText();
      Answer own = copy.ask(Decide.lookup(caller.workspace, key));
      Answer record = copy.ask(Decide.lookup(caller.workspace, RecordKey.of(key)));
      boolean committed = own instanceof Answer.Found it && !it.committed().isEmpty();
      assertThat(committed && record instanceof Answer.Found)
          .as(() -> describe(caller, key + " was committed and recorded"))
          .isFalse();
      COMPARED.count("unanswered commits");
    }
  }

  private static boolean replays(Call call, Answer again, boolean logsOps) {
    Decide resend = (Decide) call.request();
    if (again.status() == Status.MISMATCH) {
      // A line without its op is restored as a record.
      return !logsOps && resend.op() != Op.RECORD;
    }
    return switch (call.answer()) {
      case Answer.Allowed first ->
          again instanceof Answer.Allowed it
              && it.replayed()
              && it.decidedAtMs() == first.decidedAtMs();
      case Answer.Committed first when again instanceof Answer.Committed it -> {
        COMPARED.count(
            it.amounts().equals(first.amounts()) ? "shortfalls alike" : "shortfalls different");
        yield it.replayed()
            && (!logsOps || it.amounts().equals(first.amounts()))
            && resend.amounts().toMap().entrySet().stream()
                .allMatch(
                    work ->
                        work.getValue()
                            == it.amounts().get(work.getKey()) + it.shortfall().get(work.getKey()));
      }
      case Answer.Denied _ ->
          again.status() == Status.TOO_OLD
              || again.status() == Status.NO_LIMIT
              || (again instanceof Answer.Denied it && it.replayed());
      default -> false;
    };
  }

  /** Whether the order of its changes is in doubt, and so its limits and versions in the end. */
  private boolean hasOpenDoubt(RandomCaller caller) {
    return doubtsOf(caller)
        .anyMatch(
            doubt ->
                (doubt.periodEnd() == null && doubt.missing().contains("version"))
                    || doubt.missing().contains("the order of"));
  }

  private Stream<Undetermined> doubtsOf(RandomCaller caller) {
    return named.stream().filter(doubt -> doubt.workspace().equals(caller.workspace));
  }

  private String describe(RandomCaller caller, String what) {
    return "%s%n%s%n%s of %s, %s"
        .formatted(
            String.join("\n", caller.story),
            doubtsOf(caller).toList(),
            what,
            caller.workspace,
            caller.style);
  }
}
