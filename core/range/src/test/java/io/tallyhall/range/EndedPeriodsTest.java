package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.ledger.limits.Pauses;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of every period that ended in a window. The rig starts on 15 January 2027. */
class EndedPeriodsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void monthlyWindowsGiveEachOfLondonsMonthsOnce(int ways) {
    Rig rig = rigWith(PeriodKind.MONTH, "Europe/London", ways);
    List<LimitUsage> billed = new ArrayList<>();
    for (int month = 1; month <= 12; month++) {
      LocalDate first = LocalDate.of(2027, month, 1);
      rig.charge(rig.keyIn(month % ways), month);
      rig.skipTo(ms(first.plusMonths(1).plusDays(14).toString()));
      billed.addAll(rows(rig, first.toString(), first.plusMonths(1).toString()));
    }
    billed.addAll(rows(rig, "2028-01-01", "2028-01-02"));

    assertThat(billed)
        .allMatch(LimitUsage::closed)
        .extracting(LimitUsage::used)
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aDeletedLimitsUsageIsFoundBetweenItsUnusedPeriods(int ways) {
    Rig rig = rigWith(PeriodKind.HOUR, "UTC", ways);
    rig.charge(rig.keyIn(ways - 1), 3);
    rig.skipTo(ms("2027-01-20"));
    rig.charge(rig.keyIn(0), 4);
    changeToMonthly(rig);
    rig.charge(rig.keyIn(0), 5);
    for (int day = 1; day <= 50; day++) {
      rig.skipTo(ms("2027-01-20") + Duration.ofDays(day).toMillis());
      rig.ask(new Request.ReadUsage(SHOP, null, true));
    }

    assertThat(rows(rig, "2027-01-03", "2027-02-03"))
        .extracting(LimitUsage::used, LimitUsage::deleted, LimitUsage::closed)
        .containsExactly(tuple(3L, true, true), tuple(4L, true, true), tuple(5L, false, true));
  }

  @ParameterizedTest
  @CsvSource({"1, 30", "1, 41", "1, 42", "1, 43", "1, 60", "4, 42", "4, 60"})
  void aDeletedLimitWithCreditGivesItsWholeWindowOrRefusesIt(int ways, int hours) {
    Rig rig = rigWith(PeriodKind.HOUR, "UTC", ways);
    decided(rig, new Request.Grant(SHOP, "tokens", "paid", 1_000_000, Answer.NEVER));
    for (int hour = 1; hour <= hours; hour++) {
      decided(rig, Request.Decide.charge(SHOP, rig.keyIn(hour % ways), Rig.tokens(101)));
      rig.skipTo(Rig.START_MS + Duration.ofHours(hour).toMillis());
      rig.pass(1_000);
    }
    decided(rig, new Request.DeleteLimit(SHOP, "tokens", null, 0));
    rig.skipTo(ms("2027-02-05"));
    rig.pass(1_000);

    if (read(rig, "2027-01-03", "2027-02-03", "") instanceof Answer.Usage usage) {
      assertThat(usage.limits().stream().mapToLong(LimitUsage::used).sum()).isEqualTo(101L * hours);
    } else {
      assertThat(hours).isGreaterThan(40);
      assertThat(read(rig, "2027-01-03", "2027-02-03", "").toString()).contains("deleted limit");
    }
  }

