package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Home has granted a refund, and the key's holder has yet to hear of it. */
class AlertDuringARefundTest {
  @Test
  void theRowShowsTheRefundThatHasRaisedItsLimit() {
    List<Alert> told = new ArrayList<>();
    Rig rig = Rig.withLimit(200, 2);
    rig.receiver = (alert, taken) -> taken.accept(told.add(alert));
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(80);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 200, null, 0));
    String key = rig.keyIn(1);
    rig.charge(key, 50);

    rig.delivers = message -> !ClaimsTest.isVerdicts(message);
    rig.send(Request.Decide.refund(SHOP, key, Rig.tokens(50)));
    rig.pass(2_000);
    rig.send(Request.Decide.charge(SHOP, rig.keyIn(0), Rig.tokens(170)));
    rig.pass(9_000);

    assertThat(told)
        .extracting(Alert::usage)
        .singleElement()
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::refunded)
        .containsExactly(250L, 220L, 50L);
    rig.delivers = _ -> true;
    rig.pass(10_000);
    assertThat(rig.usage().refunded()).isEqualTo(50);
    rig.assertSound();
  }
}
