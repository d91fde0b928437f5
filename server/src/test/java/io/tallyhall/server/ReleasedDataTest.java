package io.tallyhall.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Folders that real nodes of 0.2.0 to 0.5.0 left after {@code kill -9} and after a clean stop.
 * Never write them again. The workspace {@code restarted} is in the checkpoint, and {@code killed}
 * only in the log. In each, the node:
 *
 * <ol>
 *   <li>Put 1,000 tokens a month and 5,000 a day, and granted the month 100.
 *   <li>Put 10 seats, charged 3 and deleted that limit.
 *   <li>Reserved 100, and charged 2 a hundred times across a split in four.
 *   <li>Reserved 700 and 50, which took claims.
 *   <li>Committed 200 on the 50 and recorded 150, which left the month 250 of overage.
 *   <li>Denied 1 and released the 700.
 *   <li>Under 0.2.0, charged 600, which fitted only because overage was no debt. From 0.3.0,
 *       charged the 450 that repayment left, and recorded 150 more.
 *   <li>From 0.3.0, in a second workspace, put 100, charged 10, deleted the limit, put it again and
 *       charged 5.
 * </ol>
 */
@ParameterizedClass
@CsvSource({
  "2, killed, 2027-01-05T18:28:46Z",
  "2, stopped, 2027-01-05T18:28:46Z",
  "3, killed, 2027-01-06T11:09:00Z",
  "3, stopped, 2027-01-06T11:09:00Z",
  "4, killed, 2027-01-06T16:58:34Z",
  "4, stopped, 2027-01-06T16:58:34Z",
  "5, killed, 2027-01-08T22:00:40Z",
  "5, stopped, 2027-01-08T22:00:40Z"
})
class ReleasedDataTest {
  private static final long MONTH_START = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final List<String> WORKSPACES = List.of("restarted", "killed");

  private final int format;
  private final Path stored;
  private final Instant written;

  @TempDir Path dir;

  ReleasedDataTest(int format, String ending, Instant written) {
    this.format = format;
    this.written = written;
    stored = Path.of("src/test/resources/data-format-" + format + "-" + ending + ".zip");
  }

  @BeforeEach
  void unpack() throws IOException {
    ZippedFolder.unpack(stored, dir);
  }

  @Test
  void whatWasAcknowledgedReplaysAtEveryStart() throws IOException {
    for (int hours = 1; hours <= 2; hours++) {
      try (LoneNode node = open(hours)) {
        for (String workspace : WORKSPACES) {
          checkReplays(node, workspace);
          assertThat(
                  ((AdminReply.Ranges) node.admin(new AdminRequest.ListRanges(workspace))).ranges())
              .hasSize(4);
          // 0.2.0 showed the month as 900 used and 250 over, with 100 free. The debt takes that.
          checkUsage(node, workspace, 1_150, 1_000, 100, 150);
          assertThat(node.ask(Decide.charge(workspace, "new", tokens(1))).status())
              .isEqualTo(Status.DENIED);
        }
      }
    }
  }

  @Test
  void whatAnOldHoldFreesPaysOldOverage() throws IOException {
    try (LoneNode node = open(1)) {
      for (String workspace : WORKSPACES) {
        assertThat(node.ask(Decide.commit(workspace, "open", tokens(40))))
            .isEqualTo(new Answer.Committed(tokens(40), Amounts.NONE, false));
      }
    }
    try (LoneNode node = open(2)) {
      for (String workspace : WORKSPACES) {
        checkUsage(node, workspace, 1_190, 1_100, 0, 90);
        node.ask(new Request.Grant(workspace, "monthly", "more", 100));
        assertThat(node.ask(Decide.charge(workspace, "too much", tokens(11))).status())
            .isEqualTo(Status.DENIED);
        assertThat(node.ask(Decide.charge(workspace, "the rest", tokens(10))).status())
            .isEqualTo(Status.ALLOWED);
        checkUsage(node, workspace, 1_200, 1_200, 0, 0);
      }
    }
  }

  private void checkReplays(LoneNode node, String workspace) {
    for (int i = 0; i < 100; i++) {
      checkAllowedBefore(node.ask(Decide.charge(workspace, "key-" + i, tokens(2))));
    }
    checkAllowedBefore(
        node.ask(Decide.charge(workspace, "after", tokens(format == 2 ? 600 : 450))));
    if (format >= 3) {
      checkWhatFormatThreeAdded(node, workspace);
    }
    assertThat(node.ask(Decide.commit(workspace, "over", tokens(200))))
        .isEqualTo(new Answer.Committed(tokens(100), tokens(100), true));
    assertThat(node.ask(Decide.charge(workspace, "denied", tokens(1))))
        .isInstanceOfSatisfying(Answer.Denied.class, it -> assertThat(it.replayed()).isTrue());
    assertThat(node.ask(Decide.charge(workspace, "recorded", tokens(150))).status())
        .isEqualTo(Status.MISMATCH);
    assertThat(node.ask(Decide.charge(workspace, "voided", tokens(1))).status())
        .isEqualTo(Status.VOIDED);
    assertThat(node.ask(Decide.commit(workspace, "released", Amounts.NONE)).status())
        .isEqualTo(Status.CONFLICT);
    assertThat(node.ask(new Request.Grant(workspace, "monthly", "top-up", 100)))
        .isEqualTo(new Answer.Granted(100, MONTH_START, true));
  }

  private static void checkWhatFormatThreeAdded(LoneNode node, String workspace) {
    var owed = (Answer.Found) node.ask(Decide.lookup(workspace, "owed"));
    assertThat(owed.shortfall()).isEqualTo(tokens(150));
    assertThat(owed.limit()).isEqualTo("monthly");
    String paused = workspace + "-paused";
    checkAllowedBefore(node.ask(Decide.charge(paused, "before", tokens(10))));
    assertThat(((Answer.Usage) node.ask(new Request.ReadUsage(paused, null))).limits())
        .extracting(LimitUsage::limit, LimitUsage::used)
        .containsExactly(tuple(100L, 15L));
  }

  private static void checkAllowedBefore(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(Answer.Allowed.class, it -> assertThat(it.replayed()).isTrue());
  }

  private static void checkUsage(
      LoneNode node, String workspace, long work, long usedInMonth, long held, long overage) {
    assertThat(((Answer.Usage) node.ask(new Request.ReadUsage(workspace, null, true))).limits())
        .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::held, LimitUsage::overage)
        .containsExactly(
            tuple("daily", work, held, 0L),
            tuple("monthly", usedInMonth, held, overage),
            tuple("seats", 3L, 0L, 0L));
  }

  private LoneNode open(int hoursLater) throws IOException {
    var node = new LoneNode(dir, written.plusSeconds(3_600L * hoursLater), Tuning.DEFAULTS);
    // The new format, and with it the debt, begins once the directory has heard from the node.
    node.run(Duration.ofSeconds(3));
    return node;
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
