package io.tallyhall.ledger.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.limits.Period;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class WalletTest {
  private static final long MOST = Rules.MAX_AMOUNT;
  private static final Terms PREPAID = new Terms(0, new Period(0, Answer.NEVER), 0, false, 0);

  /** Each paragraph of the file is a title and its {@link Step steps}. A period lasts 100 ms. */
  static Stream<Arguments> stories() throws IOException {
    try (InputStream file = WalletTest.class.getResourceAsStream("stories.txt")) {
      return Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n"))
          .map(story -> Arguments.of((Object[]) story.split("\n", 2)));
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("stories")
  void aStoryEndsAsTheManualSays(String title, String steps) {
    play(steps.replace('\n', ' ').replace("MOST", "" + MOST));
  }

  @Test
  void aGrantPaysForNoEarlierWorkAfterAThousandOthers() {
    play(
        "put 0 lifetime=1;"
            + times(1_000, "grant reward# 1 plain=1;")
            + "grant paid 500; charge a 1500; grant promo 500 plain=1; left promo=500;"
            + "take promo 500; row remaining=0");
  }

  @Test
  void aThousandSpentCreditsAreNotListed() {
    play(
        "put 0 lifetime=1;"
            + times(1_000, "grant paid# 10; charge job# 10;")
            + "left; grant next 10; charge a 10; refund job0; left paid0=10");
  }

  @Test
  void aRefundFindsItsSpanAfterManyDeletions() {
    play(
        "put 1000; delete; put 1000; charge a 400;"
            + times(20, "delete; put 1000;")
            + "refund a; bills tokens=0; row remaining=1000");
  }

  @Test
  void foldingBoundsTheMemoryOfGrantsThatHaveEnded() {
    Wallet wallet = new Wallet();
    wallet.enter(PREPAID, null, 1);
    List<Long> bytes = new ArrayList<>();
    for (long i = 1_000; i < 2_200; i++) {
      wallet.grant(new Grant("trial" + i, 10, i, 0), 2 * i);
      wallet.count(PREPAID.key(), 2 * i, Usage.ofWork(5), 2 * i + 1);
      wallet.applyNextDue(2 * i + 1);
      wallet.fold(2 * i + 1, Long.MAX_VALUE);
      bytes.add(wallet.footprintBytes());
    }
    assertThat(bytes.getLast())
        .isEqualTo(bytes.get(Folding.REMEMBERED_KEYS))
        .isGreaterThan(bytes.getFirst());
    assertThat(wallet.reading(PREPAID.key())).isEqualTo(new Reading(6_000, 6_000, 0, 0, false));
    assertThat(wallet.findGrant("trial1199")).isEmpty();
    assertThat(wallet.findGrant("trial1200")).contains(new Grant("trial1200", 10, 1_200L, 0));
  }

  @Test
  void anOldCreditThatHasJustEndedIsStillKnown() {
    Wallet wallet = new Wallet();
    wallet.enter(PREPAID, null, 1);
    wallet.grant(new Grant("old", 5, Answer.NEVER, 0), 2);
    for (int i = 0; i < Folding.REMEMBERED_KEYS; i++) {
      wallet.grant(new Grant("brief" + i, 1, Answer.NEVER, 0), 3 + i);
      wallet.takeBack("brief" + i, 3 + i);
    }

    wallet.takeBack("old", 5_000);
    wallet.fold(0, 0);

    assertThat(wallet.isTakenBack("old")).isTrue();
  }

  @Test
  void aKeyWithoutANumberIsInItsPeriodsFirstSpan() {
    Wallet wallet = new Wallet();
    Terms terms = new Terms(0, new Period(0, 100), 10, false, 0);
    wallet.enter(terms, null, 7);
    wallet.count(terms.key(), 0, Usage.ofHold(10), 8);
    wallet.grant(new Grant("paid", 5, Answer.NEVER, 0), 8);
    wallet.count(terms.key(), 0, Usage.ofGrowth(2), 9);
    assertThat(wallet.isInOpenSpan(terms.key(), 0)).isFalse();
    assertThat(wallet.balances())
        .containsExactly(new Balance(new Grant("paid", 5, Answer.NEVER, 0), 5, 2));
    assertThat(wallet.isTakenBack("paid")).isFalse();
    assertThat(wallet.takeBack("paid", 9)).isEqualTo(3);
    wallet.count(terms.key(), 0, Usage.ofHoldsEnd(12, 11), 10);
    assertThat(wallet.takenBack("paid")).isEqualTo(4);
    assertThat(wallet.isTakenBack("paid")).isTrue();
  }

  private static String times(int count, String steps) {
    return IntStream.range(0, count)
        .mapToObj(i -> steps.replace("#", "" + i))
        .collect(Collectors.joining());
  }

  private static void play(String story) {
    for (Till.Habit habit : Till.Habit.values()) {
      Shop shop = new Shop(habit);
      for (String step : story.split(";", -1)) {
        assertThatCode(() -> Step.of(step).playIn(shop))
            .as("%s: %s", habit, step)
            .doesNotThrowAnyException();
      }
    }
  }
}
