package io.tallyhall.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private final EmbeddedChannel listener = new EmbeddedChannel();
  private final List<Integer> lengths = new ArrayList<>();
  private final AcceptQueue queue = new AcceptQueue(listener, lengths::add);

  @Test
  void itIsShortOnlyWhileManyCallersHangUp() {
    listener.freezeTime();
    loseBetweenLooks(1_000);
    loseBetweenLooks(10);
    assertThat(lengths).as("one burst").isEmpty();

    loseBetweenLooks(100);
    loseBetweenLooks(100);
    loseBetweenLooks(10);
    assertThat(lengths).containsExactly(1);

    for (int look = 0; look < 20; look++) {
      loseBetweenLooks(0);
    }
    assertThat(lengths).startsWith(1, 2, 4).endsWith(NetUtil.SOMAXCONN);
    assertThat(listener.runScheduledPendingTasks()).as("no look is due").isEqualTo(-1);
  }

  private void loseBetweenLooks(int callers) {
    for (int i = 0; i < callers; i++) {
      queue.lost();
    }
    listener.advanceTimeBy(400, MILLISECONDS);
    listener.runPendingTasks();
  }
}