  @Test
  void aDeletedLimitsForgottenPeriodsFailOnlyTheirOwnWindow() {
    Rig rig = rigWith(PeriodKind.HOUR, "UTC", 1);
    for (int hour = 1; hour <= 60; hour++) {
      rig.charge("k" + hour, 1);
      rig.skipTo(Rig.START_MS + Duration.ofHours(hour).toMillis());
    }
    changeToMonthly(rig);
    rig.skipTo(ms("2027-03-05"));

    assertThat(read(rig, "2027-01-03", "2027-02-03", "").toString()).contains("deleted limit");
    assertThat(rows(rig, "2027-02-03", "2027-03-03")).hasSize(1);
    UsageWindow months =
        new UsageWindow(ms("2027-01-03"), ms("2027-02-03"), "tokens", Set.of(PeriodKind.MONTH));
    assertThat(((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null, true, months))).limits())
        .extracting(LimitUsage::periodEndMs)
        .containsExactly(ms("2027-02-01"));
  }

  @Test
  void aWindowBeyondTheKeptOrBegunPeriodsIsRefusedForThatLimit() {
    Rig rig = rigWith(PeriodKind.DAY, "UTC", 1);
    rig.put("seats", 5);
    rig.skipTo(ms("2027-03-15"));
    assertThat(rows(rig, "2027-02-04", "2027-03-17", "tokens"))
        .hasSize(41)
        .last()
        .matches(today -> !today.closed());
    assertThat(read(rig, "2027-02-03", "2027-03-10", "").status()).isEqualTo(Status.INVALID);
    assertThat(read(rig, "2027-03-10", "2027-03-18", "").status()).isEqualTo(Status.INVALID);
    assertThat(rows(rig, "2027-01-20", "2027-03-18", "seats")).hasSize(2);
    assertThat(read(rig, "2027-01-01", "2027-01-10", "seets").status()).isEqualTo(Status.NO_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLimitHasNoRowInAPeriodThatEndedBeforeItWasMade(int ways) {
    Rig rig = rigWith(PeriodKind.MONTH, "UTC", ways);
    rig.charge(rig.keyIn(ways - 1), 3);

    assertThat(rows(rig, "2026-01-01", "2027-01-10")).isEmpty();
    assertThat(rowsAt(rig, "2026-12-31")).isEmpty();
    assertThat(rowsAt(rig, "2027-01-01")).extracting(LimitUsage::used).containsExactly(3L);

    rig.skipTo(ms("2027-02-10"));
    rig.put("seats", 5);
    assertThat(rows(rig, "2026-01-01", "2027-02-03"))
        .isEqualTo(rowsAt(rig, "2027-01-20"))
        .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::closed)
        .containsExactly(tuple("tokens", 3L, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLimitHasNoRowInAPeriodThroughWhichItWasDeleted(int ways) {
    Rig rig = rigWith(PeriodKind.MONTH, "UTC", ways);
    rig.charge(rig.keyIn(ways - 1), 3);
    rig.skipTo(ms("2027-02-10"));
    deleteUntil(rig, PeriodKind.MONTH, "2027-05-10");
    rig.skipTo(ms("2027-06-10"));

    assertThat(rows(rig, "2027-01-01", "2027-06-03"))
        .extracting(LimitUsage::periodStartMs, LimitUsage::used)
        .containsExactly(
            tuple(ms("2027-01-01"), 3L), tuple(ms("2027-02-01"), 0L), tuple(ms("2027-05-01"), 0L));
    assertThat(rowsAt(rig, "2027-03-15")).isEmpty();
    assertThat(rowsAt(rig, "2027-05-01")).hasSize(1);
  }

  @Test
  void aRateLimitThatIsPutAgainDoesNotFailAWindowInWhichItWasDeleted() {
    Rig rig = rigWith(PeriodKind.MINUTE, "UTC", 1);
    rig.skipTo(ms("2027-01-20"));
    deleteUntil(rig, PeriodKind.MINUTE, "2027-03-10");

    assertThat(rows(rig, "2027-02-03", "2027-03-03")).isEmpty();
    assertThat(read(rig, "2027-01-18", "2027-03-03", "").status()).isEqualTo(Status.INVALID);
    rig.skipTo(ms("2027-03-12"));
    assertThat(read(rig, "2027-02-03", "2027-03-11", "").status()).isEqualTo(Status.INVALID);
  }

  @Test
  void deletionsThatAreNoLongerKnownApartHideNoRow() {
    Rig rig = rigWith(PeriodKind.MONTH, "UTC", 1);
    rig.skipTo(ms("2027-01-20"));
    deleteUntil(rig, PeriodKind.MONTH, "2027-01-21");
    for (int day = 1; day <= Pauses.MAX_SPANS; day++) {
      rig.skipTo(ms("2027-03-0" + day));
      deleteUntil(rig, PeriodKind.MONTH, "2027-03-0" + (day + 1));
    }

    assertThat(rowsAt(rig, "2027-02-15")).hasSize(1);
  }

  @Test
  void aNewRateLimitDoesNotFailAnEarlierWindow() {
    Rig rig = rigWith(PeriodKind.MINUTE, "UTC", 1);
    rig.skipTo(ms("2027-01-20"));

    assertThat(rows(rig, "2026-12-03", "2027-01-03")).isEmpty();
    assertThat(read(rig, "2026-12-03", "2027-01-18", "").status()).isEqualTo(Status.INVALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aWindowWithinOnePeriodTellsWhetherThatIsKept(int ways) {
    Rig rig = rigWith(PeriodKind.WEEK, "UTC", ways);
    rig.charge(rig.keyIn(ways - 1), 3);
    rig.skipTo(ms("2027-10-01"));
    assertThat(rows(rig, "2027-01-16", "2027-01-17")).isEmpty();
    rig.skipTo(ms("2027-12-01"));
    assertThat(read(rig, "2027-01-16", "2027-01-17", "").status()).isEqualTo(Status.INVALID);

    changeToMonthly(rig);
    assertThat(rows(rig, "2027-01-16", "2027-01-17")).isEmpty();
    assertThat(rowsAt(rig, "2027-01-16")).extracting(LimitUsage::used).containsExactly(3L);
  }

  @Test
  void aListOfWorkspacesSkipsTheRangesThatCanHoldNoHome() {
    Rig rig = rigWith(PeriodKind.MONTH, "UTC", 4);
    Position home = Position.home(SHOP);

    assertThat(rig.ask(new Request.ListWorkspaces(home, 10)))
        .isEqualTo(new Answer.Workspaces(List.of(SHOP), home.lastOfWorkspace().next()));
  }

  private static List<LimitUsage> rowsAt(Rig rig, String date) {
    return ((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, ms(date), true))).limits();
  }

  private static Rig rigWith(PeriodKind period, String zone, int ways) {
    Rig rig = new Rig();
    rig.zones = ZoneId::of;
    LimitSpec spec = new LimitSpec("tokens", period, zone, null);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 100, null, 0));
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    return rig;
  }

  private static void deleteUntil(Rig rig, PeriodKind period, String date) {
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    rig.skipTo(ms(date));
    LimitSpec spec = new LimitSpec("tokens", period, "UTC", null);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 100, null, 0));
  }

  private static void changeToMonthly(Rig rig) {
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    rig.put("tokens", 100);
  }

  private static List<LimitUsage> rows(Rig rig, String from, String before) {
    return rows(rig, from, before, "");
  }

  private static List<LimitUsage> rows(Rig rig, String from, String before, String name) {
    return ((Answer.Usage) read(rig, from, before, name)).limits();
  }

  private static Answer read(Rig rig, String from, String before, String name) {
    UsageWindow window = new UsageWindow(ms(from), ms(before), name);
    return rig.ask(new Request.ReadUsage(SHOP, null, true, window));
  }

  private static long ms(String date) {
    return Instant.parse(date + "T00:00:00Z").toEpochMilli();
  }
}
