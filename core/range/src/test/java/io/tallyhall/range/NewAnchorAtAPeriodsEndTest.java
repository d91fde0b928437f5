package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a range that is cut off goes on into its limit's next period. */
class NewAnchorAtAPeriodsEndTest {
  private static final long SIZE = 1_000_000;
  private static final Request ON_THE_20TH =
      WorkspaceChange.put(
          SHOP,
          WorkspaceEdit.NONE.anchoredAt(
              WorkspaceEdit.Anchor.of(OffsetDateTime.parse("2026-01-20T00:00:00Z"))),
          1);

  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutAChangeItDoesSoAlone(boolean soft) {
    long endMs = workUntil(300, soft);
    rig.delivers = _ -> false;

    assertThat(chargeAt(endMs)).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  @ParameterizedTest
  @CsvSource({"false, 300", "true, 300", "false, 4000", "true, 4000"})
  void butNotOnceHomeHasMadeTheChange(boolean soft, long beforeTheEndMs) {
    long endMs = workUntil(beforeTheEndMs, soft);
    rig.delivers = _ -> !isReplacedAtHome();
    rig.send(ON_THE_20TH);
    rig.pass(100);
    assertThat(isReplacedAtHome()).isTrue();
    List<Answer> charge = chargeAt(endMs);
    assertThat(charge).isEmpty();
    rig.delivers = _ -> true;
    rig.passWithoutRest(500);

    assertThat(rig.await(charge).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().remaining()).isEqualTo(SIZE - 200 * 100 - 7);
    rig.assertSound();
  }

  /** Returns the period's end. */
  private long workUntil(long beforeTheEndMs, boolean soft) {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withSoft(soft);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, SIZE, null, 0));
    rig.split(2);
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - beforeTheEndMs - 2_000);
    for (int i = 0; i < 200; i++) {
      assertThat(rig.charge(rig.keyIn(1), 100).status()).isEqualTo(Status.ALLOWED);
      rig.pass(10);
    }
    return endMs;
  }

  private List<Answer> chargeAt(long timeMs) {
    rig.skipTo(timeMs);
    List<Answer> charge = rig.send(Request.Decide.charge(SHOP, rig.keyIn(1), Rig.tokens(7)));
    rig.pass(100);
    return charge;
  }

  private boolean isReplacedAtHome() {
    return ((RangeMachine) rig.ranges.getFirst().machine)
            .balances().stream().map(RangeMachine.Balance::ledger).distinct().count()
        > 1;
  }
}
