package io.tallyhall.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFieldsTest {
  /** Strict JSON parsers refuse an answer that holds half a surrogate pair. */
  @Test
  void quotedTextIsCutBetweenCharacters() {
    String kept = "a".repeat(79) + "🔑";
    assertThat(JsonFields.shorten(kept)).isEqualTo(kept);
    assertThat(JsonFields.shorten(kept + "b")).isEqualTo(kept + "...");
  }

  @Test
  void aRepeatedFieldSpoilsOnlyItsOwnItem() {
    List<?> items =
        parse("{'r':[{'amounts':{'t':1}},{'amounts':{'t':1,'t':2}},{'a':1,'a':1,'a':1}]}")
            .list("r");
    assertThat(new JsonFields("item", items.get(0)).amounts("amounts"))
        .isEqualTo(Amounts.of("t", 1));
    assertThatThrownBy(() -> new JsonFields("item", items.get(1)).amounts("amounts"))
        .hasMessage("t must be given only once");
    assertThatThrownBy(() -> new JsonFields("item", items.get(2)).only("a"))
        .hasMessage("a must be given only once");
  }

  /** "Aa" and "BB" have one hash, and a large object is searched in another way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 14, 15, 16, 100})
  void fieldsAreToldApartInAnObjectOfAnySize(int others) {
    String more = IntStream.range(0, others).mapToObj(i -> ",'m" + i + "':" + i).collect(joining());

    JsonFields fields = parse("{'Aa':1,'twice':2" + more + ",'AaAa':3,'BBBB':4,'twice':5}");

    assertThat(fields.names()).hasSize(others + 4).startsWith("Aa").endsWith("BBBB");
    assertThat(fields.whole("Aa")).isEqualTo(1);
    assertThat(fields.whole("BBBB")).isEqualTo(4);
    assertThat(fields.has("BB")).isFalse();
    assertThatThrownBy(() -> fields.whole("twice")).hasMessage("twice must be given only once");
  }

  @Test
  void aLongNameIsRefusedBeforeItIsKept() {
    assertThatThrownBy(() -> parse("{'" + "n".repeat(1_000) + "':1}"))
        .hasMessageContaining("overlong name");
  }

  @Test
  void aBodyHasAtMostThePartsOfTheLargestBatch() {
    String meters = IntStream.range(0, 64).mapToObj(i -> "'m" + i + "':1").collect(joining(","));
    String item =
        "{'op':1,'workspace':1,'key':1,'ttl_ms':1,'owner':1,'finish_only':1,'include_usage':1,'first_sent_at':1,'amounts':{"
            + meters
            + "}}";
    assertThat(batchOf(1_000, item)).hasSize(1_000);
    assertThatThrownBy(() -> batchOf(70_000, "[[[[[[]]]]]]")).hasMessageContaining("JSON tokens");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{", "{'a'", "{'a':", "{'a':[", "{'a':[1", "{'a':1,}", "{'a':1]", "[]"})
  void aBodyThatIsNoWholeObjectIsInvalid(String body) {
    assertThatThrownBy(() -> parse(body)).isInstanceOf(InvalidRequestException.class);
  }

  private static List<?> batchOf(int count, String item) {
    return parse("{'r':[" + String.join(",", Collections.nCopies(count, item)) + "]}").list("r");
  }

  private static JsonFields parse(String body) {
    return JsonFields.parse(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
