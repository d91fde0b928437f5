package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.InvalidRequestException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class TextFormsTest {
  private static final List<String> INSTANTS =
      List.of(
          "2028-02-29T23:59:59Z",
          "2027-01-31T00:00:00.5Z",
          "0001-01-01T00:00:00.012Z",
          "1969-12-31T20:10:30.123456+00:00",
          "9999-12-31T23:59:59.999999999Z");

  @Test
  void theQuickParserOfInstantsAgreesWithTheJdks() {
    SplittableRandom random = new SplittableRandom(1);
    String characters = "01234569-:.TZ+ z";
    for (int i = 0; i < 20_000; i++) {
      String original = INSTANTS.get(i % INSTANTS.size());
      assertThat(UtcInstants.parseMillis(original)).isNotEqualTo(UtcInstants.OTHER_FORM);
      int at = random.nextInt(original.length());
      String inserted = "" + characters.charAt(random.nextInt(characters.length()));
      String text =
          original.substring(0, at)
              + inserted.repeat(random.nextInt(2))
              + original.substring(at + random.nextInt(2));
      assertThat(outcome(() -> TextForms.parseInstant("at", text)))
          .as(text)
          .isEqualTo(outcome(() -> TextForms.parseTime("at", text).toInstant().toEpochMilli()));
    }
  }

  @Test
  void instantsThatShareASlotAreEachWrittenAsTheirOwn() {
    for (long ms : new long[] {0, 64, 0, -64, -1, 1_800_000_000_000L, 1_800_000_000_064L}) {
      assertThat(UtcInstants.text(ms).getValue()).isEqualTo(Instant.ofEpochMilli(ms).toString());
    }
  }

  private static String outcome(LongSupplier parse) {
    try {
      return Long.toString(parse.getAsLong());
    } catch (InvalidRequestException e) {
      return e.toString();
    }
  }
}
