package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A slice goes on from an old disk, as after a wrong vouch. Home remembers the records of 700 that
 * it has lost, on a limit of 100 with a credit of 1,000.
 */
class RewoundHolderTest {
  private final Rig rig = Rig.withLimit(100, 2);

  @Test
  @ExpectedToFail(
      value = "its claim has the lost one's number, and gets that verdict",
      withExceptions = AssertionError.class)
  void aChargeBeyondTheLimitIsDenied() {
    loseRecords(1);
    assertThat(rig.charge(rig.keyIn(1), 5_000).status()).isEqualTo(Status.DENIED);
  }

  @Test
  @ExpectedToFail(
      value = "home has dropped the verdict with its claim's number",
      withExceptions = AssertionError.class)
  void aResentRecordIsBilled() {
    assertThat(record(rig, loseRecords(3).getFirst()).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void aBackupAndARestoreMendIt() {
    String lost = loseRecords(3).getFirst();
    record(rig, lost);
    Rig restored = new Rig();
    RiggedRestore.restore(rig, restored);

    assertThat(record(restored, lost).status()).isEqualTo(Status.COMMITTED);
    assertThat(restored.usage().used() + restored.usage().overage()).isEqualTo(700);
    assertThat(restored.charge("large", 5_000).status()).isEqualTo(Status.DENIED);
    assertThat(restored.charge("the rest", 400).status()).isEqualTo(Status.ALLOWED);
    restored.assertSound();
  }

  private List<String> loseRecords(int count) {
    decided(rig, new Request.Grant(SHOP, "tokens", "paid", 1_000, Answer.NEVER));
    rig.pass(1_000);
    Rig.Range slice = rig.ranges.getLast();
    List<byte[]> oldDisk = Rig.imageOf(slice.machine);
    List<String> keys = Stream.generate(() -> rig.keyIn(1)).limit(count).toList();
    keys.forEach(key -> record(rig, key));
    rig.pass(1_000);
    slice.restore(oldDisk);
    keys.forEach(rig::forget);
    return keys;
  }

  private static Answer record(Rig rig, String key) {
    return rig.ask(Request.Decide.record(SHOP, key, tokens(700)));
  }
}
