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
  void aShortJumpOfTheClockForgetsNothing() {
    Map<Position, String> records = node.putMany(500);
    node.machine.advanceMillis(HOUR_MS);
    node.skewMs = 30 * 24 * HOUR_MS;
    node.machine.advanceMillis(60_000);
    node.skewMs = 0;

    node.assertHolds(records);
    assertThat(node.store.remembersSinceMs(node.now())).isEqualTo(node.now() - 24 * HOUR_MS);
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
