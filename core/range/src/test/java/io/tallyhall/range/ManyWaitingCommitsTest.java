package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More commits wait for a silent range than their leader works on at once. */
class ManyWaitingCommitsTest {
  private static final long HELD_FOR_LONG = 10_000_000;
  private static final int SILENT = 3;
  private static final long TICK_MS = 20;
  private static final byte NOTICE = 1;
  private static final byte CLAIMS = 2;

  private final Rig rig = Rig.withLimit(HELD_FOR_LONG + 20_000, 4, 5);

  @AfterEach
  void replicasAgreeAndBudgetIsConserved() {
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void allAreBilledAfterTheirHoldsRanOut(int range) {
    List<Decide> commits = reserve(range, 12_000, 3_000, 1);
    silenceARange();
    commits.forEach(rig::send);
    rig.pass(1_000);
    rig.ranges.get(range).changeLeader(true);
    rig.skipTo(rig.millis() + 20_000);
    rig.ranges.get(SILENT).frozen = false;
    rig.pass(1_000 + commits.size() / Rig.EXPIRING_AT_ONCE * TICK_MS);

    assertBilled(commits.size());
  }

  @Test
  void aNewLeaderNeedsNoCensusForEachExpiry() {
    List<Decide> commits = reserve(2, 1_000, 3_000, 1_000);
    silenceARange();
    commits.forEach(rig::send);
    rig.pass(1_000);
    rig.skipTo(rig.millis() + 1_100_000);
    rig.ranges.get(2).changeLeader(true);
    rig.ranges.get(SILENT).frozen = false;
    rig.pass(1_000 + commits.size() / Rig.EXPIRING_AT_ONCE * TICK_MS);

    assertBilled(commits.size());
  }

  /** Home's own commit waits for the older one, so home is seldom done waiting when it is asked. */
  @Test
  void aHolderThatIsNotToldToClaimAgainDoesSoByItself() {
    rig.reserve(rig.keyIn(1), HELD_FOR_LONG, 3_600_000);
    String older = rig.keyIn(2);
    String younger = rig.keyIn(0);
    rig.reserve(older, 1, 1_000);
    rig.reserve(younger, 1, 3_000);
    silenceARange();
    rig.send(Decide.commit(SHOP, older, tokens(50_000)));
    rig.pass(2_000);
    rig.send(Decide.commit(SHOP, younger, tokens(50_000)));
    rig.pass(500);
    rig.ranges.getFirst().changeLeader(true);
    tellOnlyAfterAClaim(rig.ranges.get(2));
    rig.ranges.get(SILENT).frozen = false;
    rig.pass(2_000);

    assertThat(openHolds()).isEqualTo(1);
    assertThat(rig.usage().used() + rig.usage().overage()).isEqualTo(100_000);
  }

  /** Loses the notices that tell it to claim again, until home has had a claim. */
  private void tellOnlyAfterAClaim(Rig.Range holder) {
    rig.delivers =
        sent -> {
          byte[] message = sent.message();
          if (message[1] == CLAIMS) {
            rig.delivers = _ -> true;
          }
          boolean saysAgain = message[1] == NOTICE && message[message.length - 1] == 1;
          return !(saysAgain && holder.bounds.contains(sent.to()));
        };
  }

  private long openHolds() {
    return rig.ranges.stream().mapToLong(r -> ((RangeMachine) r.machine).openHolds()).sum();
  }

  /** Returns commits far above the holds, which expire one after the other. */
  private List<Decide> reserve(int range, int count, long firstTtlMs, long apartMs) {
    rig.reserve(rig.keyIn(1), HELD_FOR_LONG, 3_600_000);
    List<Decide> commits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String key = rig.keyIn(range);
      assertThat(rig.reserve(key, 1, firstTtlMs + i * apartMs).status()).isEqualTo(Status.ALLOWED);
      commits.add(Decide.commit(SHOP, key, tokens(500)));
    }
    return commits;
  }

  private void silenceARange() {
    rig.ranges.get(SILENT).changeLeader(true);
    rig.ranges.getFirst().changeLeader(true);
    rig.ranges.get(SILENT).frozen = true;
  }

  private void assertBilled(int commits) {
    assertThat(openHolds()).isEqualTo(1);
    assertThat(rig.usage().used() + rig.usage().overage()).isEqualTo(500L * commits);
  }
}
