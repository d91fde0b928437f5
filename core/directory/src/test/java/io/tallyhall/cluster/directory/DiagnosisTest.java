package io.tallyhall.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply.Advice;
import io.tallyhall.cluster.admin.AdminReply.Health;
import io.tallyhall.cluster.admin.AdminReply.Wait;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 1 is down in every case. */
class DiagnosisTest {
  private static final Arrears NO_ARREARS = new Arrears(List.of(), List.of());
  private static final long RANGE = 7;
  private static final RangeDescriptor LED_BY_2 =
      new RangeDescriptor(RANGE, Bounds.ALL, 1, 1, 2, List.of(2L, 3L, 4L), List.of());
  private static final StuckReplica LEADERLESS = stuck(ReplicaView.Wait.LEADER, false);
  private static final StuckReplica WAITS_FOR_1 = stuck(ReplicaView.Wait.PEERS, false, 1L);

  private final Set<Long> leaderless = new HashSet<>();
  private final NodeReports reports = new NodeReports(node -> "n" + node);

  @Test
  void aLearnerIsAdvisedWhenTheVotersElectNobody() {
    up(2, LEADERLESS);
    up(3, LEADERLESS);
    up(4, WAITS_FOR_1);

    Health health = health(List.of(1L, 2L, 3L), List.of(4L));

    assertThat(health.unavailable()).map(Wait::vouch).containsExactly(new Advice("n4", false));
  }

  @Test
  void noVouchIsAdvisedForAFolderThatMayHaveRunInATrial() {
    up(2, stuck(ReplicaView.Wait.RIVALS, false, 1L));
    up(3, WAITS_FOR_1);

    Wait wait = health(List.of(1L, 2L, 3L), List.of()).unavailable().getFirst();

    assertThat(wait.vouch()).isNull();
    assertThat(wait.waitsFor())
        .startsWith("a choice between the folders of n2 on one side and n1 on the other");
  }

  @Test
  void aRestartedVoterIsNamedThoughItsRangeDecides() {
    up(2, WAITS_FOR_1);
    List.of(3, 4, 5).forEach(node -> reports.up(node, null));

    Health health = health(List.of(1L, 2L, 3L, 4L, 5L), List.of());

    assertThat(health.unavailable()).isEmpty();
    assertThat(health.recovering()).map(Wait::vouch).containsExactly(new Advice("n2", false));
  }

  @Test
  void twoEmptyReplicasAmongRunningNodesNeedNoVouch() {
    up(2, stuck(ReplicaView.Wait.SNAPSHOT, true));
    up(3, stuck(ReplicaView.Wait.SNAPSHOT, false));
    up(4, LEADERLESS);

    Health health = health(List.of(2L, 3L, 4L), List.of());

    assertThat(health.unavailable()).singleElement().matches(wait -> wait.vouch() == null);
  }

  @Test
  void nobodyIsAdvisedToGoOnAloneBesideADamagedLearner() {
    up(2, LEADERLESS);
    up(3, stuck(ReplicaView.Wait.SNAPSHOT, true));

    Health health = health(List.of(1L, 2L), List.of(3L));

    assertThat(health.unavailable()).singleElement().matches(wait -> wait.vouch() == null);
  }

  @Test
  void aDamagedVoterIsAdvisedOnlyBesideASoundMajority() {
    List<Long> voters = List.of(1L, 2L, 3L, 4L, 5L);
    up(2, stuck(ReplicaView.Wait.PEERS, true, 1L));
    List.of(3, 4, 5).forEach(node -> up(node, stuck(ReplicaView.Wait.BEST_LOG, false, 2L)));

    assertThat(health(voters, List.of()).unavailable())
        .map(Wait::vouch)
        .containsExactly(new Advice("n2", false));

    up(3, stuck(ReplicaView.Wait.PEERS, true, 1L));
    assertThat(health(voters, List.of()).unavailable()).allMatch(wait -> wait.vouch() == null);
  }

  @Test
  void aMajorityOfDamagedVotersWaitsForASalvage() {
    up(2, stuck(ReplicaView.Wait.PEERS, true));
    up(3, stuck(ReplicaView.Wait.PEERS, true));
    up(4, LEADERLESS);

    assertThat(health(List.of(2L, 3L, 4L), List.of()).unavailable())
        .singleElement()
        .matches(wait -> wait.vouch() == null && wait.waitsFor().contains("salvage"))
        .matches(wait -> wait.nodes().equals(List.of("n2", "n3")));
  }

