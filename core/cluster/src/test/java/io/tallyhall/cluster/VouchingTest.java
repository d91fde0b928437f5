package io.tallyhall.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Advice;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminReply.ReplicaNote;
import io.tallyhall.cluster.admin.AdminReply.Vouched;
import io.tallyhall.cluster.admin.AdminReply.Wait;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.AdminRequest.FromCaller;
import io.tallyhall.cluster.admin.AdminRequest.Vouch;
import io.tallyhall.cluster.admin.AdminRequest.VouchAlone;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VouchingTest {
  private static final int GROUPS = 13;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statusNamesTheWaitOfARestartedNodeAndVouchingEndsIt(boolean all) {
    TestCluster cluster = withN3DeadAndN2Restarted();
    for (TestNode asked : cluster.running()) {
      assertThat(waits(cluster, asked))
          .hasSize(GROUPS)
          .allMatch(wait -> wait.nodes().equals(List.of("n3")))
          .allMatch(wait -> wait.waitsFor().contains("vouch for n2"))
          .allMatch(wait -> new Advice("n2", false).equals(wait.vouch()));
    }

    Vouched reply = cluster.admin(cluster.node("n1"), new Vouch(all ? null : "n2"), Vouched.class);

    assertThat(reply.changed()).hasSize(GROUPS);
    cluster.await("every group is served", 5_000, () -> cluster.groups().size() == GROUPS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVouchThatWasHeldUpMissesALaterRun(boolean all) {
    TestCluster cluster = withN3DeadAndN2Restarted();
    TestNode asked = cluster.node("n1");
    TestNode named = cluster.node("n2");
    Vouch vouch = new Vouch(all ? null : named.name);
    AdminCaller heldUp = Callers.withTicket(cluster, asked, vouch);
    named.kill();
    named.start();
    cluster.run(5_000);

    cluster.admin(asked, new FromCaller(vouch, heldUp), Failed.class);
    cluster.admin(asked, new FromCaller(vouch, (_, waits) -> waits.accept(false)), Failed.class);

    AdminCaller prompt = Callers.withTicket(cluster, asked, vouch);
    assertThat(cluster.admin(named, new FromCaller(vouch, prompt), Vouched.class).changed())
        .hasSize(GROUPS);
  }

  @Test
  void aVouchForAMoveThatWasHeldUpMissesALaterRun() {
    TestCluster cluster = TestCluster.ready(2);
    cluster.run(2_000);
    TestNode moved = cluster.node("n1");
    moved.kill();
    cluster.run(5_000);
    moved.address = "moved:1";
    moved.start();
    Vouch vouch = new Vouch("n1");
    AdminCaller heldUp = Callers.withTicket(cluster, moved, vouch);
    moved.kill();
    cluster.run(100);
    moved.start();

    cluster.admin(moved, new FromCaller(vouch, heldUp), Failed.class);
    cluster.admin(moved, new FromCaller(vouch, (_, waits) -> waits.accept(false)), Failed.class);
    cluster.run(20_000);
    assertThat(moved.isReady()).isFalse();

    AdminCaller prompt = Callers.withTicket(cluster, moved, vouch);
    cluster.admin(moved, new FromCaller(vouch, prompt), Vouched.class);
    cluster.await("it has moved", 20_000, moved::isReady);
  }

  @Test
  void aVouchsTicketExpires() {
    TestCluster cluster = withN3DeadAndN2Restarted();
    TestNode asked = cluster.node("n1");
    Vouch vouch = new Vouch("n2");
    FromCaller copy = new FromCaller(vouch, Callers.withTicket(cluster, asked, vouch));

    cluster.run(14_000);
    cluster.admin(asked, copy, Vouched.class);
    cluster.run(16_000);
    cluster.admin(asked, copy, Failed.class);
  }

  @Test
  void aVouchReachesOnlyTheRangeNamedAndSaysWhenItChangesNothing() {
    TestCluster cluster = withN3DeadAndN2Restarted();
    TestNode asked = cluster.node("n1");
    long range = waits(cluster, asked).getLast().range();

    Vouched first = cluster.admin(asked, new Vouch("n2", range), Vouched.class);
    cluster.run(5_000);
    Vouched again = cluster.admin(asked, new Vouch("n2", range), Vouched.class);

    assertThat(first.changed())
        .containsExactly(new ReplicaNote("n2", range, "no longer waits for n3"));
    assertThat(cluster.groups()).extracting(RangeDescriptor::group).containsExactly(range);
    assertThat(again.changed()).isEmpty();
    assertThat(again.message()).startsWith("nothing changed");
    assertRefused(cluster, asked, new Vouch("n2", 12_345L), "no such replica");
    assertRefused(cluster, asked, new VouchAlone("n2", 0L), "not one of two voters");
  }

  @Test
  void statusNamesASplitsChildThatHasNeverHadALeader() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode leader = cluster.node("n3");
    RangeDescriptor parent =
        cluster.groups().stream()
            .filter(group -> group.group() != 0 && group.leader() == leader.id())
            .findFirst()
            .orElseThrow();
    Position point = new Position(parent.bounds().first().workspace() + 1, 0, 0);
    leader.input(() -> assertThat(leader.host.split(parent.group(), List.of(point))).isTrue());
    cluster.await("the split is applied", 100, () -> leader.host.views().size() > GROUPS);
    cluster.nodes.forEach(TestNode::kill);
    cluster.node("n1").start();
    cluster.node("n2").start();
    cluster.run(5_000);
    cluster.admin(cluster.node("n1"), new Vouch(null), Vouched.class);
    cluster.run(10_000);

    assertThat(waits(cluster, cluster.node("n1")))
        .singleElement()
        .matches(wait -> wait.vouch() != null && wait.nodes().equals(List.of("n3")));
  }

  @Test
  void aVouchReachesANodeThatIsBackUnderAnIdentityNoLongerListed() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode returning = cluster.node("n2");
    TestNode asked = cluster.node("n1");
    MemoryDisk firstDisk = returning.disk.copy();
    returning.wipe();
    returning.start();
    cluster.await(
        "its second identity is a learner of the directory",
        20_000,
        () ->
            cluster.groups().stream()
                .anyMatch(group -> group.group() == 0 && !group.learners().isEmpty()));
    List<TestNode> restarted = List.of(returning, cluster.node("n3"));
    restarted.forEach(TestNode::kill);
    returning.disk = firstDisk;
    restarted.forEach(TestNode::start);
    cluster.run(5_000);

    Vouched reply = cluster.admin(asked, new Vouch("n2"), Vouched.class);

    assertThat(reply.changed()).anyMatch(note -> note.node().equals("n2") && note.range() == 0);
  }

  @Test
  void aNodeThatAnotherMemberHearsIsNotTakenForLost() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode restarted = cluster.node("n2");
    cluster.severed.add(List.of(restarted.address, cluster.node("n3").address));
    restarted.kill();
    restarted.start();
    cluster.run(5_000);

    assertRefused(cluster, restarted, new Vouch("n2"), "waits for a node that is running");
  }

  @Test
  void norIsOneThatIsSilentForTwoSecondsJustThen() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode restarted = cluster.node("n2");
    cluster.severed.add(List.of(restarted.address, cluster.node("n3").address));
    restarted.kill();
    restarted.start();
    cluster.run(5_000);

    cluster.cutOff.add(cluster.node("n3"));
    cluster.run(100);
    List<AdminReply> replies = cluster.ask(cluster.node("n1"), new Vouch("n2"));
    cluster.run(1_800);
    cluster.cutOff.clear();
    cluster.await("the vouch is answered", 10_000, () -> !replies.isEmpty());

    assertThat(replies).singleElement().asString().contains("waits for a node that is running");
  }

  @Test
  void aNodeThatHearsNoMajorityRefuses() {
    TestCluster cluster = withN3DeadAndN2Restarted();
    cluster.node("n1").kill();

    assertRefused(cluster, cluster.node("n2"), new Vouch("n2"), "no majority");
  }

  @Test
  void aDamagedNodeIsNeitherAdvisedNorAccepted() {
    TestCluster cluster = withN3DeadAndN2Restarted();
    TestNode damaged = cluster.node("n2");
    damaged.kill();
    damaged.disk.list().stream()
        .filter(name -> name.startsWith("log-"))
        .forEach(name -> damaged.disk.rot(name, 40));
    damaged.start();
    cluster.run(90_000);

    assertThat(waits(cluster, cluster.node("n1")))
        .hasSize(GROUPS)
        .allMatch(wait -> wait.vouch() == null && wait.waitsFor().contains("damaged"));
    assertRefused(cluster, cluster.node("n1"), new Vouch("n2"), "damaged disk");
  }

  @Test
  void aRangeThatLosesOneOfTwoVotersDuringARepairGoesOnOnceItsLearnerAnswers() {
    TestCluster cluster = TestCluster.ready(4);
    RangeDescriptor pair = awaitPair(cluster);
    TestNode survivor = among(cluster, List.of(pair.leader()));
    TestNode learner = among(cluster, pair.learners());
    cluster.running().stream().filter(node -> !node.equals(survivor)).forEach(TestNode::kill);
    cluster.run(5_000);
    var alone = new VouchAlone(survivor.name, pair.group());

    assertThat(adviceOn(pair, cluster, survivor)).isEmpty();
    assertRefused(cluster, survivor, alone, "silent or damaged learner");

    learner.start();
    cluster.run(2_000);
    cluster.ask(survivor, new Vouch(survivor.name));
    cluster.run(5_000);
    assertThat(cluster.groups()).extracting(RangeDescriptor::group).doesNotContain(pair.group());
    assertThat(adviceOn(pair, cluster, survivor)).contains(new Advice(survivor.name, true));

    Vouched reply = cluster.admin(survivor, alone, Vouched.class);

    assertThat(reply.changed()).extracting(ReplicaNote::range).containsExactly(pair.group());
    cluster.await(
        "the range is served",
        5_000,
        () -> cluster.groups().stream().anyMatch(group -> group.group() == pair.group()));
  }

  @Test
  void aRangeThatLosesAVoterAsItRemovesAnotherIsAdvisedToGoOnAlone() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode survivor = cluster.node("n1");
    RangeDescriptor range =
        cluster.groups().stream()
            .filter(group -> group.group() != 0 && group.leader() == survivor.id())
            .findFirst()
            .orElseThrow();
    long removed = cluster.node("n3").id();
    survivor.input(() -> assertThat(survivor.host.remove(range.group(), removed)).isTrue());
    cluster.node("n2").kill();
    cluster.run(10_000);
    assertThat(adviceOn(range, cluster, survivor)).contains(new Advice("n1", true));

    cluster.admin(survivor, new VouchAlone("n1", range.group()), Vouched.class);

    cluster.await(
        "the range is served",
        5_000,
        () -> cluster.groups().stream().anyMatch(group -> group.group() == range.group()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastNodeHasATimeForTheRangeThatGoesOnAloneButDropsNoRecords(boolean restarts) {
    TestCluster cluster = TestCluster.ready(3);
    TestNode survivor = goOnAloneAsTheLastNode(cluster);
    if (restarts) {
      survivor.kill();
      survivor.start();
    }

    cluster.await("it may stamp", 20_000, () -> survivor.agreedClock().mayStampBy());
    assertThat(survivor.agreedClock().mayForgetBy()).isFalse();
  }

  @Test
  void anOnlyVoterGivesUpItsTimeOnceAnotherClockObjects() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode survivor = goOnAloneAsTheLastNode(cluster);
    cluster.await("it may stamp", 20_000, () -> survivor.agreedClock().mayStampBy());
    survivor.skewMillis += 60_000;
    survivor.bootNanos += 60_000_000_000L;
    cluster.run(10_000);
    assertThat(survivor.agreedClock().mayStampBy()).isFalse();

    cluster.node("n3").start();

    for (int step = 0; step < 30; step++) {
      cluster.run(1_000);
      assertThat(survivor.agreedClock().mayStampBy()).isFalse();
    }
  }

  private static TestNode goOnAloneAsTheLastNode(TestCluster cluster) {
    List<TestNode> pair =
        cluster.nodes.subList(0, 2).stream().sorted(Comparator.comparing(TestNode::id)).toList();
    TestNode survivor = pair.getFirst();
    cluster.nodes.forEach(node -> node.latestStampMs = cluster.wallMillis());
    List<Long> ranges = List.of(0L, pair.getLast().cluster.replicas().led().getLast().group());
    ranges.forEach(range -> shrinkTo(cluster, range, pair));
    cluster.node("n3").kill();
    pair.getLast().kill();
    cluster.run(5_000);
    for (long range : ranges) {
      cluster.admin(survivor, new VouchAlone(survivor.name, range), Vouched.class);
      cluster.run(2_000);
    }
    return survivor;
  }

  @Test
  void goingOnAloneWithoutARangeIsRefusedIfPairsLackDifferentVoters() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode survivor = cluster.node("n1");
    List<RangeDescriptor> ranges = cluster.groups().stream().filter(g -> g.group() != 0).toList();
    List<RangeDescriptor> led = ranges.stream().filter(g -> g.leader() == survivor.id()).toList();
    survivor.input(
        () -> {
          assertThat(survivor.host.remove(led.get(0).group(), cluster.node("n2").id())).isTrue();
          assertThat(survivor.host.remove(led.get(1).group(), cluster.node("n3").id())).isTrue();
        });
    cluster.await(
        "two pairs",
        100,
        () -> survivor.host.views().stream().filter(v -> v.voters().size() == 2).count() == 2);
    cluster.node("n2").kill();
    cluster.node("n3").kill();
    cluster.run(3_000);

    assertRefused(cluster, survivor, new VouchAlone("n1", null), "name the range");

    long named = led.getFirst().group();
    assertRefused(cluster, survivor, new VouchAlone("n1", named), "needs the directory");
    cluster.node("n2").start();
    cluster.run(3_000);
    cluster.admin(survivor, new Vouch("n2", 0L), Vouched.class);
    cluster.await("the directory is served", 10_000, () -> isServed(cluster, 0));
    cluster.admin(survivor, new VouchAlone("n1", named), Vouched.class);
    cluster.run(3_000);
    assertThat(isServed(cluster, named)).isTrue();
  }

  @Test
  void onlyOneOfAPairGoesOnAloneThoughBothReachTheDirectory() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode arbiter = cluster.directoryLeader();
    List<TestNode> pair = cluster.nodes.stream().filter(node -> !node.equals(arbiter)).toList();
    long range = pair.getFirst().cluster.replicas().led().getFirst().group();
    shrinkTo(cluster, range, pair);
    cluster.severed.add(pair.stream().map(node -> node.address).toList());
    cluster.run(3_000);

    List<List<AdminReply>> replies =
        pair.stream().map(node -> cluster.ask(node, new VouchAlone(node.name, range))).toList();
    cluster.run(5_000);

    assertThat(replies).map(List::getFirst).filteredOn(Vouched.class::isInstance).hasSize(1);
    assertThat(cluster.groups()).filteredOn(group -> group.group() == range).hasSize(1);
  }

  @Test
  void onlyOneSideOfACutGoesOnAloneIfTheDirectoryIsAPairToo() {
    TestCluster cluster = TestCluster.ready(3);
    List<TestNode> pair = List.of(cluster.directoryLeader(), cluster.node("n2"));
    List<Long> ranges = List.of(0L, pair.getLast().cluster.replicas().led().getFirst().group());
    ranges.forEach(range -> shrinkTo(cluster, range, pair));
    cluster.node("n3").kill();
    cluster.cutOff.add(pair.getFirst());
    cluster.run(3_000);
    assertThat(pair.stream().flatMap(node -> waits(cluster, node).stream()))
        .filteredOn(wait -> wait.vouch() != null)
        .map(Wait::range)
        .containsExactly(0L);

    for (long range : ranges) {
      pair.forEach(node -> cluster.ask(node, new VouchAlone(node.name, range)));
      cluster.run(5_000);
    }

    assertThat(cluster.groups())
        .map(RangeDescriptor::group)
        .containsExactlyInAnyOrderElementsOf(ranges);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyOneOfAPairGoesOnAloneThoughBothReachTheirLearner(boolean isDirectory) {
    askBothBesideTheirLearner(TestCluster.ready(3), isDirectory);
  }

  @Test
  void aLearnerDecidesInFormat5Too() {
    TestCluster cluster = new TestCluster().plan(3);
    cluster.nodes.forEach(node -> node.format = ClusterFormat.RELEASE_0_5);
    cluster.startAll().run(2_000);
    askBothBesideTheirLearner(cluster, true);
  }

  @Test
  void aLearnerDecidesDuringAnUpgradeToo() {
    TestCluster cluster = new TestCluster().plan(3);
    cluster.nodes.forEach(node -> node.format = ClusterFormat.RELEASE_0_7);
    cluster.startAll();
    for (TestNode node : cluster.nodes.subList(0, 2)) {
      node.kill();
      node.format = ClusterFormat.NEWEST;
    }
    cluster.startAll().run(2_000);
    askBothBesideTheirLearner(cluster, true);
  }

  private static void askBothBesideTheirLearner(TestCluster cluster, boolean isDirectory) {
    List<TestNode> pair = List.of(cluster.directoryLeader(), cluster.node("n2"));
    long range = isDirectory ? 0 : pair.getLast().cluster.replicas().led().getFirst().group();
    shrinkToAPairWithALearner(cluster, range, pair, cluster.node("n3").id());
    cluster.severed.add(pair.stream().map(node -> node.address).toList());
    cluster.run(3_000);
    // Neither's new membership reaches the learner before the other has decided.
    cluster.latencyNanos = 100_000_000;
    cluster.run(3_000);

    List<List<AdminReply>> replies = new ArrayList<>();
    for (TestNode node : pair.reversed()) {
      replies.add(cluster.ask(node, new VouchAlone(node.name, range)));
    }
    cluster.run(8_000);

    assertThat(replies).map(List::getFirst).filteredOn(Vouched.class::isInstance).hasSize(1);
    assertThat(cluster.groups()).filteredOn(group -> group.group() == range).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000})
  void oneOfAPairGoesOnAloneBesideAFarLearnerWhicheverOfThemIsAsked(int roundTripMillis) {
    for (boolean asksLearner : List.of(false, true)) {
      TestCluster cluster = TestCluster.ready(3);
      List<TestNode> pair = List.of(cluster.directoryLeader(), cluster.node("n2"));
      TestNode survivor = pair.getFirst();
      TestNode learner = cluster.node("n3");
      shrinkToAPairWithALearner(cluster, 0, pair, learner.id());
      pair.getLast().kill();
      learner.sendDelayNanos = roundTripMillis * 1_000_000L;
      cluster.run(15_000);

      var alone = new VouchAlone(survivor.name, 0L);
      Vouched reply = cluster.admin(asksLearner ? learner : survivor, alone, Vouched.class);

      assertThat(reply.changed()).extracting(ReplicaNote::range).containsExactly(0L);
    }
  }

  @Test
  void aRefusalToGoOnAloneClaimsNothingAgainstTheOtherVoter() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode arbiter = cluster.directoryLeader();
    List<TestNode> pair = cluster.nodes.stream().filter(node -> !node.equals(arbiter)).toList();
    long range = pair.getFirst().cluster.replicas().led().getFirst().group();
    long silentLearner = 4_242;
    shrinkToAPairWithALearner(cluster, range, pair, silentLearner);
    cluster.severed.add(pair.stream().map(node -> node.address).toList());
    cluster.run(3_000);

    for (TestNode node : pair) {
      assertRefused(cluster, node, new VouchAlone(node.name, range), "silent or damaged learner");
    }
  }

  private static void shrinkToAPairWithALearner(
      TestCluster cluster, long range, List<TestNode> pair, long learner) {
    shrinkTo(cluster, range, pair);
    pair.forEach(node -> node.input(() -> node.host.addLearner(range, learner)));
    cluster.await(
        "a learner",
        100,
        () ->
            pair.stream().allMatch(n -> !requireNonNull(n.host.view(range)).learners().isEmpty()));
  }

  private static void shrinkTo(TestCluster cluster, long range, List<TestNode> pair) {
    long third = cluster.nodes.stream().filter(n -> !pair.contains(n)).findAny().orElseThrow().id();
    pair.forEach(node -> node.input(() -> node.host.remove(range, third)));
    cluster.await(
        "a pair",
        100,
        () -> pair.stream().allMatch(n -> requireNonNull(n.host.view(range)).voters().size() == 2));
  }

  @Test
  void statusDoesNotSayToStartANodeThatRunsOnAnEmptyDisk() {
    TestCluster cluster = withN3DeadAndN2Restarted();
    cluster.node("n3").wipe();
    cluster.node("n3").start();
    cluster.run(10_000);

    assertThat(waits(cluster, cluster.node("n1")))
        .hasSize(GROUPS)
        .allMatch(
            wait ->
                wait.waitsFor()
                    .contains(
                        "put back the former disk of n3 (not a copy; keep the new folder too) or"))
        .allMatch(wait -> new Advice("n2", false).equals(wait.vouch()));
  }

  @Test
  void statusAsksForNoCopiesOfALostMajority() {
    TestCluster cluster = TestCluster.ready(3);
    List<TestNode> emptied = List.of(cluster.node("n2"), cluster.node("n3"));
    emptied.forEach(TestNode::wipe);
    emptied.forEach(TestNode::start);
    cluster.run(10_000);

    assertThat(waits(cluster, cluster.node("n1")))
        .hasSize(GROUPS)
        .map(Wait::waitsFor)
        .allMatch(
            text -> text.contains("(not a copy;") && text.endsWith("if lost for good, salvage"));
  }

  private static boolean isServed(TestCluster cluster, long range) {
    return cluster.groups().stream().anyMatch(group -> group.group() == range);
  }

  private static RangeDescriptor awaitPair(TestCluster cluster) {
    cluster.node("n3").kill();
    Supplier<Optional<RangeDescriptor>> pairs =
        () -> cluster.groups().stream().filter(group -> group.voters().size() == 2).findFirst();
    cluster.await("the dead voter is removed", 120_000, () -> pairs.get().isPresent());
    return pairs.get().orElseThrow();
  }

  private static TestCluster withN3DeadAndN2Restarted() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.run(2_000);
    cluster.node("n3").kill();
    cluster.run(2_000);
    cluster.node("n2").kill();
    cluster.node("n2").start();
    cluster.run(5_000);
    return cluster;
  }

  private static TestNode among(TestCluster cluster, List<Long> ids) {
    return cluster.running().stream().filter(n -> ids.contains(n.id())).findAny().orElseThrow();
  }

  private static List<Wait> waits(TestCluster cluster, TestNode asked) {
    return cluster
        .admin(asked, new AdminRequest.ReadStatus(), AdminReply.Health.class)
        .unavailable();
  }

  private static Optional<Advice> adviceOn(
      RangeDescriptor range, TestCluster cluster, TestNode asked) {
    Wait wait =
        waits(cluster, asked).stream()
            .filter(each -> each.range() == range.group())
            .findAny()
            .orElseThrow();
    return Optional.ofNullable(wait.vouch());
  }

  private static void assertRefused(
      TestCluster cluster, TestNode asked, AdminRequest request, String reason) {
    Failed refusal = cluster.admin(asked, request, Failed.class);
    assertThat(refusal.status()).isEqualTo(Status.CONFLICT);
    assertThat(refusal.message()).startsWith("nothing changed").contains(reason);
  }
}
