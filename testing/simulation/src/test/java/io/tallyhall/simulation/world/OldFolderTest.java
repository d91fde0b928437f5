package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old copies of data folders, beyond the minority that the cluster repairs by itself. */
class OldFolderTest extends NodesWithLanes {
  @Test
  void aFolderThatOneLaneKnowsToBeOldTakesNoVouchInAny() {
    start(3);
    MemoryDisk copy = machine(1).disk().copy();
    assertThat(charge(0, "seen", world.epochMillis())).isEqualTo(Status.ALLOWED);
    decideWithoutTheFirst();
    startOn(machine(1), copy);

    for (int starts = 0; starts < 2; starts++) {
      world.runFor(10 * SECOND);
      assertThat(status().unavailable()).isNotEmpty().allMatch(wait -> wait.vouch() == null);
      assertThat(admin(new AdminRequest.Vouch("n2"), AdminReply.Failed.class).message())
          .contains("nothing changed", "old copy");
      machine(1).cutPower();
      machine(1).start();
    }
  }

  @Test
  void aWitnessThatResumesByItsBootNoteStopsTwoOldCopies() {
    start(3);
    List<MemoryDisk> copies = copies();
    assertThat(chargeAll("seen", world.epochMillis())).containsOnly(Status.ALLOWED);
    decideWithoutTheFirst();
    machine(0).kill();
    machine(0).start();

    assertTwoCopiesWait(copies);
  }

  @Test
  void twoCopiesThatTheirNotesShowToBeOldWaitBesideANodeThatNeverStopped() {
    start(3);
    Runnable reconnect = cluster.isolate(machine(0));
    List<MemoryDisk> copies = copies();
    world.runFor(5 * SECOND);
    assertThat(chargeAll("unseen", world.epochMillis())).containsOnly(Status.ALLOWED);
    machine(1).kill();
    machine(2).kill();
    reconnect.run();

    assertTwoCopiesWait(copies);
  }

  @Test
  void aSingleNodeDecidesNothingOnAFolderThatItKnowsToBeOld() {
    start(1);
    MemoryDisk copy = machine(0).disk().copy();
    assertThat(charge(0, "later", world.epochMillis())).isEqualTo(Status.ALLOWED);
    MemoryDisk newest = machine(0).disk();

    for (int starts = 0; starts < 2; starts++) {
      startOn(machine(0), copy);
      world.runFor(20 * SECOND);
      assertThat(status().unavailable())
          .isNotEmpty()
          .allMatch(wait -> wait.vouch() == null && wait.waitsFor().contains("old copy"));
      admin(new AdminRequest.Vouch("n1"), AdminReply.Failed.class);
      assertThat(machine(0).replicas()).noneMatch(ReplicaView::serving);
    }

    startOn(machine(0), newest);
    assertHealthy(1);
    assertThat(ask(Request.Decide.lookup("w0", "later"))).isEqualTo(Status.FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void afterAVouchAKeyThatMayBeLostIsNotDecidedAgain(int laneCount) {
    lanes = laneCount;
    start(3);
    MemoryDisk copy = machine(1).disk().copy();
    long lostAtMs = decideWithoutTheFirst();
    startOn(machine(1), copy);
    world.runFor(70 * SECOND);
    long waitingSinceMs = world.epochMillis();
    world.runFor(10 * SECOND);

    admin(new AdminRequest.Vouch("n2"), AdminReply.Vouched.class);
    world.runFor(5 * SECOND);
    admin(new AdminRequest.Split("w0", 4, null, 0), AdminReply.class);
    restart(machine(0));
    restart(machine(1));

    assertThat(chargeAll("k", lostAtMs)).containsOnly(Status.ALLOWED);
    assertThat(chargeAll("unseen", lostAtMs)).containsOnly(Status.TOO_OLD);
    assertThat(chargeAll("waiting", waitingSinceMs)).containsOnly(Status.ALLOWED);
    assertThat(chargeAll("new", world.epochMillis())).containsOnly(Status.ALLOWED);
  }

  @Test
  void snapshotsOfAllNodesStartAndRefuseTheKeysThatTheyLack() {
    start(3);
    List<MemoryDisk> copies = copies();
    long lostAtMs = world.epochMillis();
    assertThat(chargeAll("lost", lostAtMs)).containsOnly(Status.ALLOWED);
    cluster.machines().forEach(Machine::kill);

    IntStream.range(0, 3).forEach(i -> startOn(machine(i), copies.get(i)));
    world.runFor(10 * SECOND);
    long startedAtMs = world.epochMillis();

    assertHealthy(3);
    assertThat(chargeAll("new", startedAtMs)).containsOnly(Status.ALLOWED);
    assertThat(chargeAll("lost", lostAtMs)).containsOnly(Status.TOO_OLD);
  }

  /** The other two then lose their power. Returns when the keys were first sent. */
  private long decideWithoutTheFirst() {
    world.runFor(2 * SECOND);
    Runnable reconnect = cluster.isolate(machine(0));
    world.runFor(5 * SECOND);
    long sentAtMs = world.epochMillis();
    assertThat(chargeAll("unseen", sentAtMs)).containsOnly(Status.ALLOWED);
    machine(1).cutPower();
    machine(2).cutPower();
    reconnect.run();
    return sentAtMs;
  }

  private void assertTwoCopiesWait(List<MemoryDisk> copies) {
    startOn(machine(1), copies.get(1));
    startOn(machine(2), copies.get(2));
    world.runFor(20 * SECOND);

    assertThat(cluster.machines()).flatMap(Machine::replicas).noneMatch(ReplicaView::serving);
    assertThat(status().unavailable())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().startsWith("a salvage"));
  }

  private List<MemoryDisk> copies() {
    return cluster.machines().stream().map(machine -> machine.disk().copy()).toList();
  }

  private static void startOn(Machine machine, MemoryDisk disk) {
    machine.kill();
    machine.replaceDisk(disk);
    machine.start();
  }

  private List<Status> chargeAll(String key, long firstSentAtMs) {
    return IntStream.range(0, WORKSPACES).mapToObj(i -> charge(i, key, firstSentAtMs)).toList();
  }
}
