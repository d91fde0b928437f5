package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from one node to three, and the last has a wrong clock. */
class JoinersClockTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1_200, 1_500, 1_800})
  void aJoinerThatIsGivenARangesOnlyVoteDoesNotBelieveItself(int movedAfterMillis) {
    TestCluster cluster = TestCluster.ready(1).plan(2);
    TestNode founder = cluster.node("n1");
    TestNode second = cluster.node("n2");
    TestNode wrong = cluster.node("n3");
    long range = cluster.groups().getLast().group();
    founder.kill();
    founder.bootstrap = new BootstrapSettings(List.of("n1:1", "n2:1"), 1, 3, 4);
    founder.start();
    second.start();
    cluster.await("the founder", 5_000, founder::isReady);
    cluster.await("two members", 5_000, () -> members(cluster) == 2);
    cluster.cutOff.add(second);
    cluster.run(5_000);
    wrong.skewMillis = 2_400_000;
    wrong.start();
    cluster.await("three members", 5_000, () -> members(cluster) == 3);
    cluster.run(movedAfterMillis);

    cluster.ask(founder, new AdminRequest.Move(range, founder.name, wrong.name, 0, false));
    cluster.await("the move", 5_000, () -> founder.host.view(range) == null);
    for (int passed = 0; passed < 1_500; passed++) {
      assertThat(wrong.agreedClock().isKnown()).isFalse();
      cluster.run(1);
    }

    cluster.cutOff.clear();
    cluster.await("the time", 10_000, wrong.agreedClock()::isKnown);
    assertThat(wrong.agreedClock().millis() - cluster.wallMillis()).isBetween(-10L, 10L);
  }

  private static int members(TestCluster cluster) {
    var status = new AdminRequest.ReadStatus();
    return cluster.admin(cluster.node("n1"), status, AdminReply.Health.class).nodes();
  }
}
