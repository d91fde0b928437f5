package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.Restore;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A slice of a split workspace answers a charge from its home's verdict, and stops on a bug before
 * it has stored that verdict. A backup is taken, and then the bug is mended.
 */
class StoppedSliceBackupTest extends ShopOnThreeNodes {
  /** The slice's claim and the home's verdict. */
  private static final int COMMANDS_BEFORE_THE_COPY = 2;

  private final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));
  private final SplittableRandom runIds = new SplittableRandom(1);
  private List<Machine> ofTheSlice;
  private List<String> keys;

  @BeforeEach
  void backUpWhileTheSliceIsStopped() {
    watchReplicas();
    startAmong(5, 8);
    moveTheSliceOffHomesLeader();
    ReplicaView slice = slice();
    ofTheSlice = machinesOf(slice);
    keys =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "key" + i)
            .filter(key -> slice.bounds().contains(charge(key).position()))
            .limit(3)
            .toList();

    cluster.release().plantInApply(COMMANDS_BEFORE_THE_COPY, _ -> true);
    expect(charge(keys.getFirst()), Status.ALLOWED);
    world.runFor(5 * SECOND);
    assertThat(ofTheSlice).allMatch(it -> it.stops().size() == 1);
    backUp(false);

    cluster.machines().forEach(cluster.release()::mend);
    ofTheSlice.forEach(Machine::kill);
    ofTheSlice.forEach(Machine::start);
    world.runFor(10 * SECOND);
    // These tell home that it may forget the verdict.
    keys.stream().skip(1).forEach(key -> expect(charge(key), Status.ALLOWED));
  }

  @Test
  void theBackupHasTheCharge() {
    restoreAndFindTheCharge();
  }

  @Test
  void soDoesASalvageThatFallsBackOnItForTheSlice() {
    ofTheSlice.forEach(Machine::retire);
    backUp(true);
    restoreAndFindTheCharge();
  }

  private ReplicaView slice() {
    Position last = Position.home(SHOP).lastOfWorkspace();
    return cluster.machines().stream()
        .flatMap(machine -> machine.replicas().stream())
        .filter(view -> view.serving() && view.group() != Groups.DIRECTORY)
        .filter(view -> view.bounds().contains(last))
        .findAny()
        .orElseThrow();
  }

  private List<Machine> machinesOf(ReplicaView range) {
    return cluster.machines().stream().filter(it -> it.isAmong(range.voters())).toList();
  }

  /** So that home outlives the slice's machines. */
  private void moveTheSliceOffHomesLeader() {
    List<Machine> before = machinesOf(slice());
    Machine from = homeLeader();
    Machine to =
        cluster.machines().stream().filter(it -> !before.contains(it)).findFirst().orElseThrow();
    var move = new AdminRequest.Move(slice().group(), from.name(), to.name(), 0);
    from.input(node -> node.admin(move, _ -> {}));
    world.runFor(10 * SECOND);
    assertThat(machinesOf(slice())).doesNotContain(from);
  }

  private void backUp(boolean salvage) {
    var options = new Backup.Options(8_000_000, salvage, 0);
    runCommand(nodes -> Backup.take(nodes, folder, options, runIds, _ -> {}));
  }

  private void restoreAndFindTheCharge() {
    around = (_, ranges) -> ranges;
    found(3, world.epochMillis());
    runCommand(nodes -> Restore.run(nodes, folder, _ -> {}));
    expect(Request.Decide.lookup(SHOP, keys.getFirst()), Status.FOUND);
  }

  /** More than the slice holds, so it asks home. */
  private static Request.Decide charge(String key) {
    return Request.Decide.charge(SHOP, key, tokens(300));
  }
}
