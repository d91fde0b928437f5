package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Clock;
import io.tallyhall.server.net.Beat;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DecisionThreadTest {
  private final DecisionThread thread = new DecisionThread(new SystemClock(), new Beat(200, 8));
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  private class Recorded implements DecisionThread.Logic {
    private final boolean records;

    Recorded(boolean records) {
      this.records = records;
    }

    @Override
    public void startSync() {
      record("sync");
    }

    @Override
    public boolean applyCommitted() {
      record("apply");
      return false;
    }

    @Override
    public void slept(long nanos, long lateNanos) {}

    @Override
    public long turn() {
      record("turn");
      return Long.MAX_VALUE;
    }

    private void record(String step) {
      if (records) {
        events.add(step);
      }
    }
  }

  /** Moves only when read, so every turn seems short. */
  private static final class TickingClock implements Clock {
    private final AtomicLong nanos = new AtomicLong();

    @Override
    public long nanos() {
      return nanos.addAndGet(25_000);
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }

  /** Of 100 µs, and not chosen again for 100 s. */
  private static Beat lastingBeat() {
    var beat = new Beat(100, 8);
    for (int request = 0; request < 2_000_000; request++) {
      beat.requestStarted();
    }
    beat.endTurn(0, TimeUnit.SECONDS.toNanos(100));
    return beat;
  }

  private void expect(String... steps) throws InterruptedException {
    for (String expected : steps) {
      assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo(expected);
    }
  }

  @Test
  void workersGoBeforeClientsAndResultsLeaveBeforeTheFrames() throws InterruptedException {

    Runnable request =
        () -> {
          events.add("request");
          thread.handOverSoon(() -> events.add("answer"));
        };
    thread.submit(new DecisionThread.Batch(1, request));
    thread.execute(() -> events.add("callback"));
    thread.start(new Recorded(true));

    expect("callback", "sync", "request", "apply", "answer", "turn");
  }

  @Test
  void pollsGoBeforeCallsButTakeOnlyHalfOfATurn() throws InterruptedException {
    thread.submit(new DecisionThread.Batch(2_048, () -> events.add("calls")));
    thread.submit(new DecisionThread.Batch(2_048, () -> events.add("polls"), true));
    thread.submit(new DecisionThread.Batch(2_048, () -> events.add("more polls"), true));
    thread.start(new Recorded(true));

    expect("sync", "polls", "calls", "apply", "turn", "sync", "more polls");
  }

  /** Of over half an hour. */
  private static Beat patientBeat() {
    var beat = new Beat(Integer.MAX_VALUE, 8);
    beat.requestStarted();
    beat.requestStarted();
    beat.endTurn(0, TimeUnit.SECONDS.toNanos(1));
    return beat;
  }

  @Test
  void resultsOfATurnsSecondHalfLeaveAtItsEnd() throws InterruptedException {
    thread.start(
        new Recorded(true) {
          @Override
          public long turn() {
            thread.handOverSoon(() -> events.add("answer"));
            return super.turn();
          }
        });
    expect("sync", "apply", "turn", "answer");
  }

  @Test
  void aSyncThatEndsBetweenTurnsBeginsTheNext() throws InterruptedException {
    var waiting = new DecisionThread(new TickingClock(), patientBeat());
    waiting.start(new Recorded(true));
    expect("sync", "apply", "turn");
    waiting.execute(() -> events.add("synced"));
    waiting.syncEnded(1_000);
    expect("synced", "sync", "apply", "turn");
  }

  @Test
  void aTurnOnTheBeatWaitsForItsSync() throws InterruptedException {
    var waiting = new DecisionThread(new SystemClock(), patientBeat());
    waiting.start(
        new Recorded(true) {
          @Override
          public boolean applyCommitted() {
            super.applyCommitted();
            return true;
          }
        });
    expect("sync", "apply");

    waiting.execute(() -> events.add("synced"));
    waiting.submit(new DecisionThread.Batch(1, () -> events.add("late request")));
    waiting.syncEnded(1_000);
    expect("synced", "apply", "late request", "turn");
  }

  @Test
  void turnsAndSocketsGoOnWhileTheThreadIsStuckInASync() throws InterruptedException {
    var direct = new DecisionThread(new TickingClock(), lastingBeat());
    Executor lane = direct.logLane(_ -> events.add("worker"));
    Runnable sayWho = () -> events.add(Thread.currentThread().getName());
    Semaphore disk = new Semaphore(0);
    for (int i = 0; i < 100; i++) {
      direct.syncEnded(1_000);
    }
    direct.start(new Recorded(false));

    for (int stall = 0; stall < 20; stall++) {
      direct.execute(
          () ->
              lane.execute(
                  () -> {
                    sayWho.run();
                    disk.acquireUninterruptibly();
                  }));
      expect("decision");
      direct.sockets().execute(sayWho);
      expect("decision-2");
      direct.execute(() -> lane.execute(sayWho));
      expect("worker");

      disk.release();
      do {
        direct.execute(sayWho);
      } while ("decision-2".equals(events.poll(1, TimeUnit.MINUTES)));
      direct.sockets().execute(sayWho);
      expect("decision");
    }
  }

  @Test
  void noWakeUpIsLost() throws InterruptedException {
    thread.start(new Recorded(false));
    for (int i = 0; i < 20_000; i++) {
      thread.execute(() -> events.add("ran"));
      assertThat(events.poll(1, TimeUnit.MINUTES)).isEqualTo("ran");
    }
  }
}
