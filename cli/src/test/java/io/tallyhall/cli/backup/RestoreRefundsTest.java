package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoreRefundsTest {
  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;

  RestoreRefundsTest() throws IOException {
    source.ask(put("acme", METER, PeriodKind.LIFETIME, 100));
    source.admin(new AdminRequest.Split("acme", 3, null, 0));
  }

  @Test
  void eachRefundCountsOnceWhetherTheBackupOrTheLogHasItOrItsKey() throws IOException {
    source.ask(Request.Decide.charge("acme", "both", tokens(60)));
    source.ask(Request.Decide.refund("acme", "both", tokens(10)));
    source.ask(Request.Decide.charge("acme", "key", tokens(50)).by(Party.of("ann", null)));
    long beforeMs = rig.nowMs();
    rig.backUp(false);
    long afterMs = rig.nowMs() + 1_000;
    MemoryAccess copy = rig.newCluster(60_000);

    rig.restore(
        copy,
        billing(
            List.of(
                line("both", 10, beforeMs, Op.REFUND),
                line("key", 50, afterMs, Op.REFUND),
                line("neither", 50, afterMs + 1, Op.CHARGE),
                line("neither", 5, afterMs + 2, Op.REFUND))));

    assertThat(copy.ask(Request.Decide.refund("acme", "key", Amounts.NONE)))
        .isEqualTo(new Answer.Refunded(tokens(50), afterMs, true, Map.of("tokens", 50L)));
    assertThat(copy.ask(Request.Decide.refund("acme", "neither", tokens(5))))
        .isEqualTo(new Answer.Refunded(tokens(5), afterMs + 2, true, Map.of("tokens", 5L)));
    assertThat(copy.ask(Request.Decide.refund("acme", "both", Amounts.NONE)).status())
        .isEqualTo(Status.MISMATCH);
    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("acme", null))).limits().getFirst())
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::refunded)
        .containsExactly(165L, 160L, 65L);
  }

  @Test
  void aLimitThatAKeysHolderHadNotHeardOfGetsNothing() throws IOException {
    List<Request> refunds = new ArrayList<>();
    source.everyStep =
        () -> {
          for (int i = 0; i < 5; i++) {
            String key = "k" + refunds.size();
            source.send(Request.Decide.record("acme", key, tokens(1)), _ -> {});
            refunds.add(Request.Decide.refund("acme", key, Amounts.NONE));
          }
        };
    source.ask(put("acme", METER, PeriodKind.LIFETIME, 1_000_000));
    source.pause(40);
    source.ask(
        new Request.PutLimit("acme", "new", LimitSpec.of(METER, PeriodKind.YEAR), 1_000, null, 0));
    source.everyStep = () -> {};
    source.pause(1_000);
    rig.backUp(false);
    MemoryAccess copy = rig.restoredInto(3).source;

    copy.ask(refunds);
    source.ask(refunds);

    Request read = new Request.ReadUsage("acme", null);
    assertThat(((Answer.Usage) copy.ask(read)).limits())
        .isEqualTo(((Answer.Usage) source.ask(read)).limits());
  }

  @Test
  void aRefundWithoutItsWorkIsRefused() throws IOException {
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(60_000);
    var options = billing(List.of(line("k", 5, rig.nowMs() + 1_000, Op.REFUND)));

    assertThatThrownBy(() -> rig.restore(copy, options)).hasMessageContaining("the refund exceeds");
  }

  @Test
  void theRefundOfAStreamThatDiedNeedsNoLineOfWork() throws IOException {
    source.ask(Request.Decide.reserve("acme", "stream", tokens(60), 30_000));
    source.ask(Request.Decide.report("acme", "stream", tokens(60), 30_000));
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(60_000);

    rig.restore(copy, billing(List.of(line("stream", 60, rig.nowMs() + 40_000, Op.REFUND))));

    assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage("acme", null))).limits().getFirst())
        .extracting(LimitUsage::used, LimitUsage::held, LimitUsage::refunded)
        .containsExactly(60L, 0L, 60L);
  }

  @Test
  void aWholeRefundReplaysThoughALaterReportBilledMore() throws IOException {
    rig.backUp(false);
    long nowMs = rig.nowMs();
    MemoryAccess copy = rig.newCluster(60_000);

    rig.restore(
        copy,
        billing(
            List.of(
                line("k", 10, nowMs + 1, Op.REPORT),
                line("k", 10, nowMs + 2, Op.REFUND),
                line("k", 30, nowMs + 3, Op.REPORT))));

    assertThat(copy.ask(Request.Decide.refund("acme", "k", Amounts.NONE)))
        .isEqualTo(new Answer.Refunded(tokens(10), nowMs + 2, true, Map.of("tokens", 10L)));
  }

  private static WorkLine line(String key, long amount, long timeMs, Op op) {
    return new WorkLine(key, "acme", key, tokens(amount), timeMs, op);
  }
}
