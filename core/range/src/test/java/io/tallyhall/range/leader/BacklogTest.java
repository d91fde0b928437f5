package io.tallyhall.range.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long MS = 1_000_000;
  private static final Amounts ONE = Amounts.of("tokens", 1);
  private static final Request CHARGE = Decide.charge("shop", "key", ONE);

  private final List<RangeAttempt> refused = new ArrayList<>();
  private final Backlog backlog = new Backlog(refused::add);
  private final TimeGate.Question answered = new TimeGate.Question();

  @Test
  void aDecisionDoesNotWaitBehindItsWorkspacesReads() {
    for (int i = 0; i < 100; i++) {
      backlog.add(attempt(new Request.ReadUsage("shop", null)), 0);
      backlog.add(attempt(Decide.check("shop", ONE)), 0);
    }
    backlog.add(attempt(CHARGE), 0);

    assertThat(backlog.poll(0, _ -> true).request()).isInstanceOf(Request.ReadUsage.class);
    assertThat(backlog.poll(0, _ -> true).request()).isEqualTo(CHARGE);
  }

  @Test
  void aCallWhoseTimeIsConfirmedPassesASettlementWhoseTimeIsNot() {
    backlog.add(attempt(CHARGE), 0, answered, true);
    backlog.add(attempt(Decide.commit("shop", "held", ONE)), 0, new TimeGate.Question(), true);

    assertThat(backlog.poll(0, answered::equals).request()).isEqualTo(CHARGE);
    assertThat(backlog.poll(0, answered::equals)).isNull();
  }

  @Test
  void onlyTheWaitAtTheGateDoesNotCountAgainstTheCallersPatience() {
    RangeAttempt behindTheLog = attempt(CHARGE);
    backlog.add(behindTheLog, 0, answered, false);
    backlog.add(attempt(CHARGE), 0, answered, true);

    assertThat(backlog.poll(3_000 * MS, answered::equals).deadlineNanos()).isEqualTo(3_100 * MS);
    assertThat(refused).containsExactly(behindTheLog);
  }

  private static RangeAttempt attempt(Request request) {
    return RangeAttempt.of(request, request.position(), 100 * MS, _ -> {});
  }
}
