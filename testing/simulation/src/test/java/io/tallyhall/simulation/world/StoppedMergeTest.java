package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.Restore;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slice is sealed for a merge into its home, which then stops on a bug on every node. */
class StoppedMergeTest extends ShopOnThreeNodes {
  private final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));
  private String keyOfHome;
  private String keyOfTheSlice;

  @BeforeEach
  void sealTheSlice() {
    watchReplicas();
    placement = placement.mergingAfter(5_000);
    start(2);
    Bounds slice = viewsAt(Position.home(SHOP).lastOfWorkspace()).findAny().orElseThrow().bounds();
    keyOfTheSlice = firstKey(slice::contains);
    keyOfHome = firstKey(position -> !slice.contains(position));
    expect(charge(keyOfTheSlice), Status.ALLOWED);

    // The merge waits for this follower to have the seal, which leaves time for a call.
    Machine far =
        cluster.machines().stream().filter(it -> !it.equals(homeLeader())).findAny().orElseThrow();
    cluster.network().delay(far, 0, 20 * MILLI);
    var merge = new AdminRequest.Split(SHOP, 1, null, 0);
    homeLeader().input(node -> node.admin(merge, _ -> {}));
    assertThat(world.runUntil(this::isSealed, 60 * SECOND)).isTrue();
    cluster.release().plantInApply(0, _ -> true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSliceGoesOnIfHomeStoppedBeforeItLoggedTheMerge(boolean powerIsCut) {
    caller.call(charge(keyOfHome), true, FORWARDER_TIMEOUT_MS, _ -> {});
    assertThat(world.runUntil(() -> !stoppedMachines().isEmpty(), SECOND)).isTrue();
    if (powerIsCut) {
      cluster.machines().forEach(Machine::cutPower);
      cluster.machines().forEach(Machine::start);
    }
    awaitTheStop();

    expect(lookup(keyOfTheSlice), Status.FOUND);

    mendAndMerge();
    expect(lookup(keyOfHome), Status.FOUND);
  }

  @Test
  void aBackupHasTheSliceIfHomeStoppedAtTheMerge() {
    awaitTheStop();
    List<String> lines = new ArrayList<>();
    var options = new Backup.Options(8_000_000, false, 0);

    runCommand(nodes -> Backup.take(nodes, folder, options, new SplittableRandom(1), lines::add));

    assertThat(lines).anyMatch(line -> line.contains("waits to be merged into range"));
    assertThat(isSealed()).isTrue();
    mendAndMerge();
    around = (_, ranges) -> ranges;
    found(3, world.epochMillis());
    runCommand(nodes -> Restore.run(nodes, folder, _ -> {}));
    expect(lookup(keyOfTheSlice), Status.FOUND);
    expect(Request.Decide.charge(SHOP, "too-much", tokens(1_000)), Status.DENIED);
    expect(Request.Decide.charge(SHOP, "the-rest", tokens(999)), Status.ALLOWED);
  }

  @Test
  @ExpectedToFail(
      value = "a mended release will apply the merge, with the slice as it was at its seal",
      withExceptions = AssertionError.class)
  void theSliceGoesOnIfHomeStoppedAtTheMerge() {
    awaitTheStop();

    expect(lookup(keyOfTheSlice), Status.FOUND);
  }

  private void awaitTheStop() {
    world.runFor(5 * SECOND);
    assertThat(stoppedMachines()).hasSize(3);
  }

  private void mendAndMerge() {
    cluster.machines().forEach(cluster.release()::mend);
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    Position last = Position.home(SHOP).lastOfWorkspace();
    world.runFor(60 * SECOND);
    assertThat(viewsAt(last)).hasSize(3).allMatch(it -> it.bounds().contains(Position.home(SHOP)));
    expect(lookup(keyOfTheSlice), Status.FOUND);
  }

  private List<Machine> stoppedMachines() {
    return cluster.machines().stream().filter(it -> !it.stops().isEmpty()).toList();
  }

  private boolean isSealed() {
    return viewsAt(charge(keyOfTheSlice).position()).anyMatch(view -> view.seal() != null);
  }

  private Stream<ReplicaView> viewsAt(Position position) {
    return cluster.machines().stream()
        .flatMap(machine -> machine.replicas().stream())
        .filter(view -> view.group() != Groups.DIRECTORY && view.bounds() != null)
        .filter(view -> view.bounds().contains(position));
  }

  private static String firstKey(Predicate<Position> wanted) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "key" + i)
        .filter(key -> wanted.test(charge(key).position()))
        .findFirst()
        .orElseThrow();
  }

  private static Request.Decide charge(String key) {
    return Request.Decide.charge(SHOP, key, tokens(1));
  }

  private static Request.Decide lookup(String key) {
    return Request.Decide.lookup(SHOP, key);
  }
}