  @Test
  void aVoterThatLacksKeyRecordsIsNoReplicaOfThem() {
    List<Long> voters = List.of(2L, 3L, 4L);
    List.of(3, 4).forEach(node -> reports.up(node, null));
    up(2, List.of(), List.of(RANGE));
    assertThat(health(voters, List.of()).underReplicated()).isOne();
    assertThat(health(voters, List.of()).unavailable()).isEmpty();

    List.of(3, 4).forEach(node -> up(node, List.of(), List.of(RANGE)));
    assertThat(health(voters, List.of()).unavailable())
        .singleElement()
        .matches(wait -> wait.waitsFor().contains("lost or unreadable on n2, n3, n4"));
  }

  @Test
  void aRangeWhoseBestReplicaHasDamagedRecordsWaitsForTheOneThatIsDown() {
    up(2, List.of(LEADERLESS), List.of(RANGE));
    up(3, List.of(), List.of());

    assertThat(health(List.of(1L, 2L, 3L), List.of()).unavailable())
        .singleElement()
        .matches(wait -> wait.nodes().equals(List.of("n1")))
        .matches(wait -> wait.waitsFor().contains("damaged or old: start n1"));
  }

  @Test
  void aVoterThatIsStillCatchingUpIsMissing() {
    List.of(3, 4).forEach(node -> reports.up(node, null));
    up(2, stuck(ReplicaView.Wait.BEST_LOG, false, 3L));

    assertThat(health(List.of(2L, 3L, 4L), List.of()).underReplicated()).isOne();
  }

  @Test
  void aReportFromBeforeTheDeadVotersRemovalLeadsToNoAdvice() {
    List.of(3, 4).forEach(node -> reports.up(node, null));
    up(2, WAITS_FOR_1);

    assertThat(health(List.of(2L, 3L, 4L), List.of()).recovering()).isEmpty();
  }

  @Test
  void followersThatLackALeaderDoNotOutweighOneThatStillLeads() {
    var led =
        List.of(new RangeDescriptor(RANGE, Bounds.ALL, 1, 1, 2, List.of(2L, 3L, 4L), List.of()));
    leading(2, 1, NO_ARREARS);
    List.of(3, 4).forEach(node -> up(node, LEADERLESS));
    assertThat(check().health(5, led, 3, "n2").unavailable()).isEmpty();

    up(2, LEADERLESS);
    assertThat(check().health(5, led, 3, "n2").unavailable()).hasSize(1);
  }

  @Test
  void aListedLeaderThatHasLostItsReplicaDoesNotHideAnOutage() {
    leading(2, 0, NO_ARREARS);
    up(3, LEADERLESS);

    assertThat(healthLedBy2().unavailableRanges()).isEqualTo(1);
  }

  @Test
  void runningVotersThatHaveNoReplicaToAnswerAreNoMajority() {
    up(2, stuck(ReplicaView.Wait.PEERS, false, 3L, 4L));
    List.of(3, 4).forEach(node -> reports.up(node, null));

    assertThat(healthLedBy2().unavailableRanges()).isEqualTo(1);
  }

  @Test
  void votersWithoutAReplicaAreNoMajorityOfARangeWithNoListedLeader() {
    up(2, stuck(ReplicaView.Wait.PEERS, false, 3L, 4L));
    List.of(3, 4).forEach(node -> reports.up(node, null));

    assertThat(health(List.of(2L, 3L, 4L), List.of()).unavailableRanges()).isEqualTo(1);
  }

  @Test
  void aRangeThatOnlyItsDeadLeaderHadIsUnavailable() {
    List.of(3, 4).forEach(node -> missing(node, 2, List.of()));
    inquire(LED_BY_2);
    assertThat(healthLedBy2().unavailable()).map(Wait::nodes).containsExactly(List.of("n2"));

    missing(3, 2, List.of(new RangeLoad(RANGE, 0, 0, 0, 0)));
    inquire(LED_BY_2);
    assertThat(healthLedBy2().unavailable()).isEmpty();
  }

  @Test
  void soIsAChildThatItsListedLeaderHasLostAndTheOtherRunningVoterNeverHad() {
    List<Long> voters = List.of(1L, 2L, 3L);
    var parent = new RangeDescriptor(RANGE, Bounds.ALL, 2, 1, 1, voters, List.of());
    var child = new RangeDescriptor(RANGE + 1, Bounds.ALL, 2, 1, 2, voters, List.of());
    leading(2, 0, NO_ARREARS);
    up(3, LEADERLESS);

    inquire(child);
    Wait wait = check().health(3, List.of(parent, child), 3, "n2").unavailable().getLast();

    assertThat(wait.range()).isEqualTo(child.group());
    assertThat(wait.nodes()).containsExactly("n1");
  }

