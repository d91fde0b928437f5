package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of a workspace's two ranges goes on from an old disk, as after a wrong vouch. It has
 * forgotten some records of 700 in the slice, on a limit of 100 with a credit of 1,000.
 */
class RewoundHolderTest {
  private final Rig rig = Rig.withLimit(100, 2);
  private final Rig.Range home = rig.ranges.getFirst();
  private final Rig.Range slice = rig.ranges.getLast();

  @BeforeEach
  void grantTheCredit() {
    decided(rig, new Request.Grant(SHOP, "tokens", "paid", 1_000, Answer.NEVER));
    rig.pass(1_000);
  }

  @Test
  void aClaimDoesNotGetTheVerdictOfALostOne() {
    loseRecords(slice, 1);
    assertThat(rig.charge(rig.keyIn(1), 5_000).status()).isEqualTo(Status.DENIED);
  }

  @Test
  void claimsAreJudgedThoughHomeHasDroppedTheLostOnesVerdicts() {
    assertThat(record(rig, loseRecords(slice, 3).getFirst()).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void aVouchThatLostNothingKeepsTheVerdictOfAPendingClaim() {
    rig.delivers = message -> !ClaimsTest.isVerdicts(message);
    List<String> keys = List.of(rig.keyIn(1), rig.keyIn(1));
    assertThat(record(rig, keys.getFirst()).status()).isEqualTo(Status.UNKNOWN);
    slice.changeLeader(true);
    markLoss(slice);
    rig.send(Request.Decide.record(SHOP, keys.getLast(), tokens(700)));
    rig.pass(10);
    rig.delivers = _ -> true;
    rig.pass(2_000);

    keys.forEach(key -> assertThat(record(rig, key).status()).isEqualTo(Status.COMMITTED));
    assertThat(rig.usage()).extracting("used", "overage").containsExactly(1_100L, 300L);
    rig.assertSound();
  }

  @Test
  void aResentRecordSpendsCreditOnce() {
    record(rig, loseRecords(slice, 1).getFirst());
    assertThat(rig.usage().overage()).isZero();
  }

  @Test
  void homeAllowsNothingBeyondTheLimit() {
    loseRecords(home, 3);
    assertThat(rig.charge(rig.keyIn(0), 20).status()).isEqualTo(Status.DENIED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aBackupAndARestoreMendBoth(int rewound) {
    String key = loseRecords(rig.ranges.get(rewound), 1).getFirst();
    record(rig, key);
    Rig restored = new Rig();
    RiggedRestore.restore(rig, restored);

    assertThat(restored.usage().used() + restored.usage().overage()).isEqualTo(700);
    assertThat(restored.charge("the rest", 400).status()).isEqualTo(Status.ALLOWED);
    assertThat(restored.charge("more", 1).status()).isEqualTo(Status.DENIED);
    restored.assertSound();
  }

  private List<String> loseRecords(Rig.Range rewound, int count) {
    List<byte[]> oldDisk = Rig.imageOf(rewound.machine);
    List<String> keys = Stream.generate(() -> rig.keyIn(1)).limit(count).toList();
    keys.forEach(key -> record(rig, key));
    rig.pass(1_000);
    rewound.restore(oldDisk);
    markLoss(rewound);
    if (rewound.equals(slice)) {
      keys.forEach(rig::forget);
    }
    rig.pass(100);
    return keys;
  }

  private static void markLoss(Rig.Range range) {
    range.machine.markLoss(OptionalLong.of(0));
    range.follower.markLoss(OptionalLong.of(0));
  }

  private static Answer record(Rig rig, String key) {
    return rig.ask(Request.Decide.record(SHOP, key, tokens(700)));
  }
}
