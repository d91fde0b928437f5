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
    forEachStep(Till.Habit.PLAIN, (_, till, _) -> assertConserved(till.view().state()));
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
          for (PeriodSpending period : before.state().periods) {
            Reading was = before.reading(period.key);
            Reading is = till.view().reading(period.key);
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

  private static void assertConserved(WalletState state) {
    Parts spent = new Parts();
    for (Span span : state.spans().toList()) {
      Parts parts = state.isOpen(span) ? state.openParts() : span.parts;
      parts.forEach((_, part) -> assertThat(part).isNotNegative());
      parts.forEach(spent::add);
      assertThat(parts.sum()).isEqualTo(span.paid());
      assertThat(span.used()).isBetween(0L, span.work());
      assertThat(span.unpaid()).isNotNegative();
    }
    for (PeriodSpending period : state.periods) {
      assertThat(List.of(period.totals.work, period.totals.held, period.totals.paid, period.debt()))
          .containsExactly(
              period.sum(Span::work),
              period.sum(Span::held),
              period.sum(Span::paid),
              period.sum(Span::debt));
      assertThat(period.totals.holding.stream().mapToLong(Span::holds).sum())
          .isEqualTo(period.holds())
          .isEqualTo(period.sum(Span::holds));
    }
    long rolled = state.sources.stream().mapToLong(source -> source.rolled).sum();
    for (Source source : state.sources) {
      if (source.kind != Source.Kind.ROLLOVER) {
        long rest = source.isLive() && source.left() > 0 ? state.spare(source) : source.left();
        assertThat(spent.of(source) + source.rolled + rest).isEqualTo(source.amount);
        assertThat(rest >= 0 || source.isSize()).isTrue();
      } else if (source.isLive()) {
        assertThat(spent.of(source) + state.spare(source)).isEqualTo(rolled);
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
