package io.tallyhall.range;

import static java.util.stream.Collectors.joining;

import io.tallyhall.steps.Steps;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No legal call, in any state that legal calls can reach, makes a range throw, makes an entry slow,
 * stays undecided in a healthy cluster, or reads a figure that is out of bounds. Nor does it take
 * heap or work that is not counted; see {@link CostLaws}.
 *
 * <p>For a hunt, {@code -DfuzzSeeds} says how many seeds to run, and {@code -DfirstSeed} where to
 * begin. With {@code -DfuzzLargePercent=0} there are no floods or habits, which take most of the
 * time. A failure shows the last {@code -DfuzzLines} lines of its story.
 */
class CallFuzzTest {
  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("fuzzSeeds", 100));
  }

  static LongStream halfOfTheSeeds() {
    return seeds().filter(seed -> seed % 2 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noWorkspaceHarmsItsRange(long seed) {
    Steps.counting(() -> run(seed, FuzzedRun::run));
  }

  static LongStream seedsOfCrowds() {
    return seeds().limit(Math.max(1, seeds().count() * 3 / 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seedsOfCrowds")
  void aCrowdTakesOnlyWhatIsCounted(long seed) {
    Steps.counting(() -> run(seed, FuzzedRun::runWithACrowd));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("halfOfTheSeeds")
  void norDoesOneWhoseRangesAreVouchedFor(long seed) {
    Steps.counting(() -> run(seed, FuzzedRun::runWithVouches));
  }

  private static void run(long seed, Consumer<FuzzedRun> kind) {
    FuzzedRun run = new FuzzedRun(seed);
    try {
      kind.accept(run);
    } catch (RuntimeException | AssertionError failure) {
      String story =
          run.story.stream()
              .skip(Math.max(0, run.story.size() - Integer.getInteger("fuzzLines", 30)))
              .map(Supplier::get)
              .collect(joining("\n"));
      throw new AssertionError("seed %d: %s%n%s".formatted(seed, failure, story), failure);
    }
  }
}
