package io.tallyhall.cli.backup;

import static io.tallyhall.api.Rules.MAX_AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** If no caller runs during a backup, its restore reads as the old cluster does. */
class RestoreAtRestTest {
  private static final LimitSpec MONTHLY = LimitSpec.of("t", PeriodKind.MONTH);
  private static final long[] AMOUNTS = {
    0, 1, 100, 364, MAX_AMOUNT / 2, MAX_AMOUNT - 100, MAX_AMOUNT, MAX_AMOUNT
  };

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;

  RestoreAtRestTest() throws IOException {}

  @Test
  void evenWithTheGreatestAmounts() throws IOException {
    int first = Integer.getInteger("seed", 0);
    List<String> workspaces = new ArrayList<>();
    for (int seed = first; seed < first + Integer.getInteger("seeds", 120); seed++) {
      workspaces.add("w" + seed);
      play(workspaces.getLast(), new SplittableRandom(seed), seed % 5 == 0);
    }
    source.pause(2_000);
    rig.backUp(false);
    MemoryAccess copy = rig.restoredInto(3).source;

    for (String workspace : workspaces) {
      assertThat(rows(copy, workspace)).as(workspace).isEqualTo(rows(source, workspace));
      for (MemoryAccess cluster : List.of(source, copy)) {
        cluster.ask(new Request.PutLimit(workspace, "t", MONTHLY, 900, null, 0));
        for (int i = 0; i < 14; i++) {
          cluster.ask(Decide.report(workspace, "k" + i, t(1), 60_000).growingTo(t(365)));
          cluster.ask(Decide.commit(workspace, "k" + i, t(1)));
        }
      }
      assertThat(rows(copy, workspace))
          .as(workspace)
          .extracting(LimitUsage::used)
          .isEqualTo(rows(source, workspace).stream().map(LimitUsage::used).toList());
    }
  }

  private void play(String workspace, SplittableRandom random, boolean isSplit) {
    LimitSpec spec = MONTHLY.withSoft(random.nextInt(3) == 0);
    source.ask(new Request.PutLimit(workspace, "t", spec, amount(random), null, 0));
    if (isSplit) {
      source.admin(new AdminRequest.Split(workspace, 2, true, 0));
    }
    for (int i = 0; i < 14; i++) {
      String key = "k" + i;
      String earlier = "k" + random.nextInt(i + 1);
      long amount = amount(random);
      LimitSpec anchored = spec.withCalendar("UTC", rig.nowMs() - 1_000L * i);
      source.ask(
          switch (random.nextInt(12)) {
            case 0 -> new Request.Grant(workspace, "t", key, amount, Answer.NEVER);
            case 1 -> new Request.Grant(workspace, "t", key, 500);
            case 2 -> new Request.PutLimit(workspace, "t", spec, amount, null, 0).replacing();
            case 3 -> new Request.PutLimit(workspace, "t", anchored, amount, null, 0).replacing();
            case 4, 5 -> Decide.reserve(workspace, key, t(amount), 3_600_000);
            case 6 -> Decide.commit(workspace, earlier, t(amount));
            case 7, 8 -> Decide.refund(workspace, earlier, Amounts.NONE);
            default -> Decide.record(workspace, key, t(amount));
          });
    }
  }

  private static long amount(SplittableRandom random) {
    return AMOUNTS[random.nextInt(AMOUNTS.length)];
  }

  @Test
  void evenIfAHoldExpiresBetweenTheImagesOfItsRangeAndItsHome() throws IOException {
    source.ask(new Request.PutLimit("w", "t", MONTHLY, 1_000, null, 0));
    source.admin(new AdminRequest.Split("w", 2, true, 0));
    Position home = Position.home("w");
    List<String> keys =
        IntStream.range(0, 100)
            .mapToObj(i -> "k" + i)
            .filter(key -> Position.of("w", key).keyHigh() < 0)
            .toList();
    source.ask(Decide.reserve("w", keys.get(0), t(10), 3_600_000));
    source.ask(Decide.reserve("w", keys.get(1), t(100), 20_000));
    source.ask(Decide.reserve("w", keys.get(2), t(50), 3_600_000));
    source.ask(new Request.Grant("w", "t", "top-up", 500));
    var hasCopiedTheHolder = new AtomicBoolean();
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)) {
            source.pause(hasCopiedTheHolder.get() ? 30_000 : 0);
            hasCopiedTheHolder.set(
                position.workspace() == home.workspace() && !position.equals(home));
          }
        };
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);

    Restore.Result result = rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    assertThat(rows(copy, "w"))
        .isEqualTo(rows(source, "w"))
        .extracting(LimitUsage::held)
        .containsExactly(60L);
    assertThat(result.endedHolds()).isZero();
  }

  private static List<LimitUsage> rows(MemoryAccess cluster, String workspace) {
    var read = new Request.ReadUsage(workspace, null, true, null, false);
    return ((Answer.Usage) cluster.ask(read)).limits();
  }

  private static Amounts t(long amount) {
    return Amounts.of("t", amount);
  }
}
