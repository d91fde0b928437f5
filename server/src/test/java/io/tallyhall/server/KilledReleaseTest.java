package io.tallyhall.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.server.security.StoredToken;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A folder that a real node of 0.1.0 left after {@code kill -9}, with everything still in its log.
 * The expected figures are that node's answers. Never write the folder again.
 *
 * <p>The node ran with TLS, and was restarted once. Each of its two runs did this in one workspace:
 *
 * <ol>
 *   <li>Made a token, and made and revoked another.
 *   <li>Put 1,000 tokens a month in Paris and 5,000 a day in Kathmandu, and granted the month 100.
 *   <li>Put 10 seats, charged 3 and deleted that limit.
 *   <li>Reserved 100, 100, 30 and 50, and charged 2 a hundred times across a split in three.
 *   <li>Cut the month to 10, which stopped at 480, and released the 30.
 *   <li>Raised it to 20, which by the old rule lowered it to 450, and released one 100.
 *   <li>Committed 400 on the 50, which by the old rule charged both limits 150.
 * </ol>
 */
class KilledReleaseTest {
  private static final Path STORED = Path.of("src/test/resources/data-format-1-killed.zip");
  private static final Instant KILLED = Instant.parse("2027-01-05T12:19:07Z");
  private static final List<String> WORKSPACES = List.of("restarted", "killed");
  private static final LimitSpec MONTHLY =
      new LimitSpec("tokens", PeriodKind.MONTH, "Europe/Paris", ms("2026-07-30T22:00:00Z"));
  private static final long MONTH_START = ms("2026-12-30T23:00:00Z");
  private static final long MONTH_END = ms("2027-01-30T23:00:00Z");

  @TempDir Path dir;

  @BeforeEach
  void unpack() throws IOException {
    ZippedFolder.unpack(STORED, dir);
  }

  @Test
  void whatWasAcknowledgedReplaysAtEveryStart() throws IOException {
    for (int hours = 1; hours <= 2; hours++) {
      try (LoneNode node = open(hours)) {
        assertThat(StoredToken.valuesByName(node.settings()).keySet())
            .containsExactlyInAnyOrderElementsOf(WORKSPACES);
        for (String workspace : WORKSPACES) {
          checkReplays(node, workspace);
          checkUsage(node, workspace);
        }
      }
    }
  }

  @Test
  void anOldHoldIsSettledByTodaysRule() throws IOException {
    try (LoneNode node = open(1)) {
      assertThat(node.ask(Decide.commit("killed", "open", tokens(130))))
          .isEqualTo(new Answer.Committed(tokens(100), tokens(30), false));
    }
    try (LoneNode node = open(2)) {
      assertThat(usage(node, "killed"))
          .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::overage)
          .containsExactly(
              tuple("daily", 480L, 0L), tuple("monthly", 450L, 30L), tuple("seats", 3L, 0L));
    }
  }

  private static void checkReplays(LoneNode node, String workspace) {
    for (int i = 0; i < 100; i++) {
      assertThat(node.ask(Decide.charge(workspace, "key-" + i, tokens(2))))
          .isInstanceOfSatisfying(Answer.Allowed.class, it -> assertThat(it.replayed()).isTrue());
    }
    assertThat(node.ask(Decide.commit(workspace, "over", tokens(400))))
        .isEqualTo(new Answer.Committed(tokens(150), tokens(250), true));
    assertThat(node.ask(Decide.charge(workspace, "denied", tokens(1))))
        .isInstanceOfSatisfying(
            Answer.Denied.class,
            it ->
                assertThat(it)
                    .isEqualTo(new Answer.Denied(it.decidedAtMs(), "monthly", MONTH_END, true)));
    assertThat(node.ask(Decide.charge(workspace, "voided", tokens(1))).status())
        .isEqualTo(Status.VOIDED);
    assertThat(node.ask(Decide.commit(workspace, "released", Amounts.NONE)).status())
        .isEqualTo(Status.CONFLICT);
    assertThat(node.ask(new Request.Grant(workspace, "monthly", "top-up", 100)))
        .isEqualTo(new Answer.Granted(100, MONTH_START, true));
    Request.PutLimit first = new Request.PutLimit(workspace, "monthly", MONTHLY, 1_000, null, 0);
    assertThat(node.ask(first.withKey("create")))
        .isEqualTo(new Answer.Limit("monthly", MONTHLY, 1_000, 1));
  }

  private static void checkUsage(LoneNode node, String workspace) {
    assertThat(((AdminReply.Ranges) node.admin(new AdminRequest.ListRanges(workspace))).ranges())
        .hasSize(3);
    List<LimitUsage> rows = usage(node, workspace);
    long dayStart = ms("2027-01-04T18:15:00Z");
    long dayEnd = ms("2027-01-05T18:15:00Z");
    assertThat(rows.subList(0, 2))
        .containsExactly(
            new LimitUsage(
                "daily", "tokens", 5_000, 350, 100, 5_000, dayStart, dayEnd, false, false, 0),
            new LimitUsage(
                "monthly", "tokens", 450, 350, 100, 20, MONTH_START, MONTH_END, false, false, 0));
    assertThat(rows.subList(2, rows.size()))
        .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::deleted)
        .containsExactly(tuple("seats", 3L, true));
  }

  private LoneNode open(int hoursLater) throws IOException {
    return new LoneNode(dir, KILLED.plusSeconds(3_600L * hoursLater), Tuning.DEFAULTS);
  }

  private static List<LimitUsage> usage(LoneNode node, String workspace) {
    return ((Answer.Usage) node.ask(new Request.ReadUsage(workspace, null, true))).limits();
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }

  private static long ms(String instant) {
    return Instant.parse(instant).toEpochMilli();
  }
}
