package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before format 6, a raise never lowers this period's limit, wherever an earlier cut stopped. */
class RaiseTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aRaiseKeepsAGrantThatFollowedACut(int ways) {
    Rig rig = Rig.withLimit(1_000, ways, 5);
    rig.charge(rig.keyIn(ways - 1), 500);
    rig.put("tokens", 100);
    rig.ask(new Request.Grant(SHOP, "tokens", "paid", 200));
    rig.put("tokens", 150);
    assertThat(rig.usage().limit()).isEqualTo(700);
    assertThat(rig.usage().nextLimit()).isEqualTo(150);

    rig.put("tokens", 600);
    assertThat(rig.usage().limit()).isEqualTo(800);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150})
  void budgetThatAHoldGaveBackSurvivesADeleteAndAPutThatIsNoCut(int size) {
    Rig rig = Rig.withLimit(1_000, 1, 5);
    rig.reserve("held", 500, 60_000);
    rig.put("tokens", 100);
    rig.ask(Request.Decide.release(SHOP, "held"));
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    rig.put("tokens", size);
    assertThat(rig.usage().remaining()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aRaiseDoesNotCancelACutThatIsUnderWay(int format) {
    Rig rig = Rig.withLimit(1_000, 4, format);
    rig.delivers = _ -> false;
    assertThat(rig.put("tokens", 10).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.put("tokens", 20).status()).isEqualTo(Status.UNKNOWN);
    rig.delivers = _ -> true;
    assertThat(rig.usage().limit()).isEqualTo(20);
    rig.assertSound();
  }
}
