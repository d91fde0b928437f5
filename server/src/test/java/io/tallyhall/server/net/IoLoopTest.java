package io.tallyhall.server.net;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.inmemory.ManualClock;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class IoLoopTest {
  @Test
  void answersNeverWaitForTheBeat() throws InterruptedException {
    Beat halfAnHour = new Beat(Integer.MAX_VALUE, 4);
    halfAnHour.requestStarted();
    halfAnHour.requestStarted();
    halfAnHour.endTurn(0, MINUTES.toNanos(1));
    assertThat(halfAnHour.roundGapNanos()).isGreaterThan(MINUTES.toNanos(10));
    Sockets sockets = Sockets.onBeat("test", 1, halfAnHour, new ManualClock());
    IoLoop loop = (IoLoop) sockets.loops().getFirst();
    Semaphore ran = new Semaphore(0);

    for (int i = 0; i < 20_000; i++) {
      loop.executeSoon(ran::release);
      assertThat(ran.tryAcquire(1, MINUTES)).isTrue();
    }

    assertThat(loop.occupiedNanos()).isPositive();
    halfAnHour.endTurn(0, MINUTES.toNanos(2));
    loop.executeSoon(ran::release);
    sockets.close();
  }
}
