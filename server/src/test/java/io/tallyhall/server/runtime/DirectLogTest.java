package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.inmemory.ManualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class DirectLogTest {
  private final ManualClock clock = new ManualClock();
  private boolean onABeat = true;
  private final DirectLog log = new DirectLog(clock, new StandIn(Runnable::run), () -> onABeat);
  private final List<Runnable> givenToWorker = new ArrayList<>();
  private final Executor lane = log.inFrontOf(givenToWorker::add);

  @Test
  void aNodeBeginsWithTheWorkerAndLeavesItOnceSyncsProveQuick() {
    assertThat(writesDirectly()).isFalse();
    takeTurns(100, 200);
    assertThat(writesDirectly()).isTrue();
  }

  @Test
  void aSlowDiskOrAFullThreadGetsTheWorker() {
    takeTurns(100, 1_000);
    assertThat(writesDirectly()).isFalse();
    takeTurns(1_000, 100);
    assertThat(writesDirectly()).isFalse();
  }

  @Test
  void aLoneCallerGetsTheWorker() {
    takeTurns(100, 200);
    onABeat = false;
    assertThat(writesDirectly()).isFalse();
  }

  @Test
  void atTheMarginTheChoiceStaysAsItWas() {
    takeTurns(400, 400);
    assertThat(writesDirectly()).isFalse();
    takeTurns(200, 400);
    assertThat(writesDirectly()).isTrue();
    takeTurns(400, 400);
    assertThat(writesDirectly()).isTrue();
  }

  @Test
  void oneSlowSyncLeavesTheNextSecondToTheWorker() {
    takeTurns(100, 200);
    log.syncTook(6_000_000);
    clock.advanceMillis(999);
    assertThat(writesDirectly()).isFalse();
    clock.advanceMillis(1);
    assertThat(writesDirectly()).isTrue();
  }

  private void takeTurns(long workMicros, long syncMicros) {
    for (int turn = 0; turn < 500; turn++) {
      log.turnTook(workMicros * 1_000);
      log.syncTook(syncMicros * 1_000);
    }
  }

  private boolean writesDirectly() {
    List<String> runs = new ArrayList<>();
    lane.execute(() -> runs.add("job"));
    assertThat(runs).isEmpty();
    boolean direct = log.write();
    givenToWorker.forEach(Runnable::run);
    givenToWorker.clear();
    assertThat(runs).containsExactly("job");
    return direct;
  }
}
