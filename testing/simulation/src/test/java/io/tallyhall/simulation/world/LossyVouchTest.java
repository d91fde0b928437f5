package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of five nodes, n3 to n5 have one range of a split workspace. That range goes back to an old disk
 * of n5, while the other, on n1 to n3, loses nothing.
 */
class LossyVouchTest extends NodesWithLanes {
  private static final List<String> SOUND = List.of("n1", "n2", "n3");
  private static final List<String> REWOUND = List.of("n3", "n4", "n5");

  private final List<Runnable> mends = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theWorkspaceHasRoomForAllButItsSurvivingKeys(int rewound) {
    splitAndPlace(rewound);
    assertThat(charge(keyIn(1, "early"), 1)).isEqualTo(Status.ALLOWED);
    MemoryDisk copy = hideAndCopy();
    assertThat(charge(keyIn(1, "later"), 900)).isEqualTo(Status.ALLOWED);

    assertThat(vouchFor(copy).refused()).isEmpty();
    world.runFor(10 * SECOND);

    long rest = rewound == 0 ? 99 : 999;
    assertThat(charge(keyIn(0, "too much"), rest + 1)).isEqualTo(Status.DENIED);
    assertThat(charge(keyIn(0, "the rest"), rest)).isEqualTo(Status.ALLOWED);
  }

  @Test
  void noVouchTakesARangeBackToBeforeItsSplit() {
    splitAndPlace(1);
    MemoryDisk copy = hideAndCopy();
    RangeInfo parent = ranges().getLast();
    admin(new AdminRequest.Split("shop", 4, true, 0), AdminReply.class);
    assertThat(ranges()).hasSize(4);

    AdminReply.Vouched reply = vouchFor(copy);

    assertThat(reply.changed()).noneMatch(note -> note.range() == parent.id());
    assertThat(reply.refused())
        .anyMatch(
            note -> note.range() == parent.id() && note.detail().contains("have missed a split"));
  }

  private void splitAndPlace(int rewound) {
    lanes = 1;
    start(5);
    ask(new Request.PutLimit("shop", "t", LimitSpec.of("t", PeriodKind.YEAR), 1_000, null, 1));
    admin(new AdminRequest.Split("shop", 2, true, 0), AdminReply.class);
    world.runFor(10 * SECOND);
    for (int i = 0; i < 2; i++) {
      place(i, i == rewound ? REWOUND : SOUND);
    }
    RangeInfo range = ranges().get(rewound);
    admin(new AdminRequest.Move(range.id(), range.leader(), "n3", 0, true), AdminReply.class);
  }

  private void place(int index, List<String> wanted) {
    for (String to : wanted) {
      RangeInfo range = ranges().get(index);
      if (!range.replicas().contains(to)) {
        String from =
            range.replicas().stream().filter(it -> !wanted.contains(it)).findAny().orElseThrow();
        admin(new AdminRequest.Move(range.id(), from, to, 0), AdminReply.class);
        world.runFor(2 * SECOND);
      }
    }
    assertThat(ranges().get(index).replicas()).containsExactlyInAnyOrderElementsOf(wanted);
  }

  /** From now on only n3 sees n5's disk, so no survivor can tell that the copy is old. */
  private MemoryDisk hideAndCopy() {
    machine(3).cutPower();
    for (Machine other : List.of(machine(0), machine(1))) {
      mends.add(cluster.network().cut(other, machine(4)));
      mends.add(cluster.network().cut(machine(4), other));
    }
    world.runFor(3 * SECOND);
    return machine(4).disk().copy();
  }

  private AdminReply.Vouched vouchFor(MemoryDisk copy) {
    machine(2).cutPower();
    machine(4).cutPower();
    machine(4).replaceDisk(copy);
    mends.forEach(Runnable::run);
    machine(3).start();
    machine(4).start();
    world.runFor(10 * SECOND);
    return admin(new AdminRequest.Vouch(null), AdminReply.Vouched.class);
  }

  private List<RangeInfo> ranges() {
    return admin(new AdminRequest.ListRanges("shop"), AdminReply.Ranges.class).ranges();
  }

  private static String keyIn(int half, String prefix) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> prefix + i)
        .filter(key -> Position.of("shop", key).keyHigh() >>> 63 == half)
        .findFirst()
        .orElseThrow();
  }

  private Status charge(String key, long amount) {
    return ask(Request.Decide.charge("shop", key, Amounts.of("t", amount)));
  }
}
