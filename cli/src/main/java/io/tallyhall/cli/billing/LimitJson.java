package io.tallyhall.cli.billing;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads limits in JSON: a list, bare or under "limits", or one object after another. */
final class LimitJson {
  /** A title such as "[Draft] Plans" also starts with a bracket. */
  private static final Pattern START =
      Pattern.compile("(?:\\s++|//.*+|/\\*(?s:.*?)\\*/)*+(?:\\[\\s*+[{\\]/]|\\{\\s*+[\"'}/])");

  static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private LimitJson() {}

  static boolean isJson(String text) {
    return START.matcher(text).lookingAt();
  }

  static List<FileEntry> entries(String text) {
    List<JsonNode> items = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(text)) {
      while (parser.nextToken() != null) {
        items.addAll(items(JSON.readTree(parser)));
      }
    } catch (JsonProcessingException e) {
      throw malformed(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return IntStream.range(0, items.size())
        .mapToObj(i -> new FileEntry("item " + (i + 1), () -> fields(items.get(i))))
        .toList();
  }

  static IllegalArgumentException malformed(JsonProcessingException e) {
    String place = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
    return new IllegalArgumentException("bad JSON" + place + ": " + e.getOriginalMessage(), e);
  }

  private static List<JsonNode> items(JsonNode root) {
    if (root.has("workspace") && !root.has("limits")) {
      return List.of(root);
    }
    JsonNode list = root.isArray() ? root : root.path("limits");
    if (!list.isArray()) {
      throw new IllegalArgumentException(
          "the JSON must be a list of limits, or {\"limits\": [...]}");
    }
    for (Map.Entry<String, JsonNode> field : root.properties()) {
      if (!field.getKey().equals("limits") && !LimitRow.NOTES.contains(field.getKey())) {
        throw LimitRow.bad(
            "field",
            field.getKey(),
            "beside \"limits\" would apply to none of them; put it in each limit, or delete it");
      }
    }
    return list.valueStream().toList();
  }

  private static Map<String, String> fields(JsonNode item) {
    Map<String, String> fields = new HashMap<>();
    for (Map.Entry<String, JsonNode> field : item.properties()) {
      String name = field.getKey();
      if (LimitRow.FIELDS.contains(name)) {
        fields.put(name, text(name, field.getValue()));
      } else if (!LimitRow.NOTES.contains(name)) {
        throw LimitRow.bad("field", name, "is not one of " + String.join(", ", LimitRow.FIELDS));
      }
    }
    return fields;
  }

  /** Only a limit may be written as 5e6: as a workspace, that has lost its spelling. */
  private static String text(String name, JsonNode value) {
    if (LimitRow.isLiteral(name, value)) {
      return value.toString();
    } else if (value.isTextual() || value.isNull() || value.isIntegralNumber()) {
      return value.asText("");
    }
    if (name.equals("limit") && value.canConvertToLong() && value.canConvertToExactIntegral()) {
      return Long.toString(value.asLong());
    }
    throw LimitRow.bad(
        name, value.toString(), "must be text or a whole number up to " + Rules.MAX_AMOUNT);
  }
}
