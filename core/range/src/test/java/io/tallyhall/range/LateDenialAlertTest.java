package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Home denies a claim after it has answered the census that finds the period over. */
class LateDenialAlertTest {
  // The second byte of an escrow message.
  private static final byte NOTICE = 1;
  private static final byte CLAIMS = 2;

  private final Rig rig = Rig.withLimit(100, 2);
  private final List<Alert.Type> told = new ArrayList<>();

  @Test
  void theDenialIsToldBeforeThePeriodIsFinal() {
    rig.receiver =
        (alert, taken) -> {
          told.add(alert.type());
          taken.accept(true);
        };
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withAlertAt(80);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 100, null, 0));
    long endMs = rig.usage().periodEndMs();
    rig.skipTo(endMs - 5_000);
    rig.pass(2_000);
    Rig.Range slice = rig.ranges.getLast();
    List<Rig.SentMessage> claims = new ArrayList<>();
    rig.delivers =
        sent ->
            sent.message()[1] == CLAIMS
                ? !claims.add(sent)
                : sent.message()[1] != NOTICE || !slice.bounds.contains(sent.to());
    // A new leader has no proof by which to deny alone.
    slice.changeLeader(true);
    var charge = Request.Decide.charge(SHOP, rig.keyIn(1), Rig.tokens(960));
    rig.send(charge);
    rig.pass(30_000);

    assertThat(claims).isNotEmpty();
    rig.deliver(claims.getFirst());
    rig.settle();
    rig.delivers = _ -> true;
    rig.pass(20_000);

    assertThat(rig.ask(charge).status()).isEqualTo(Status.DENIED);
    assertThat(told).containsExactly(Alert.Type.FIRST_DENIAL, Alert.Type.FINAL);
    rig.assertSound();
  }
}
