package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A size of 100 beside credit that expires. A slice's clock is past the expiry, and home's is not.
 */
class OvertakenExpiryTest {
  private final Rig rig = Rig.withLimit(100, 2);

  @Test
  void aKeyAtHomeDoesNotSpendTheSizeThatALaterKeyHasTaken() {
    long expiryMs = rig.millis() + 60_000;
    rig.ask(new Request.Grant(SHOP, "tokens", "trial", 1_000_000, expiryMs));
    rig.pass(5_000);
    assertThat(rig.charge(rig.keyIn(0), 1).status()).isEqualTo(Status.ALLOWED);

    List<Rig.SentMessage> claims = new ArrayList<>();
    rig.delivers = sent -> !claims.add(sent);
    rig.skipTo(expiryMs + 20);
    List<Answer> atTheSlice = charge(1, 90);
    rig.settle();
    rig.skipTo(expiryMs - 300);
    rig.delivers = _ -> true;
    claims.forEach(rig::deliver);
    rig.settle();
    assertThat(atTheSlice).extracting(Answer::status).containsExactly(Status.ALLOWED);

    var atHome = Request.Decide.charge(SHOP, rig.keyIn(0), tokens(50));
    rig.send(atHome);
    rig.pass(2_000);

    assertThat(rig.ask(atHome).status()).isEqualTo(Status.DENIED);
    assertThat(rig.usage().used()).isEqualTo(91);
    rig.assertSound();
  }

  private List<Answer> charge(int range, long amount) {
    return rig.send(Request.Decide.charge(SHOP, rig.keyIn(range), tokens(amount)));
  }
}
