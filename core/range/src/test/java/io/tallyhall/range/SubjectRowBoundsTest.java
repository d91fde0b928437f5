package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.subjects.SubjectRow;
import io.tallyhall.ledger.table.SegmentedTable;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No change of limits makes a subject's row drop a counter. */
class SubjectRowBoundsTest {
  private static final Party ANN = Party.of("ann");
  private static final long DAY_MS = 86_400_000;

  private final Rig rig = new Rig();
  private long changes;

  /** Each change comes half a period after the last, so no period ever ends. */
  @ParameterizedTest
  @EnumSource(names = {"MINUTE", "DAY"})
  void anIdleSubjectsUsageOutlastsAHundredAnchors(PeriodKind period) {
    LimitSpec spec = each(period);
    rig.ask(PlanChange.put(Plan.of("p", new PlanLimit("tokens", spec, 1_000)), false, 0));
    assertThat(edit(WorkspaceEdit.NONE.onPlan("p"))).isEqualTo(Status.OK);
    rig.ask(Request.Decide.charge(SHOP, "k", tokens(700)).by(ANN));
    long halfMs = period == PeriodKind.DAY ? DAY_MS / 2 : 30_000;
    for (int i = 1; i <= 100; i++) {
      long nowMs = Rig.START_MS + i * halfMs;
      rig.skipTo(nowMs);
      rig.pass(400);
      var now = Instant.ofEpochMilli(Rig.START_MS + i % 2 * halfMs).atOffset(ZoneOffset.UTC);
      assertThat(edit(WorkspaceEdit.NONE.anchoredAt(WorkspaceEdit.Anchor.of(now))))
          .isEqualTo(Status.OK);
    }

    var usage = (Answer.Usage) rig.ask(new ReadSubject(SHOP, ANN, null));
    assertThat(usage.limits().getFirst().used()).isEqualTo(700);
    rig.assertSound();
  }

  @Test
  void aLimitThatComesBackInTooManyRecentPeriodsIsRefused() {
    LimitSpec hard = each(PeriodKind.MINUTE);
    rig.ask(PlanChange.put(Plan.of("hard", new PlanLimit("tokens", hard, 1_000)), false, 0));
    rig.ask(
        PlanChange.put(
            Plan.of("soft", new PlanLimit("tokens", hard.withSoft(true), 1_000)), false, 0));
    int made = 0;
    while (made < 200
        && edit(WorkspaceEdit.NONE.onPlan(made % 2 == 0 ? "hard" : "soft")) == Status.OK) {
      rig.skipTo(Rig.START_MS + ++made * 30_000L);
    }

    assertThat(made).isBetween(70, 80);
  }

  @Test
  void lateReportsMeetOnlyAsManyLimitsAsARowHasRoomFor() {
    LimitSpec daily = each(PeriodKind.DAY);
    for (int i = 0; i < LimitBounds.MOST_WITH_COUNTERS; i++) {
      assertThat(replace(daily.withCalendar("UTC", (long) i))).isEqualTo(Status.OK);
    }
    assertThat(replace(daily.withCalendar("UTC", 999L))).isEqualTo(Status.INVALID);
    assertThat(replace(daily.withCalendar("UTC", 0L))).isEqualTo(Status.OK);
    rig.skipTo(Rig.START_MS + 3 * DAY_MS);
    assertThat(replace(daily.withCalendar("UTC", 999L))).isEqualTo(Status.OK);
    rig.assertSound();
  }

  @Test
  void aFullRowHasRoomForThoseLimitsButNotForAllThatAWorkspaceMayHave() {
    // A plan's limits are each judged against the set before it.
    int most = LimitBounds.MOST_WITH_COUNTERS + LimitSet.MAX_LIVE_LIMITS;

    assertThat(bytesOfAFullRowAfter(most)).isLessThan(SegmentedTable.MAX_VALUE_BYTES);
    assertThat(bytesOfAFullRowAfter(LimitSet.MAX_LIMITS_EVER))
        .isGreaterThan(SegmentedTable.MAX_VALUE_BYTES);
  }

  @Test
  void norDoFullWindowsOfAllThoseLimitsMakeItDropACounter() {
    SubjectRow row = fullRowAfter(0);
    LimitSpec sliding = each(PeriodKind.DAY).withSliding(true);
    for (int i = 0; i < LimitBounds.MOST_WITH_COUNTERS + LimitSet.MAX_LIVE_LIMITS; i++) {
      Limit limit = Limit.first(SubjectRow.FULL_COUNTERS + i, "l", 0, sliding, 0, 1, 1);
      for (int slot = 0; slot <= 50; slot++) {
        long atMs = Rig.START_MS + slot * DAY_MS / 50;
        row.count(limit, Period.ALL_TIME, Use.RECORD, 0, Rules.MAX_AMOUNT, 0, atMs);
      }
    }
    assertThat(bytesOf(row)).isGreaterThan(SegmentedTable.MAX_VALUE_BYTES);
    row.shortenWindows();
    assertThat(bytesOf(row)).isLessThan(SegmentedTable.MAX_VALUE_BYTES);
  }

  private static int bytesOfAFullRowAfter(int limits) {
    return bytesOf(fullRowAfter(limits));
  }

  /** Each counter has the longest numbers that work and refunds can give it. */
  private static SubjectRow fullRowAfter(int limits) {
    SubjectRow row = SubjectRow.empty(1, 0, ANN, Per.SUBJECT);
    for (int i = 0; i < SubjectRow.FULL_COUNTERS + 2 * limits; i++) {
      boolean isHeld = i < SubjectRow.FULL_COUNTERS;
      int id = isHeld ? i : (i - SubjectRow.FULL_COUNTERS) / 2;
      long startMs = Rig.START_MS + 1 + (isHeld ? 0 : 1 + i % 2) * DAY_MS;
      Period period = new Period(startMs, startMs + DAY_MS);
      Limit limit = Limit.first(id, "l", 0, each(PeriodKind.DAY), 0, Rules.MAX_AMOUNT, 1);
      row.count(limit, period, Use.RECORD, 0, Rules.MAX_AMOUNT, Rules.MAX_AMOUNT / 2, startMs);
      row.count(limit, period, new Refunded(Rules.MAX_AMOUNT, Rules.MAX_AMOUNT));
      if (isHeld) {
        row.count(limit, period, Use.HOLD, 0, Rules.MAX_AMOUNT, 0, startMs);
      }
    }
    return row;
  }

  private static int bytesOf(SubjectRow row) {
    ByteWriter encoded = new ByteWriter();
    row.write(encoded);
    return encoded.size();
  }

  private Status replace(LimitSpec spec) {
    return rig.ask(new Request.PutLimit(SHOP, "l", spec, 1_000, null, ++changes).replacing())
        .status();
  }

  private static LimitSpec each(PeriodKind period) {
    return LimitSpec.of("tokens", period).withPer(Per.SUBJECT);
  }

  private Status edit(WorkspaceEdit edit) {
    return rig.ask(WorkspaceChange.put(SHOP, edit, ++changes)).status();
  }
}
