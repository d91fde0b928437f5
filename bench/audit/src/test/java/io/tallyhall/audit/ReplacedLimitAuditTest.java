package io.tallyhall.audit;

import static io.tallyhall.audit.history.AuditSettings.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.limits.AuditedWorkspace;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * A subject's daily limit, whose day ends at 12:00:30, is replaced at 12:00:10 by one by the
 * minute. Its usage at noon is read later.
 */
class ReplacedLimitAuditTest {
  private static final long NOON = Instant.parse("2027-01-15T12:00:00Z").toEpochMilli();
  private static final long MINUTE = 60_000;
  private static final long DAY = 24 * 60 * MINUTE;
  private static final long DAY_END = NOON + 30_000;
  private static final Party USER = Party.of("user");
  private static final LimitUsage OLD = row(DAY_END - DAY, DAY_END, true);
  private static final LimitUsage LIVE = row(NOON, NOON + MINUTE, false);

  @Test
  void theLiveLimitMustHaveARowWhileItKeepsThePeriod() {
    assertThat(brokenByReading(NOON + 90_000, LIVE, OLD)).isEmpty();
    assertThat(brokenByReading(NOON + 90_000, OLD)).containsExactly(Promise.P2);
  }

  @Test
  void theReplacedOneMayStandAloneAfterThat() {
    assertThat(brokenByReading(NOON + 150_000, OLD)).isEmpty();
  }

  @Test
  void theLiveOneMayNeverBeCalledDeleted() {
    assertThat(brokenByReading(NOON + 150_000, row(NOON, NOON + MINUTE, true)))
        .containsExactly(Promise.P2);
  }

  private static LimitUsage row(long startMs, long endMs, boolean deleted) {
    return new LimitUsage("tokens", "tokens", 100, 0, 0, 100, startMs, endMs, true, deleted, 0);
  }

  private static Set<Promise> brokenByReading(long readAtMs, LimitUsage... rows) {
    var audit = new Audit(new AuditSettings(true, 100 * MILLI, MILLI, 0, 1_000 * MILLI));
    HistoryRecorder recorder = audit.newRecorder();
    AuditedWorkspace workspace = audit.workspace("w", "", false);
    workspace.follow(List.of(USER));
    LimitSpec daily = LimitSpec.of("tokens", PeriodKind.DAY);
    put(workspace, daily.withCalendar(daily.timeZone(), DAY_END), NOON - MINUTE);
    put(workspace, LimitSpec.of("tokens", PeriodKind.MINUTE), NOON + 10_000);
    long readAt = readAtMs * MILLI;
    recorder.read(
        workspace,
        new ReadSubject("w", USER, NOON),
        new Answer.Usage(List.of(rows)),
        readAt,
        readAt + MILLI);
    return audit.finish(0).findings().counts.keySet();
  }

  private static void put(AuditedWorkspace workspace, LimitSpec spec, long atMs) {
    workspace.put("tokens", spec.withPer(Per.SUBJECT), 100, atMs * MILLI, (atMs + 1) * MILLI);
  }
}
