package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tallyhall.range.reference.Histories;
import io.tallyhall.range.reference.Ingredient;
import io.tallyhall.range.reference.Reference;
import io.tallyhall.range.reference.Shrinker;
import io.tallyhall.range.reference.Step;
import io.tallyhall.range.reference.Stories;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories get the same answers, bills and balances from the ledger as from the reference.
 *
 * <p>{@code -Dhistories} says how many to run, {@code -DfirstSeed} where to begin, {@code
 * -Dstories} how many failures to shrink, and {@code -Dwithout} which ingredients to leave out.
 */
class AgainstReferenceTest {
  private static final int HISTORIES = Integer.getInteger("histories", 300);
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
  private static final int STORIES = Integer.getInteger("stories", 3);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HOLDS REPORTS SOFTNESS SECOND_LIMIT SUBJECTS SPLITS",
        "HOLDS REFUNDS SOFTNESS SECOND_LIMIT SUBJECTS SPLITS",
        "CREDIT EXPIRIES TAKE_BACKS ROLLOVER SOFTNESS SECOND_LIMIT SPLITS OUTAGES",
        "PLANS RESIZES WAITING_CHANGES SECOND_LIMIT SPLITS"
      })
  void aSmallerMixAgrees(String names) {
    compare(ingredients(names));
  }

  @Test
  void theFullMixAgrees() {
    compare(EnumSet.allOf(Ingredient.class));
  }

  @Test
  @EnabledIfSystemProperty(named = "without", matches = ".*")
  void aChosenMixAgrees() {
    compare(EnumSet.complementOf(ingredients(System.getProperty("without"))));
  }

  @Test
  @EnabledIfSystemProperty(named = "story", matches = "(?s).+")
  void aChosenStoryAgrees() {
    assertAgrees(System.getProperty("story"));
  }

  @Test
  void aPrintedHistoryReadsBack() {
    for (long seed = 1; seed <= 50; seed++) {
      List<Step> history = Histories.of(seed, EnumSet.allOf(Ingredient.class));
      assertThat(
              Stories.read(history.stream().map(Step::toString).collect(Collectors.joining("; "))))
          .isEqualTo(history);
    }
  }

  static void assertAgrees(String story) {
    assertThat(firstDifferences(Stories.read(story), (_, _) -> {})).isEmpty();
  }

  static EnumSet<Ingredient> ingredients(String names) {
    return Pattern.compile("[A-Z_]+")
        .matcher(names)
        .results()
        .map(name -> Ingredient.valueOf(name.group()))
        .collect(Collectors.toCollection(() -> EnumSet.noneOf(Ingredient.class)));
  }

  private static void compare(Set<Ingredient> mix) {
    List<Long> failed =
        LongStream.range(FIRST_SEED, FIRST_SEED + HISTORIES)
            .filter(seed -> differs(Histories.of(seed, mix)))
            .boxed()
            .toList();
    if (!failed.isEmpty()) {
      fail(
          "%d of %d histories differ.%n%n%s",
          failed.size(),
          HISTORIES,
          failed.stream()
              .limit(STORIES)
              .map(seed -> "Seed " + seed + ":\n" + story(Histories.of(seed, mix)))
              .sorted(Comparator.comparing(String::length))
              .collect(Collectors.joining("\n")));
    }
  }

  private static boolean differs(List<Step> history) {
    return !firstDifferences(history, (_, _) -> {}).isEmpty();
  }

  private static String story(List<Step> history) {
    StringBuilder story = new StringBuilder();
    firstDifferences(
            Shrinker.shrink(history, AgainstReferenceTest::differs),
            (step, answer) ->
                story.append("  " + step + (answer.equals("ok") ? "" : ": " + answer) + "\n"))
        .forEach(difference -> story.append("  => " + difference + "\n"));
    return story.toString();
  }

  /** Tells each step with the ledger's answer. */
  private static List<String> firstDifferences(List<Step> history, BiConsumer<Step, String> tell) {
    RiggedCustomer ledger = new RiggedCustomer();
    Reference reference = new Reference();
    List<Step> steps = new ArrayList<>(history);
    steps.add(Step.Aside.READ);
    Step last = steps.getFirst();
    try {
      for (Step step : steps) {
        last = step;
        String answer = ledger.take(step);
        tell.accept(step, answer);
        String expected = reference.take(ledger.asTaken(step));
        if (!answer.equals(expected)) {
          return List.of("the reference answers " + expected);
        } else if (step == Step.Aside.READ) {
          List<String> differences = ledger.read().differencesFrom(reference.read());
          if (!differences.isEmpty()) {
            return differences;
          }
        }
      }
      ledger.rig.assertSound();
      return List.of();
    } catch (RuntimeException | AssertionError failure) {
      return List.of("\"%s\" fails with %.400s at %s".formatted(last, failure, origin(failure)));
    }
  }

  static List<StackTraceElement> origin(Throwable failure) {
    return Arrays.stream(failure.getStackTrace()).limit(3).toList();
  }
}
