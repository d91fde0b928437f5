package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonFieldsTest {
  /** Strict JSON parsers refuse an answer that holds half a surrogate pair. */
  @Test
  void quotedTextIsCutBetweenCharacters() {
    String kept = "a".repeat(79) + "🔑";
    assertThat(JsonFields.shorten(kept)).isEqualTo(kept);
    assertThat(JsonFields.shorten(kept + "b")).isEqualTo(kept + "...");
  }
}
