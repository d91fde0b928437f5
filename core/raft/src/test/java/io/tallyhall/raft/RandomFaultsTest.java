package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Run more with {@code -Draft.seeds=100000}, starting from {@code -Draft.firstSeed}. */
class RandomFaultsTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 1);
  private static final long SEEDS = Long.getLong("raft.seeds", 500);

  @ParameterizedTest
  @CsvSource({"3, false", "5, false", "3, true", "5, true"})
  void aGroupIsSafeUnderFaultsAndMakesProgressAfterThem(int voters, boolean upgrades) {
    assertEverySeedPasses(voters, run -> run.run(upgrades));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void soIsOneWhoseNodesAreStarvedInTurn(int voters) {
    assertEverySeedPasses(voters, RandomGroupRun::runBesideAStarvedNode);
  }

  private static void assertEverySeedPasses(int voters, Consumer<RandomGroupRun> how) {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToObj(seed -> failureOf(voters, how, seed))
            .flatMap(Optional::stream)
            .toList();

    assertThat(failures).isEmpty();
  }

  private static Optional<String> failureOf(int voters, Consumer<RandomGroupRun> how, long seed) {
    try {
      how.accept(new RandomGroupRun(voters, seed));
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      return Optional.of("\nseed " + seed + ": " + failure + " at " + failure.getStackTrace()[0]);
    }
  }
}
