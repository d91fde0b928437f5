package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds that were open in a backup, and whose ends the only survivor's disk has lost. */
class SalvagedHoldsTest {
  private static final long TTL_MS = 600_000;
  private static final int FILLERS = 2_000;
  private static final long USED = 100 + 7;

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private final Decide charge = Decide.charge("w", "charged", tokens(100));
  private final long decidedMs;

  SalvagedHoldsTest() throws IOException {
    source.ask(put("w", METER, PeriodKind.MONTH, 1_000));
    decidedMs = rig.nowMs();
    source.ask(List.of(charge, reserve("committed"), reserve("released"), reserve("open")));
    rig.backUp(false);
    source.ask(List.of(commit("committed"), Decide.release("w", "released")));
    // These push the two ends out of the survivor's memory, and into its files.
    source.ask(IntStream.range(0, FILLERS).mapToObj(i -> Decide.release("w", "v" + i)).toList());
    source.pause(3_000);
    source.cutPower("n0");
    source.cutPower("n1");
    MemoryDisk disk = source.diskOf("n2");
    for (String name : disk.list()) {
      for (int at = 0; name.startsWith("records-") && at < disk.size(name); at += 64) {
        disk.rot(name, at);
      }
    }
    assertThat(rig.backUp(true).backup().salvaged())
        .anyMatch(part -> part.source().equals("damaged_survivor"));
  }

  @Test
  void theyAreLostKeysThatNoCallCanUseAgain() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of()));
    List<Decide> calls =
        Stream.of("committed", "released")
            .flatMap(key -> Stream.of(reserve(key), commit(key), Decide.extend("w", key, TTL_MS)))
            .flatMap(call -> Stream.of(call, call.firstSentAt(decidedMs)))
            .toList();
    assertThat(copy.ask(calls)).extracting(Answer::status).containsOnly(Status.TOO_OLD);
    assertThat(((Answer.Allowed) copy.ask(charge)).replayed()).isTrue();
    assertThat(figures(copy, "w", decidedMs)).containsExactly(USED, 10L, 0L);
    assertThat(copy.ask(commit("open"))).isInstanceOf(Answer.Committed.class);
  }

  @Test
  void theirWorkIsBilledOnce() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    var work = List.of(line("w", "charged", 100, decidedMs), line("w", "committed", 7, decidedMs));
    assertThat(rig.restore(copy, billing(work)).work().inDoubt()).isEqualTo(1);
    assertThat(figures(copy, "w", decidedMs)).containsExactly(USED, 10L, 0L);
  }

  private static Decide reserve(String key) {
    return Decide.reserve("w", key, tokens(10), TTL_MS);
  }

  private static Decide commit(String key) {
    return Decide.commit("w", key, tokens(7));
  }
}
