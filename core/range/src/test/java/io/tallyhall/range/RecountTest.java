package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stories of a split workspace, one of whose ranges goes on from an old disk. */
class RecountTest {
  private static final long LONG_MS = 600_000;

  private Rig rig = Rig.withLimit(1_000, 2);

  @Test
  void whileARangeIsAwayTheRestOnlyReplayKeys() {
    rig = Rig.withLimit(1_000, 3);
    String known = rig.keyIn(1);
    rig.charge(known, 10);
    rig.ranges.getLast().frozen = true;

    OldDisks.vouchFor(rig.ranges.getFirst());
    rig.pass(1_000);

    assertThat(rig.charge(known, 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.charge(rig.keyIn(1), 10)).asString().contains("BUSY", "counted again");
    assertThat(rig.put("tokens", 5).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ranges.get(1).machine.mayLogSplit()).isFalse();
    rig.ranges.getLast().frozen = false;
    rig.pass(300);
    assertThat(rig.charge(rig.keyIn(1), 990).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aHoldOfAClosedSpanDoesNotEndTwice() {
    grant("one", 1_000);
    String key = rig.keyIn(1);
    decided(rig, Decide.reserve(SHOP, key, tokens(1_500), 20_000));
    rig.pass(100);
    grant("two", 1_000);
    var disks = new OldDisks(rig);
    decided(rig, Decide.commit(SHOP, key, tokens(400)));

    putBack(disks, 1);
    rig.pass(25_000);

    assertThat(rig.usage()).extracting("limit", "used", "held").containsExactly(3_000L, 0L, 0L);
    rig.assertSound();
  }

  @Test
  void aLimitThatHomeHasLostKeepsItsIdAndItsUsage() {
    var disks = new OldDisks(rig);
    rig.put("images", 1_000);
    decided(rig, Decide.charge(SHOP, rig.keyIn(1), Amounts.of("images", 300)));

    putBack(disks, 0);
    rig.put("seats", 500);
    decided(rig, Decide.charge(SHOP, rig.keyIn(1), Amounts.of("seats", 1)));

    assertThat(((Answer.Usage) decided(rig, new Request.ReadUsage(SHOP, null, true))).limits())
        .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::deleted)
        .containsExactlyInAnyOrder(
            tuple("images", 300L, true), tuple("seats", 1L, false), tuple("tokens", 0L, false));
  }

  @Test
  void ofHoldsThatNoLongerFitTheOneThatCameBackExpires() {
    String released = rig.keyIn(1);
    rig.reserve(released, 700, LONG_MS);
    var disks = new OldDisks(rig);
    decided(rig, Decide.release(SHOP, released));
    String later = rig.keyIn(0);
    decided(rig, Decide.reserve(SHOP, later, tokens(700), LONG_MS / 2));

    putBack(disks, 1);

    assertThat(commit(released)).isEqualTo(Status.EXPIRED);
    assertThat(commit(later)).isEqualTo(Status.COMMITTED);
    rig.assertSound();
  }

  @Test
  void aHoldThatALostGrantCoveredBillsWhatItHasReported() {
    var disks = new OldDisks(rig);
    grant("lost", 1_000);
    String key = rig.keyIn(1);
    decided(rig, Decide.reserve(SHOP, key, tokens(1_800), LONG_MS));
    decided(rig, Decide.report(SHOP, key, tokens(1_200), LONG_MS));

    putBack(disks, 0);

    assertThat(rig.usage())
        .extracting("limit", "used", "held", "overage")
        .containsExactly(1_000L, 1_000L, 0L, 200L);
  }

  /**
   * The old disk has a claim that was never committed, and home has judged another in its place.
   */
  @Test
  void aPendingClaimGetsNoVerdictOfAnotherWithItsNumber() {
    Rig twin = Rig.withLimit(1_000, 2);
    String tooLarge = twin.keyIn(1);
    twin.delivers = _ -> false;
    twin.charge(tooLarge, 5_000);
    assertThat(((RangeMachine) twin.ranges.getLast().machine).hasPendingClaims()).isTrue();
    assertThat(rig.charge(tooLarge, 900).status()).isEqualTo(Status.ALLOWED);

    rig.ranges.getLast().restore(Rig.imageOf(twin.ranges.getLast().machine));
    rig.forget(tooLarge);
    OldDisks.vouchFor(rig.ranges.getLast());
    rig.pass(300);

    assertThat(rig.charge(tooLarge, 5_000).status()).isEqualTo(Status.DENIED);
    assertThat(rig.usage()).extracting("used", "overage").containsExactly(0L, 0L);
  }

  @Test
  void aWorkspaceThatStalledInFormat8GoesOnInFormat9() {
    rig = Rig.withLimit(1_000, 2, 8);
    rig.delivers = message -> !ClaimsTest.isVerdicts(message);
    record(700);
    var disks = new OldDisks(rig);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    Stream.of(700, 700, 700).forEach(this::record);
    putBack(disks, 1);
    assertThat(record(700)).isEqualTo(Status.BUSY);

    rig.clusterFormat = 9;
    rig.pass(1_000);

    assertThat(record(700)).isEqualTo(Status.COMMITTED);
    assertThat(rig.usage()).extracting("used", "overage").containsExactly(700L, 0L);
    rig.assertSound();
  }

  @Test
  void soDoesOneWhoseHoldEndedTwiceInFormat8() {
    endAHoldTwiceInFormat8(0);
  }

  @Test
  void evenIfHomeHadAHoldInTheSameSpan() {
    endAHoldTwiceInFormat8(1);
  }

  @Test
  void aSubjectsHoldWhoseKeyLostItsWayThereEndsAtItsExpiry() {
    loseTheWayToASubjectsHold();
    assertThat(rig.usage().held()).isEqualTo(60);

    rig.pass(20_000);

    assertThat(rig.usage()).extracting("used", "held").containsExactly(0L, 0L);
    rig.assertSound();
  }

  @Test
  @ExpectedToFail(
      value = "a release names no subject, so only the lost binding led to the hold",
      withExceptions = AssertionError.class)
  void orEarlierIfItIsReleased() {
    decided(rig, Decide.release(SHOP, loseTheWayToASubjectsHold()));
    assertThat(rig.usage().held()).isZero();
  }

  private String loseTheWayToASubjectsHold() {
    Party atHome =
        Stream.iterate(0, i -> i + 1)
            .map(i -> Party.of("user" + i))
            .filter(it -> rig.ranges.getFirst().bounds.contains(it.positionIn(SHOP)))
            .findFirst()
            .orElseThrow();
    String key = rig.keyIn(1);
    var disks = new OldDisks(rig);
    decided(rig, Decide.reserve(SHOP, key, tokens(60), 15_000).by(atHome));
    putBack(disks, 1);
    return key;
  }

  private void endAHoldTwiceInFormat8(int holdsAtHome) {
    rig = Rig.withLimit(1_000, 2, 8);
    grant("one", 1_000);
    String key = rig.keyIn(1);
    List<String> keys = new ArrayList<>(List.of(key));
    Stream.generate(() -> rig.keyIn(0)).limit(holdsAtHome).forEach(keys::add);
    keys.forEach(each -> decided(rig, Decide.reserve(SHOP, each, tokens(700), LONG_MS)));
    rig.pass(100);
    grant("two", 1_000);
    var disks = new OldDisks(rig);
    commit(key);
    putBack(disks, 1);
    assertThat(keys).map(this::commit).containsOnly(Status.COMMITTED);

    rig.clusterFormat = 9;
    rig.pass(1_000);

    assertThat(rig.usage())
        .extracting("limit", "used", "held")
        .containsExactly(3_000L, 700L * keys.size(), 0L);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRangeMayHaveLostItsWholeAccount(int rewound) {
    rig = new Rig();
    rig.split(2);
    rig.settle();
    Rig.Range range = rig.ranges.get(rewound);
    List<byte[]> empty = Rig.imageOf(range.machine);
    rig.put("tokens", 1_000);
    List<String> keys = List.of(rig.keyIn(0), rig.keyIn(1));
    keys.forEach(key -> decided(rig, Decide.charge(SHOP, key, tokens(400))));
    rig.pass(1_000);

    range.restore(empty);
    rig.stored.keySet().removeIf(range.bounds::contains);
    OldDisks.vouchFor(range);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH);
    decided(rig, new Request.PutLimit(SHOP, "tokens", spec, 1_000, null, 0));

    assertThat(decided(rig, Decide.charge(SHOP, rig.keyIn(1), tokens(601))).status())
        .isEqualTo(Status.DENIED);
    assertThat(decided(rig, Decide.charge(SHOP, rig.keyIn(1), tokens(600))).status())
        .isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void aFencedWorkspaceCanBeBackedUpAndRestored() {
    rig = Rig.withLimit(1_000, 3);
    String hold = rig.keyIn(1);
    rig.reserve(hold, 300, LONG_MS);
    rig.charge(rig.keyIn(1), 200);
    rig.ranges.getLast().frozen = true;
    OldDisks.vouchFor(rig.ranges.getFirst());
    rig.pass(1_000);

    Rig restored = new Rig();
    RiggedRestore.restore(rig, restored);

    assertThat(restored.usage()).extracting("used", "held").containsExactly(200L, 300L);
    assertThat(restored.charge("the rest", 500).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  @ExpectedToFail(
      value = "the wallet has forgotten that period",
      withExceptions = AssertionError.class)
  void lostWorkOfAClosedPeriodGivesItsCreditBack() {
    grant("paid", 1_000);
    var disks = new OldDisks(rig);
    decided(rig, Decide.record(SHOP, rig.keyIn(1), tokens(1_600)));
    rig.skipTo(rig.usage().periodEndMs() + 1_000);

    putBack(disks, 1);

    assertThat(rig.usage().limit()).isEqualTo(2_000);
  }

  private void putBack(OldDisks disks, int range) {
    rig.pass(1_000);
    disks.putBack(rig.ranges.get(range));
    rig.pass(300);
  }

  private void grant(String key, long amount) {
    decided(rig, new Request.Grant(SHOP, "tokens", key, amount, Answer.NEVER));
    rig.pass(1_000);
  }

  private Status record(long amount) {
    return rig.ask(Decide.record(SHOP, rig.keyIn(1), tokens(amount))).status();
  }

  private Status commit(String key) {
    return decided(rig, Decide.commit(SHOP, key, Amounts.NONE)).status();
  }
}
