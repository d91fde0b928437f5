package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stopped followers whose logs are too long take no more entries, unless their leader needs it. */
class LeftBehindReplicasTest {
  private static final long POISON = 500;

  private final TestCluster cluster = new TestCluster();

  /** The power cut makes it forget what was committed, so it must commit an entry of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyHelpALeaderThatHasYetToReachTheirStop(boolean mended) {
    cluster.add(1, 20);
    cluster.founders().forEach(node -> node.poison = key -> key == POISON);
    TestNode leader = cluster.serving(RANGE).orElseThrow();
    Tally tally = cluster.leaderOf(POISON).orElseThrow();
    LongStream.range(POISON, POISON + 1_000).forEach(tally::add);
    cluster.await("all stop", () -> allAreStopped(true));

    leader.cutPower();
    leader.poison = key -> key == POISON && !mended;
    leader.start();

    cluster.await("it is ready", () -> leader.host().isCaughtUp());
    cluster.await("all stop, or all go on", () -> allAreStopped(!mended));
  }

  private boolean allAreStopped(boolean stopped) {
    return cluster.founders().stream().allMatch(node -> node.host().stops().isEmpty() != stopped);
  }
}
