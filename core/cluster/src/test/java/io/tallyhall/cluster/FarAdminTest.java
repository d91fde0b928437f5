package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.TokenTerms;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes is far away, and needed if another is dead. Each running node is asked. */
class FarAdminTest {
  private final TestCluster cluster = TestCluster.ready(3);

  static Stream<Arguments> links() {
    return Stream.of(400, 1_200, 3_000)
        .flatMap(millis -> Stream.of(Arguments.of(millis, false), Arguments.of(millis, true)));
  }

  @ParameterizedTest
  @MethodSource("links")
  void aTokenIsMadeAndRevoked(long roundTripMillis, boolean needed) {
    for (TestNode asked : slowDown(roundTripMillis, needed)) {
      cluster.admin(asked, token("secret"), Done.class);
      assertThat(asked.cluster.sharedSettings().values()).containsKey("token/app");

      cluster.admin(asked, token(null), Done.class);
      assertThat(asked.cluster.sharedSettings().values()).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("links")
  void aWorkspaceIsPinnedAndSplit(long roundTripMillis, boolean needed) {
    for (TestNode asked : slowDown(roundTripMillis, needed)) {
      var split = new AdminRequest.Split(asked.name, 4, true, 0);

      assertThat(cluster.admin(asked, split, AdminReply.Ranges.class).ranges())
          .hasSize(4)
          .allMatch(AdminReply.RangeInfo::pinned);
    }
  }

  @ParameterizedTest
  @MethodSource("links")
  void statusShowsWhatRuns(long roundTripMillis, boolean needed) {
    for (TestNode asked : slowDown(roundTripMillis, needed)) {
      for (int look = 0; look < 40; look++) {
        cluster.run(90);
        var health = cluster.admin(asked, new AdminRequest.ReadStatus(), AdminReply.Health.class);

        assertThat(health.nodesUp()).isEqualTo(cluster.running().size());
        assertThat(health.unavailable()).isEmpty();
        assertThat(health.directoryLeader()).isEqualTo(cluster.directoryLeader().name);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_000})
  void aNodeThatHasNotMeasuredTheFarVotersMakesATokenToo(long roundTripMillis) {
    TestCluster large = TestCluster.ready(24);
    TestNode leader = large.directoryLeader();
    List<TestNode> far = large.directoryReplicas().stream().filter(n -> n != leader).toList();
    // Little by little, or the gap would cost the leader its term.
    for (int step = 1; step <= 30; step++) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis) * step / 30;
      far.forEach(node -> node.sendDelayNanos = delayNanos);
      large.run(300);
    }
    large.run(10_000);

    for (TestNode asked : large.nodes) {
      large.admin(asked, token("secret"), Done.class);
    }
  }

  private List<TestNode> slowDown(long roundTripMillis, boolean needed) {
    cluster.node("n2").sendDelayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
    cluster.run(3_000);
    if (needed) {
      cluster.node("n3").kill();
    }
    cluster.run(40_000);
    return cluster.running();
  }

  private static AdminRequest token(@Nullable String secret) {
    return new AdminRequest.PutSetting("token/app", secret, new TokenTerms(null, 10));
  }
}