  @Test
  void soIsOneThatOnlyAFollowerStillHasThoughAllRun() {
    leading(2, 0, NO_ARREARS);
    up(4, List.of(), List.of());
    up(3, leaderlessIn(1));

    assertThat(healthLedBy2().unavailableRanges()).as("on reports alone").isZero();
    leaderless.add(RANGE);
    assertThat(healthLedBy2().unavailableRanges()).isOne();
  }

  @Test
  void theVotersOfAChildThatWasNeverListedAreAskedToo() {
    StuckReplica child = leaderlessIn(1);
    up(3, child);
    assertThat(LeaderInquiry.doubted(reports.withReported(List.of()), reports))
        .containsExactly(child.descriptor());
  }

  @Test
  void soAreThoseOfARangeWhoseLeaderIsDownThoughTheyReportNothingOfIt() {
    var orphan = new RangeDescriptor(RANGE, Bounds.ALL, 1, 1, 1, List.of(1L, 2L, 3L), List.of());

    assertThat(LeaderInquiry.doubted(List.of(orphan), reports)).containsExactly(orphan);
  }

  @Test
  void aFollowerWhoseReportIsOlderThanTheElectionRaisesNoAlarm() {
    leading(2, 0, NO_ARREARS);
    up(4, List.of(), List.of());
    up(3, leaderlessIn(0));

    assertThat(healthLedBy2().unavailable()).isEmpty();
  }

  @Test
  void aLeaderWhoseReportIsOlderThanItsElectionHasLostNothing() {
    leading(2, 0, NO_ARREARS);
    up(3, List.of(), List.of());

    assertThat(healthLedBy2().unavailable()).isEmpty();
  }

  @Test
  void aLeaderThatAFollowerStillHearsIsNotDead() {
    missing(3, 2, List.of());
    up(4, List.of(), List.of());

    assertThat(healthLedBy2().unavailable()).isEmpty();
  }

  @Test
  void aVoterThatOnlyItsLeaderKnowsToBeBehindIsMissing() {
    leading(2, 1, new Arrears(List.of(new Arrears.Voter(4, List.of(RANGE))), List.of()));
    List.of(3, 4).forEach(node -> reports.up(node, null));

    assertThat(healthLedBy2().state()).isEqualTo("degraded");
    assertThat(healthLedBy2().underReplicated()).isEqualTo(1);
  }

  @Test
  void aRangeWhoseLeaderCommitsNothingIsUnavailable() {
    leading(2, 1, new Arrears(List.of(), List.of(RANGE)));
    List.of(3, 4).forEach(node -> reports.up(node, null));

    assertThat(healthLedBy2().unavailable()).map(Wait::nodes).containsExactly(List.of("n2"));
  }

  @Test
  void aPartialAnswerIsNeverHealthy() {
    List.of(2, 3, 4).forEach(node -> reports.up(node, null));

    assertThat(healthLedBy2().unconfirmed(false).state()).isEqualTo("healthy");
    assertThat(healthLedBy2().unconfirmed(true).state()).isEqualTo("degraded");
  }

  @Test
  void aStalledChildOfASplitIsCountedThoughNobodyHasListedIt() {
    long child = RANGE + 1;
    leading(2, 1, new Arrears(List.of(), List.of(child)));
    List.of(3, 4).forEach(node -> reports.up(node, null));

    Health health = healthLedBy2();

    assertThat(health.state()).isEqualTo("partly_unavailable");
    assertThat(health.ranges()).isEqualTo(2);
    assertThat(health.unavailableRanges()).isEqualTo(1);
    assertThat(health.unavailable()).map(Wait::range).containsExactly(child);
  }

  @Test
  void nobodyIsAdvisedToGoOnAloneWithoutTheDirectoryWhereverThatIsListed() {
    up(2, LEADERLESS);
    var pair = new RangeDescriptor(RANGE, Bounds.ALL, 1, 1, 0, List.of(1L, 2L), List.of());
    var directory =
        new RangeDescriptor(Groups.DIRECTORY, Bounds.ALL, 1, 1, 0, List.of(1L, 3L, 4L), List.of());

    Health health = check().health(4, List.of(pair, directory), 3, null);

    assertThat(health.unavailable()).hasSize(2).allMatch(wait -> wait.vouch() == null);
  }

  @Test
  void rivalsAreAdvisedNoVouchThatAnOldDiskWouldRefuse() {
    up(2, stuck(ReplicaView.Wait.RIVALS, true, 4L));
    up(3, stuck(ReplicaView.Wait.RIVALS, true, 4L));
    up(4, stuck(ReplicaView.Wait.RIVALS, false, 2L, 3L));

    assertThat(health(List.of(2L, 3L, 4L), List.of()).unavailable().getFirst().waitsFor())
        .contains("different histories", "--salvage")
        .doesNotContain("vouch");
  }

