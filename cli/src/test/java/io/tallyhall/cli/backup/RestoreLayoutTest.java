package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupReply.Layout;
import io.tallyhall.node.backup.BackupReply.LedRange;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore spreads a workspace that was split, though it begins in one range of the new cluster.
 */
class RestoreLayoutTest {
  private static final int KEYS = 3_000;

  private final RestoreRig rig = new RestoreRig(1);
  private final List<Request.Decide> charges =
      IntStream.range(0, KEYS)
          .mapToObj(i -> Request.Decide.charge("big", "k" + i, tokens(1)))
          .toList();

  RestoreLayoutTest() throws IOException {
    rig.source.ask(put("big", METER, PeriodKind.LIFETIME, KEYS));
    rig.source.admin(new AdminRequest.Split("big", 32, true, 0));
    rig.source.ask(charges);
    rig.backUp(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 9})
  void noNodeIsGivenMuchMoreThanItsShareOfTheKeys(int nodes) throws IOException {
    MemoryAccess copy = new MemoryAccess(nodes, 2, rig.source.millis());

    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    for (String node : copy.names) {
      assertThat(keysOn(copy, node)).as(node).isLessThan((long) (1.15 * 3 * KEYS / nodes));
    }
    assertThat(copy.ask(charges))
        .allMatch(answer -> answer instanceof Answer.Allowed allowed && allowed.replayed());
    assertThat(RestoreRig.figures(copy, "big", rig.nowMs())).containsExactly((long) KEYS, 0L, 0L);
  }

  @Test
  void aRestoreThatIsRunAgainMovesNothingThatItHasLoaded() throws IOException {
    MemoryAccess copy = new MemoryAccess(6, 2, rig.source.millis());
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Load load && !load.chunks().isEmpty()) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, Restore.Options.ONLY_THE_BACKUP))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    List<BackupRequest> calls = new ArrayList<>();
    copy.onCall = (_, request) -> calls.add(request);

    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    assertThat(calls)
        .noneMatch(call -> call instanceof BackupRequest.Move || call instanceof BackupRequest.Cut);
  }

  @Test
  void itGoesOnBesideADeadNode() throws IOException {
    MemoryAccess copy = new MemoryAccess(7, 2, rig.source.millis());
    copy.cutPower("n6");

    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    assertThat(RestoreRig.figures(copy, "big", rig.nowMs())).containsExactly((long) KEYS, 0L, 0L);
  }

  @Test
  void aRangeKeepsAReplicaInEachZone() {
    SortedMap<String, Layout> nodes = new TreeMap<>();
    for (String name : List.of("a1", "a2", "a3", "b1", "b2", "c1", "c2")) {
      nodes.put(name, new Layout(name.substring(0, 1), name, true, false, List.of()));
    }
    List<LedRange> ranges =
        LongStream.range(0, 24)
            .mapToObj(id -> new LedRange(id, Bounds.ALL, List.of("a1", "b1", "c1")))
            .toList();

    List<List<BackupRequest.Move>> plan = Spread.of(nodes, ranges, _ -> 100, _ -> 100);

    assertThat(plan.stream().flatMap(List::stream))
        .isNotEmpty()
        .allMatch(move -> move.from().charAt(0) == move.to().charAt(0));
  }

  @Test
  void theNodesOfTheRangeWithMostKeysGetTheirShareOfWorkspacesToo() {
    SortedMap<String, Layout> nodes = new TreeMap<>();
    List<String> names = List.of("a", "b", "c", "d", "e", "f");
    names.forEach(name -> nodes.put(name, new Layout("", name, true, false, List.of())));
    List<LedRange> ranges =
        LongStream.range(0, 24)
            .mapToObj(id -> new LedRange(id, Bounds.ALL, names.subList(0, 3)))
            .toList();

    var plan = Spread.of(nodes, ranges, range -> range.range() == 0 ? 30_000 : 100, _ -> 100_000);

    assertThat(plan).hasSizeBetween(12, 13);
  }

  private long keysOn(MemoryAccess copy, String node) throws IOException {
    List<BackupReply.ReplicaInfo> replicas =
        copy.call(node, new BackupRequest.Inventory(), BackupReply.Inventory.class).replicas();
    return charges.stream()
        .filter(
            key -> replicas.stream().anyMatch(replica -> replica.bounds().contains(key.position())))
        .count();
  }
}
