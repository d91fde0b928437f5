package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DenyingLimitTest {
  @ParameterizedTest
  @CsvSource({"4, 1, month", "4, 4, month", "3, 1, minute", "3, 4, minute"})
  void fromFormat4ADenialNamesTheFullLimitThatResetsLast(int format, int ways, String named) {
    Rig rig = new Rig(format);
    put(rig, PeriodKind.MINUTE, 10);
    put(rig, PeriodKind.MONTH, 10);
    put(rig, PeriodKind.HOUR, 10);
    put(rig, PeriodKind.LIFETIME, 1_000);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    assertThat(rig.ask(Decide.reserve(SHOP, rig.keyIn(0), tokens(10), 30_000)).status())
        .isEqualTo(Status.ALLOWED);

    // In a split workspace the smaller amount needs home's verdict, and the larger does not.
    for (long amount : new long[] {1, 11}) {
      Decide charge = Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(amount));
      assertThat(((Answer.Denied) rig.ask(charge)).limit()).isEqualTo(named);
      assertThat(((Answer.Denied) rig.ask(charge)).limit()).isEqualTo(named);
      assertThat(((Answer.Denied) rig.ask(Decide.check(SHOP, tokens(amount)))).limit())
          .isEqualTo("month");
    }
    rig.settle();
    rig.assertSound();
  }

  private static void put(Rig rig, PeriodKind period, long size) {
    String name = period.name().toLowerCase(Locale.ROOT);
    rig.ask(new Request.PutLimit(SHOP, name, LimitSpec.of("tokens", period), size, null, 0));
  }
}
