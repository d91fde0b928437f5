package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.storage.HangWatch;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.log.LogRecovery;
import io.tallyhall.storage.log.SharedLog;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HungDiskTest {
  @Test
  void aStoreWhoseReadHangsIsShortOfDiskUntilItEnds() throws IOException {
    TestStore node = new TestStore(1);
    Position key = node.putMany(20).firstKey();
    node.flush();
    node.restart();
    node.find(key, _ -> {});

    lookWithoutWorking(node.machine, HangWatch.LOOKS - 1);
    assertThat(node.store.shortage()).isNull();
    lookWithoutWorking(node.machine, 1);
    assertThat(node.store.shortage()).isEqualTo(Shortage.UNUSABLE_DISK);

    node.machine.workers().runAll();
    assertThat(node.store.shortage()).isNull();
  }

  @Test
  void aLogWhoseSyncHangsHasNoRoomUntilItEnds() throws IOException {
    FakeMachine machine = new FakeMachine(1);
    LogRecovery empty = LogRecovery.read(machine.disk(), 7, LogPosition.start(7), (_, _) -> {});
    SharedLog log = SharedLog.open(machine.environment(), StorageSettings.TINY, empty);
    log.append(new byte[1], 0, 1);
    log.sync();

    lookWithoutWorking(machine, HangWatch.LOOKS);
    assertThat(log.hasRoom()).isFalse();

    machine.workers().runAll();
    assertThat(log.hasRoom()).isTrue();
  }

  @Test
  void aLongQueueThatMovesIsNoHang() {
    FakeMachine machine = new FakeMachine(1);
    HangWatch watch = new HangWatch(machine.environment(), "A job");
    for (int job = 0; job < 20; job++) {
      watch.submit(Workers.Lane.READ, () -> "read", _ -> {}, _ -> {});
    }
    do {
      lookWithoutWorking(machine, 1);
      assertThat(watch.hangs()).isFalse();
    } while (machine.workers().runOne(Workers.Lane.READ));
  }

  private static void lookWithoutWorking(FakeMachine machine, int times) {
    for (int look = 0; look < times; look++) {
      machine.clock().advanceMillis(HangWatch.INTERVAL_MS);
      machine.environment().timers().runDue();
    }
  }
}
