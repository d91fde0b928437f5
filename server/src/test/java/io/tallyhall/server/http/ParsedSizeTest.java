package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParsedSizeTest {
  private static long beyondItsText(String body) {
    return ParsedSize.of(body.getBytes(UTF_8)) - 2L * body.length();
  }

  @Test
  void aSingleCallCountsItsFields() {
    assertThat(beyondItsText("{\"key\":\"k\",\"amounts\":{\"a\":1,\"b\":2}}")).isEqualTo(4 * 64);
  }

  @Test
  void everyItemOfABatchCountsEvenIfItIsInvalid() {
    assertThat(beyondItsText("{\"requests\":[1,[],{\"a\":1,\"b\":2}]}"))
        .isEqualTo(3 * 64 + 4 * 512);
  }

  @Test
  void bracesInAStringHideNoItems() {
    assertThat(beyondItsText("{\"requests\":[\"\\\"{:\\\\\",1,1]}")).isEqualTo(64 + 3 * 512);
  }

  @Test
  void aBodyThatIsCutShortHasASize() {
    assertThat(beyondItsText("{\"a\\")).isZero();
  }
}
