package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class UnparsedRowsTest {
  private static final byte[] PAGE =
      """
      {"status":"ok", "rows": [{"key":"é😀\\"}]","labels":{"rows":"x"}} , {"key":"\\u0041"}],
       "as_of":null, "has_more":true}"""
          .getBytes(UTF_8);

  @Test
  void aPageIsWrittenAsIfItHadBeenParsed() throws IOException {
    JsonNode page = UnparsedRows.parse(PAGE);
    assertThat(page.path("rows")).hasSize(2);
    assertThat(Api.JSON.readTree(Api.JSON.writeValueAsString(page)))
        .isEqualTo(Api.JSON.readTree(PAGE));
  }

  @Test
  void aPageThatIsCutShortIsRefused() {
    for (int length = 1; length < PAGE.length; length++) {
      byte[] part = Arrays.copyOf(PAGE, length);
      assertThatIOException().isThrownBy(() -> UnparsedRows.parse(part));
    }
  }
}
