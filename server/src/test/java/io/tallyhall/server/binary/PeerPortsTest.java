package io.tallyhall.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.inmemory.ManualClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerPortsTest {
  private final ManualClock clock = new ManualClock();
  private final Set<String> refusing = new HashSet<>();
  private final List<String> greeted = new ArrayList<>();
  private final PeerPorts ports =
      new PeerPorts(
          clock,
          (address, done) -> {
            greeted.add(address);
            done.accept(!refusing.contains(address));
          });

  @Test
  void aPortIsClosedFromItsThirdFailureUntilItGreets() {
    refusing.add("a");
    assertThat(closedAfter(2, "a")).isEmpty();
    assertThat(closedAfter(1, "a")).containsExactly("a");

    refusing.clear();
    assertThat(closedAfter(1, "a")).isEmpty();
  }

  @Test
  void closedPortsLeaveTheOthersTheirTurnsAtOneGreetingASecond() {
    refusing.addAll(List.of("a", "b"));
    closedAfter(20, "a", "b", "c", "d");
    refusing.add("d");

    assertThat(closedAfter(12, "a", "b", "c", "d")).containsExactly("a", "b", "d");
    assertThat(greeted).hasSize(32);
  }

  @Test
  void aNodeThatHasBeenDownStartsAfresh() {
    refusing.add("a");
    closedAfter(5, "a");
    closedAfter(5);

    assertThat(ports.isClosed("a")).isFalse();
  }

  private List<String> closedAfter(int seconds, String... running) {
    for (int second = 0; second < seconds; second++) {
      List.of(running).forEach(ports::isClosed);
      clock.advanceMillis(PeerPorts.TICK_MILLIS);
      ports.tick();
    }
    return List.of(running).stream().filter(ports::isClosed).toList();
  }
}
