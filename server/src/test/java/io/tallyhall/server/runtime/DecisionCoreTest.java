package io.tallyhall.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class DecisionCoreTest {
  @Test
  void theDecisionThreadHasTheCoreToItselfUntilItIsGivenUp() throws Exception {
    BitSet all = OwnThread.first().cores();
    assumeTrue(all.cardinality() > 1);
    int quiet = all.nextSetBit(0);
    BitSet others = (BitSet) all.clone();
    others.clear(quiet);
    var core = new DecisionCore();
    try (ExecutorService decision = named("decision");
        ExecutorService other = named("decision-2")) {
      OwnThread deciding = started(decision);
      core.keepTo(quiet);
      assertThat(deciding.cores().stream()).containsExactly(quiet);

      var workersCores = new CompletableFuture<BitSet>();
      Runnable worker = () -> workersCores.complete(OwnThread.CALLING.cores());
      decision.execute(() -> Thread.ofPlatform().start(DecisionCore.onOtherCores(worker)));
      assertThat(workersCores.get()).isEqualTo(others);

      OwnThread heir = decision.submit(() -> started(other)).get();
      assertThat(heir.cores().stream()).containsExactly(quiet);
      core.keepTo(quiet);
      assertThat(heir.cores()).isEqualTo(others);

      core.keepTo(QuietCore.NONE);
      assertThat(deciding.cores()).isEqualTo(all);
      assertThat(heir.cores()).isEqualTo(all);
    } finally {
      core.keepTo(QuietCore.NONE);
    }
  }

  @Test
  void aProcessThatIsGivenOtherCoresStaysOnThem() throws Exception {
    BitSet all = OwnThread.first().cores();
    assumeTrue(all.cardinality() > 1);
    int quiet = all.nextSetBit(0);
    BitSet given = new BitSet();
    given.set(all.nextSetBit(quiet + 1));
    var core = new DecisionCore();
    try (ExecutorService decision = named("decision")) {
      OwnThread deciding = started(decision);
      core.keepTo(quiet);
      // As `taskset --all-tasks` does.
      OwnThread.all().forEach(thread -> thread.keepTo(given));

      core.keepTo(QuietCore.NONE);
      assertThat(deciding.cores()).isEqualTo(given);
      core.keepTo(quiet);
      assertThat(deciding.cores()).isEqualTo(given);
    } finally {
      OwnThread.all().forEach(thread -> thread.keepTo(all));
    }
  }

  /** Linux leaves a thread that has ever chosen its cores on those that both sets share. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsThreadsFollowACpusetThatGrows(boolean stillPinned) throws Exception {
    BitSet all = OwnThread.first().cores();
    assumeTrue(all.cardinality() > 2);
    BitSet before = (BitSet) all.clone();
    before.clear(all.length() - 1);
    int quiet = all.nextSetBit(0);
    try (ExecutorService decision = named("decision");
        ExecutorService other = named("other")) {
      List<OwnThread> threads = List.of(started(decision), started(other));
      OwnThread.all().forEach(thread -> thread.keepTo(before));
      var core = new DecisionCore();
      core.keepTo(quiet);
      for (int look = 0; look < 10; look++) {
        core.keepTo(stillPinned ? quiet : QuietCore.NONE);
      }

      OwnThread.first().keepTo(all);
      core.keepTo(quiet);

      assertThat(threads).allMatch(thread -> thread.cores().equals(all));
    } finally {
      OwnThread.all().forEach(thread -> thread.keepTo(all));
    }
  }

  private static ExecutorService named(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static OwnThread started(ExecutorService thread) throws Exception {
    return OwnThread.at(
        thread.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self"))).get());
  }
}