  @Test
  void aRangeThatHasStoppedEverywhereNamesTheWorkspaceAndTheCause() {
    List.of(2L, 3L, 4L).forEach(this::stopped);

    Health health = health(List.of(2L, 3L, 4L), List.of());

    assertThat(health.unavailableRanges()).isOne();
    assertThat(health.unavailable().getFirst().waitsFor())
        .isEqualTo(
            "a mended release, since it has stopped on n2, n3, n4: entry 9, of the workspace 100%s, failed with AssertionError: holding 1 of 0");
  }

  @Test
  void aReplicaThatAloneHasStoppedLeavesItsRangeShort() {
    stopped(2);
    up(3, List.of(), List.of());
    up(4, List.of(), List.of());

    Health health = health(List.of(2L, 3L, 4L), List.of());

    assertThat(health.unavailableRanges()).isZero();
    assertThat(health.underReplicated()).isOne();
    assertThat(health.recovering().getFirst().waitsFor())
        .startsWith("a copy from another replica, since it has stopped on n2: entry 9");
  }

  private void stopped(long node) {
    var stop = ReplicaStop.of(RANGE, 9, "100%s", new AssertionError("holding 1 of 0"));
    var arrears = new Arrears(List.of(), List.of(), List.of(stop));
    var stuck = new StuckReplica(RANGE, ReplicaView.Wait.LEADER, List.of(), false, null, List.of());
    reports.up(node, report(node, List.of(stuck), List.of(), arrears));
  }

  private void leading(long node, int ranges, Arrears arrears) {
    var load = new Load(0, 0, 0, 0, ranges, ranges, true, 1, false, null, 0, 0, false, false, 0, 0);
    reports.up(
        node,
        new Report(
            member(node),
            load,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            true,
            null,
            List.of(),
            arrears,
            false,
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            0,
            false,
            false,
            List.of()));
  }

  private void missing(long node, long silent, List<RangeLoad> led) {
    reports.up(
        node,
        new Report(
            member(node),
            Load.NONE,
            led,
            List.of(),
            List.of(),
            List.of(silent),
            true,
            null,
            List.of(),
            NO_ARREARS,
            false,
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            0,
            false,
            false,
            List.of()));
  }

  private HealthCheck check() {
    return new HealthCheck(reports, new FailureDomains(List.of()), leaderless);
  }

  /** No voter knows a leader, if asked. */
  private void inquire(RangeDescriptor range) {
    leaderless.clear();
    LeaderInquiry.doubted(List.of(range), reports).forEach(each -> leaderless.add(each.group()));
  }

  private Health healthLedBy2() {
    return check().health(3, List.of(LED_BY_2), 3, "n2");
  }

  private static Member member(long node) {
    return new Member(node, 1, "n" + node, "", "", "", "", "", 0, 0, 1);
  }

  private static StuckReplica stuck(ReplicaView.Wait wait, boolean damaged, Long... unheard) {
    return new StuckReplica(RANGE, wait, List.of(unheard), damaged, null, List.of());
  }

  private static StuckReplica leaderlessIn(long term) {
    var known = new RangeDescriptor(RANGE, Bounds.ALL, 1, term, 0, List.of(2L, 3L, 4L), List.of());
    return new StuckReplica(RANGE, ReplicaView.Wait.LEADER, List.of(), false, known, List.of());
  }

  private void up(long node, StuckReplica stuck) {
    up(node, List.of(stuck), List.of());
  }

  private void up(long node, List<StuckReplica> stuck, List<Long> lackingRecords) {
    reports.up(node, report(node, stuck, lackingRecords));
  }

  private static Report report(long node, List<StuckReplica> stuck, List<Long> lackingRecords) {
    return report(node, stuck, lackingRecords, NO_ARREARS);
  }

  private static Report report(
      long node, List<StuckReplica> stuck, List<Long> lackingRecords, Arrears arrears) {
    return new Report(
        member(node),
        Load.NONE,
        List.of(),
        stuck,
        List.of(),
        List.of(),
        true,
        null,
        lackingRecords,
        arrears,
        false,
        List.of(),
        false,
        false,
        List.of(),
        List.of(),
        0,
        false,
        false,
        List.of());
  }

  private Health health(List<Long> voters, List<Long> learners) {
    var range = new RangeDescriptor(RANGE, Bounds.ALL, 1, 1, 0, voters, learners);
    return check().health(5, List.of(range), 3, "n2");
  }
}
