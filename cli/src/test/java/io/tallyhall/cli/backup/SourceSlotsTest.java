package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SourceSlotsTest {
  private static final List<String> NODES = List.of("a", "b");

  private final SourceSlots slots = new SourceSlots(SourceSlots.PER_NODE);

  @Test
  void nodesTakeTurnsAndAFullOneIsWaitedFor() throws Exception {
    assertThat(take(2 * SourceSlots.PER_NODE)).containsExactly("a", "b", "a", "b", "a", "b");

    FutureTask<String> next = new FutureTask<>(() -> slots.take(NODES));
    Thread waiter = Thread.ofPlatform().start(next);
    while (waiter.isAlive() && waiter.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(next).isNotDone();
    slots.giveBack("b");
    assertThat(next.get()).isEqualTo("b");
  }

  private List<String> take(int count) throws IOException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(slots.take(NODES));
    }
    return taken;
  }
}
