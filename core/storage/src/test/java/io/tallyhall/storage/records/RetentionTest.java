package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long HOUR_MS = 3_600_000;

  private final TestStore node = new TestStore(1);

  RetentionTest() throws IOException {}

  @Test
  void aLongerRetentionDoesNotBringBackWhatWasForgottenEvenAfterARestart() throws IOException {
    long putAt = putAndForget();
    node.retentionMs = 72 * HOUR_MS;
    node.restart();

    assertThat(node.store.remembersSinceMs(node.now())).isBetween(putAt + 1, putAt + 2 * HOUR_MS);
    node.machine.advanceMillis(72 * HOUR_MS);
    assertThat(node.store.remembersSinceMs(node.now())).isEqualTo(node.now() - 72 * HOUR_MS);
  }

  @Test
  void aNewReplicaLearnsWhatItsSourceHadForgotten() throws IOException {
    long putAt = putAndForget();
    TestStore receiver = new TestStore(2);
    receiver.retentionMs = 72 * HOUR_MS;
    receiver.importAll(Bounds.ALL, node.export(Bounds.ALL));
    receiver.restart();

    assertThat(receiver.store.remembersSinceMs(node.now())).isGreaterThan(putAt);
  }

  @Test
  void aTableThatNeverFillsDoesNotKeepItsWindowForLonger() {
    node.putMany(10);
    for (long passedMs = 0; passedMs < 26 * HOUR_MS; passedMs += 10_000) {
      node.machine.advanceMillis(10_000);
      if (passedMs == 20 * HOUR_MS) {
        node.flush();
      }
    }

    assertThat(node.store.stats().records()).isZero();
  }

  @Test
  void aShortJumpOfTheClockForgetsNothing() {
    Map<Position, String> records = node.putMany(500);
    node.machine.advanceMillis(HOUR_MS);
    node.skewMs = 30 * 24 * HOUR_MS;
    node.machine.advanceMillis(60_000);
    node.skewMs = 0;

    node.assertHolds(records);
    assertThat(node.store.remembersSinceMs(node.now())).isEqualTo(node.now() - 24 * HOUR_MS);
  }

  @Test
  void smallStepsOfTheClockDoNotAddUpToForgetting() {
    Map<Position, String> records = node.putMany(500);
    node.flush();
    node.machine.advanceMillis(23 * HOUR_MS);
    for (int step = 0; step < 20; step++) {
      node.skewMs += 25 * 60_000;
      node.machine.advanceMillis(13_000);
    }
    node.assertHolds(records);

    node.machine.advanceMillis(Retention.PROBATION_MS);
    node.assertHolds(records);
    node.machine.advanceMillis(HOUR_MS);
    assertThat(node.store.stats().records()).isZero();
  }

  @Test
  void recordsStampedInThePastLastAWholeRetentionThroughRestartsMergesAndCopies()
      throws IOException {
    node.skewMs = -48 * HOUR_MS;
    Map<Position, String> records = node.putMany(5_000);
    node.flush();
    node.skewMs = 0;
    node.machine.advanceMillis(10 * HOUR_MS);
    node.restart();
    node.machine.advanceMillis(10 * HOUR_MS);
    TestStore receiver = new TestStore(2);
    receiver.importAll(Bounds.ALL, node.export(Bounds.ALL));

    receiver.machine.advanceMillis(3 * HOUR_MS);
    receiver.assertHolds(records);
    receiver.machine.advanceMillis(3 * HOUR_MS);
    assertThat(receiver.store.stats().records()).isZero();
  }

  @Test
  void restoredRecordsAreAsOldAsTheirStamps() {
    node.store.restoredAt(node.now());
    node.put(node.anyPosition(), node.now() - 20 * HOUR_MS);
    node.flush();

    node.machine.advanceMillis(4 * HOUR_MS);
    assertThat(node.store.stats().records()).isOne();
    node.machine.advanceMillis(2 * HOUR_MS);
    assertThat(node.store.stats().records()).isZero();
  }

  @Test
  void aLeapOfBothClocksThatNobodyWitnessesMustLastToo() {
    node.clockWitnessed = false;
    Map<Position, String> records = node.putMany(500);
    node.flush();
    pass(HOUR_MS);
    node.machine.advanceMillis(48 * HOUR_MS);
    pass(Retention.PROBATION_MS / 2);
    node.assertHolds(records);

    pass(Retention.PROBATION_MS);
    assertThat(node.store.stats().records()).isZero();
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 10_000) {
      node.machine.advanceMillis(10_000);
    }
  }

  private long putAndForget() {
    long putAt = node.now();
    node.putMany(500);
    node.flush();
    node.machine.advanceMillis(30 * HOUR_MS);
    assertThat(node.store.stats().records()).isZero();
    return putAt;
  }
}
