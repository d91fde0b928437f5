package io.tallyhall.ledger.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What holds after every step of any history. {@code -Dwallet.histories} runs more of them. */
class WalletLawsTest {
  private static final int HISTORIES = Integer.getInteger("wallet.histories", 1_000);
  private static final int STEPS = 60;

  @Test
  void everyUnitOfEverySourceIsSpentOnceOrIsStillThere() {
    forEachStep(Till.Habit.PLAIN, (_, till, _) -> assertConserved(till.view().books()));
  }

  @Test
  void noOverageStandsBesideRoomThatCouldPayIt() {
    forEachStep(
        Till.Habit.PLAIN,
        (_, till, _) -> {
          for (Terms period : till.periods) {
            Reading row = till.view().reading(period.key());
            assertThat(row.used() + (period.soft() ? 0 : row.held())).isBetween(0L, row.limit());
            if (row.overage() > 0 && !row.isFinal()) {
              assertThat(till.view().room(period.key())).isZero();
            }
          }
        });
  }

  @Test
  void usedNeverFallsAndAFinalBillNeverChanges() {
    forEachStep(
        Till.Habit.PLAIN,
        (before, till, _) -> {
          for (Tab tab : before.books().tabs) {
            Reading was = before.reading(tab.key);
            Reading is = till.view().reading(tab.key);
            assertThat(is.used()).isGreaterThanOrEqualTo(was.used());
            if (was.isFinal()) {
              assertThat(bill(is)).isEqualTo(bill(was));
            }
          }
        });
  }

  @Test
  void allWorkIsBilledOnce() {
    forEachStep(Till.Habit.PLAIN, (_, till, _) -> assertThat(till.billed()).isEqualTo(till.work));
  }

  @Test
  void countingTheOpenSpanInSumsChangesNothing() {
    forEachStep(Till.Habit.SUMS, (_, till, twin) -> assertAlike(till, twin));
  }

  @Test
  void foldingForgettingAndEncodingChangeNothing() {
    forEachStep(Till.Habit.TIDY, (_, till, twin) -> assertAlike(till, twin));
  }

  private interface Law {
    void check(Wallet before, Till till, Till twin);
  }

  private static void forEachStep(Till.Habit ofTheTwin, Law law) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      Shop shop = new Shop(Till.Habit.PLAIN);
      Shop twin = new Shop(ofTheTwin);
      var steps = new RandomSteps(shop, new SplittableRandom(seed), new ArrayList<>());
      List<String> story = new ArrayList<>();
      try {
        for (int i = 0; i < STEPS; i++) {
          Wallet before = shop.till(Step.LIMIT).view().copy();
          story.add(steps.next("k" + i));
          List.of(shop, twin).forEach(Step.of(story.getLast())::playIn);
          law.check(before, shop.till(Step.LIMIT), twin.till(Step.LIMIT));
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + String.join("; ", story), e);
      }
    }
  }

  private static void assertConserved(Books books) {
    Parts spent = new Parts();
    for (Span span : books.spans().toList()) {
      Parts parts = books.isOpen(span) ? books.openParts() : span.parts;
      parts.forEach((_, part) -> assertThat(part).isNotNegative());
      parts.forEach(spent::add);
      assertThat(parts.sum()).isEqualTo(span.paid());
      assertThat(span.used()).isBetween(0L, span.work());
      assertThat(span.unpaid()).isNotNegative();
    }
    for (Tab tab : books.tabs) {
      assertThat(List.of(tab.totals.work, tab.totals.held, tab.totals.paid, tab.debt()))
          .containsExactly(
              tab.sum(Span::work), tab.sum(Span::held), tab.sum(Span::paid), tab.sum(Span::debt));
      assertThat(tab.totals.holding.stream().mapToLong(Span::holds).sum())
          .isEqualTo(tab.holds())
          .isEqualTo(tab.sum(Span::holds));
    }
    long rolled = books.sources.stream().mapToLong(source -> source.rolled).sum();
    Parts spare = books.spare();
    for (Source source : books.sources) {
      if (source.kind != Source.Kind.ROLLOVER) {
        long rest = source.isLive() && source.left > 0 ? spare.of(source) : source.left;
        assertThat(spent.of(source) + source.rolled + rest).isEqualTo(source.amount);
        assertThat(rest >= 0 || source.isSize()).isTrue();
      } else if (source.isLive()) {
        assertThat(spent.of(source) + spare.of(source)).isEqualTo(rolled);
      }
    }
  }

  private static void assertAlike(Till till, Till twin) {
    assertThat(twin.left()).containsExactlyEntriesOf(till.left());
    assertThat(twin.rows().stream().map(WalletLawsTest::bill).toList())
        .isEqualTo(till.rows().stream().map(WalletLawsTest::bill).toList());
  }

  /** A final period's limit may still follow a size that it shares. */
  private static Reading bill(Reading row) {
    return row.isFinal() ? new Reading(0, row.used(), row.held(), row.overage(), true) : row;
  }
}
