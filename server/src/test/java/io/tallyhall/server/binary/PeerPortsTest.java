package io.tallyhall.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.inmemory.ManualClock;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.Hello;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerPortsTest {
  private static final ClusterName CLUSTER = new ClusterName(7, 0);

  private final Map<String, Hello> hellos = new HashMap<>();
  private final ManualClock clock = new ManualClock();
  private final Set<String> refusing = new HashSet<>();
  private final List<String> greeted = new ArrayList<>();
  private final PeerPorts ports =
      new PeerPorts(
          clock,
          () -> CLUSTER,
          (address, done) -> {
            greeted.add(address);
            Hello own = Hello.of("").answerFrom(CLUSTER, address);
            done.accept(refusing.contains(address) ? null : hellos.getOrDefault(address, own));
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

    assertThat(ports.isClosed("a", "a")).isFalse();
  }

  @Test
  void aPortThatLeadsToAnotherNodeOrClusterIsClosed() {
    hellos.put("b", Hello.of("").answerFrom(CLUSTER, "a"));
    hellos.put("c", Hello.of("").answerFrom(new ClusterName(8, 0), "c"));

    assertThat(closedAfter(12, "a", "b", "c")).containsExactly("b", "c");
  }

  @Test
  void ofTwoNodesThatAdvertiseOneAddressOnlyItsOwnerIsOpen() {
    for (int second = 0; second < 6; second++) {
      ports.isClosed("b", "a");
      closedAfter(1, "a");
    }

    assertThat(ports.isClosed("a", "a")).isFalse();
    assertThat(ports.isClosed("b", "a")).isTrue();
  }

  private List<String> closedAfter(int seconds, String... running) {
    for (int second = 0; second < seconds; second++) {
      List.of(running).forEach(node -> ports.isClosed(node, node));
      clock.advanceMillis(PeerPorts.TICK_MILLIS);
      ports.tick();
    }
    return List.of(running).stream().filter(node -> ports.isClosed(node, node)).toList();
  }
}
