package io.tallyhall.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.Workers;
import io.tallyhall.platform.fake.FailingReads;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLogTest {
  private static final long OWNER = 7;

  /** What {@link #commit} writes for each record, with the padding. */
  private static final int FRAME_BYTES = 192;

  private FakeMachine machine = new FakeMachine(1);
  private final Map<Long, LogPosition> positions =
      new HashMap<>(Map.of(0L, LogPosition.start(OWNER)));
  private final TreeMap<Long, String> replayed = new TreeMap<>();

  @Test
  void recordsAppendedDuringASyncShareTheNext() throws IOException {
    SharedLog log = open(0);
    List<Long> durable = new ArrayList<>();
    log.onDurable(durable::add);
    for (String text : List.of("a", "b", "c")) {
      append(log, text);
      log.sync();
    }
    assertThat(log.durableEnd()).isZero();
    machine.workers().runAll();
    assertThat(durable).containsExactly(1L, 3L);

    machine.powerCut();
    assertThat(open(1).end()).isEqualTo(3);
    assertThat(replayed).isEqualTo(Map.of(1L, "b", 2L, "c"));
  }

  @Test
  void crashesAtAnyStepLoseNothingDurableAndInventNothing() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      machine = new FakeMachine(seed);
      SplittableRandom random = new SplittableRandom(seed);
      List<String> written = new ArrayList<>();
      long durable = 0;
      long from = 0;
      for (int life = 0; life < 8; life++) {
        machine.disk().crashAfter(random.nextInt(150));
        try {
          SharedLog log = open(from);
          assertThat(log.isDamaged()).isFalse();
          assertThat(log.end()).isGreaterThanOrEqualTo(durable);
          written.subList((int) log.end(), written.size()).clear();
          assertThat(replayed.values())
              .containsExactlyElementsOf(written.subList((int) from, written.size()));
          while (true) {
            durable = log.durableEnd();
            String text = random.nextLong() + "x".repeat(random.nextInt(700));
            written.add(text);
            append(log, text);
            log.sync();
            machine.workers().runOne(Workers.Lane.values()[random.nextInt(4)]);
            if (random.nextInt(60) == 0) {
              from = random.nextLong(from, durable + 1);
              log.dropBefore(from);
            }
          }
        } catch (MemoryDisk.Crash e) {
          if (random.nextBoolean()) {
            machine.powerCut();
          } else {
            machine.kill();
          }
        }
      }
    }
  }

  @Test
  void aDamagedFrameBeforeTheTailIsReportedUntilACheckpointPassesIt() throws IOException {
    commit(open(0), 100);
    machine.disk().rot(Segment.NAMES.of(1), 2 * FRAME_BYTES + 2);

    machine.powerCut();
    SharedLog log = open(0);
    assertThat(log.isDamaged()).isTrue();
    assertThat(replayed.keySet()).containsExactly(0L, 1L);
    assertThat(log.end()).isEqualTo(100);
    commit(log, 1);

    machine.powerCut();
    assertThat(open(0).isDamaged()).isTrue();
    assertThat(open(100).isDamaged()).isFalse();
    assertThat(replayed.keySet()).containsExactly(100L);
  }

  @Test
  void aMissingSegmentIsDamage() throws IOException {
    commit(open(0), 100);
    machine.disk().delete(Segment.NAMES.of(2));
    machine.kill();
    assertThat(open(0).isDamaged()).isTrue();
  }

  @Test
  void aLogThatLostItsEndIsDamaged() throws IOException {
    SharedLog log = open(0);
    commit(log, 2);
    MemoryDisk older = machine.disk().copy();
    commit(log, 1);
    machine.kill();
    machine.disk().takeFrom(older, Segment.NAMES.of(1));
    assertThat(open(0).isDamaged()).isTrue();
    assertThat(replayed).hasSize(2);
  }

  @Test
  void aSegmentFromBeforeARestoreDoesNotPassForTheOneWrittenAfterIt() throws IOException {
    commit(open(0), 2);
    machine.kill();
    MemoryDisk backup = machine.disk().copy();
    commit(open(0), 2);
    machine.kill();
    MemoryDisk earlierLife = machine.disk().copy();
    earlierLife.list().forEach(name -> machine.disk().takeFrom(backup, name));
    commit(open(0), 2);
    machine.kill();
    commit(open(0), 2);
    machine.kill();

    machine.disk().takeFrom(earlierLife, Segment.NAMES.of(2));
    assertThat(open(0).isDamaged()).isTrue();
    assertThat(replayed).hasSize(4);
  }

  @Test
  void aBusyLogRecyclesItsSegmentsAndAnIdleOneGivesThemBack() throws IOException {
    SharedLog log = open(0);
    for (int round = 0; round < 20; round++) {
      commit(log, 500);
      log.dropBefore(log.end());
    }
    long busyBytes = machine.disk().usedBytes();
    assertThat(busyBytes).isLessThan(670 * FRAME_BYTES);
    assertThat(log.bytes()).isLessThanOrEqualTo(StorageSettings.TINY.maxSegmentBytes());
    machine.advanceMillis(60_000);
    assertThat(machine.disk().usedBytes()).isLessThan(busyBytes / 3);
  }

  @Test
  void aFullDiskHoldsRecordsBackUntilThereIsRoom() throws IOException {
    SharedLog log = open(0);
    machine.disk().setCapacity(5_000);
    commit(log, 100);
    for (int i = 0; i < 50; i++) {
      machine.advanceMillis(1_000);
    }
    assertThat(log.hasRoom()).isFalse();
    assertThat(log.durableEnd()).isLessThan(100);
    assertThat(machine.disk().list()).hasSizeLessThan(10);

    machine.disk().setCapacity(1 << 20);
    machine.advanceMillis(1_000);
    assertThat(log.hasRoom()).isTrue();
    machine.powerCut();
    assertThat(open(0).isDamaged()).isFalse();
    assertThat(replayed).hasSize(100);
  }

  @Test
  void aFailedSyncStopsTheNodeAndIsNeverAcknowledged() throws IOException {
    SharedLog log = open(0);
    machine.disk().failNextSync();
    assertThatThrownBy(() -> commit(log, 1)).isInstanceOf(UncheckedIOException.class);
    commit(log, 1);
    assertThat(log.durableEnd()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrameWhoseSyncFailedIsMadeDurableByTheRestartThatReadsIt(boolean full) throws IOException {
    SharedLog log = open(0);
    commit(log, 1);
    machine.disk().failNextSync();
    assertThatThrownBy(() -> commit(log, 1)).isInstanceOf(UncheckedIOException.class);
    machine.kill();
    machine.disk().setCapacity(full ? machine.disk().usedBytes() : 1 << 20);

    SharedLog restarted = open(0);
    assertThat(replayed).hasSize(2);
    machine.disk().setCapacity(1 << 20);
    commit(restarted, 1);

    machine.powerCut();
    assertThat(open(0).isDamaged()).isFalse();
    assertThat(replayed).hasSize(3);
  }

  @Test
  void noTwoFramesShareASector() throws IOException {
    SharedLog log = open(0);
    for (int frame = 0; frame < 5; frame++) {
      commit(log, 1);
      assertThat(log.bytes() % machine.disk().sectorBytes()).isZero();
    }
  }

  @Test
  void aBadSectorIsDamageThatNamesItsFile() throws IOException {
    commit(open(0), 5);
    machine.kill();
    machine.failReads(FailingReads.Plan.badByte(Segment.NAMES.of(1), 2 * FRAME_BYTES + 2));

    assertThat(read(0).damage().orElseThrow()).startsWith(Segment.NAMES.of(1) + " has a bad");
    assertThat(replayed.keySet()).containsExactly(0L, 1L);
  }

  @Test
  void readsThatFailForAMomentOrEverywhereAreNoDamage() throws IOException {
    commit(open(0), 5);
    machine.kill();
    machine.failReads((name, _, _) -> name.startsWith("log-"));
    assertThatThrownBy(() -> open(0))
        .isNotInstanceOf(DamagedException.class)
        .hasMessageContaining(Segment.NAMES.of(1));

    int[] left = {6};
    machine.failReads((name, _, _) -> name.startsWith("log-") && left[0]-- > 0);
    assertThat(open(0).isDamaged()).isFalse();
    assertThat(replayed).hasSize(5);
  }

  @Test
  void itOpensOnADiskThatRefusesNewFilesAndGoesOnOnceThereIsRoom() throws IOException {
    commit(open(0), 5);
    machine.disk().refuseFilesWhenFull();
    machine.disk().setCapacity(machine.disk().usedBytes());
    machine.powerCut();

    SharedLog log = open(0);
    commit(log, 1);
    assertThat(log.hasRoom()).isFalse();
    assertThat(machine.disk().list()).containsAll(log.files());

    machine.disk().setCapacity(Long.MAX_VALUE);
    machine.advanceMillis(DiskFailures.RETRY_MS);
    commit(log, 50);
    assertThat(log.hasRoom()).isTrue();
    machine.powerCut();
    assertThat(open(0).isDamaged()).isFalse();
    assertThat(replayed).hasSize(56);
  }

  private SharedLog open(long from) throws IOException {
    SharedLog log = SharedLog.open(machine.environment(), StorageSettings.TINY, read(from));
    positions.put(log.end(), log.position());
    return log;
  }

  private LogRecovery read(long from) throws IOException {
    replayed.clear();
    return LogRecovery.read(
        machine.environment().disk(),
        OWNER,
        requireNonNull(positions.get(from)),
        (number, record) -> replayed.put(number, new String(record, StandardCharsets.UTF_8)));
  }

  private void commit(SharedLog log, int records) {
    for (int i = 0; i < records; i++) {
      append(log, "r".repeat(100));
      log.sync();
      machine.workers().runAll();
    }
  }

  private void append(SharedLog log, String text) {
    log.append(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
    positions.put(log.end(), log.position());
  }
}
