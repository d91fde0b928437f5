package io.tallyhall.cli.billing;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a file of limits whole, or says what is wrong with it and where. */
public final class LimitFile {
  private static final long MAX_BYTES = 64 << 20;
  private static final int PROBLEMS_SHOWN = 10;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** One limit's fields, still as text. Reading them may throw {@link InvalidRequestException}. */
  record Entry(String place, Supplier<Map<String, String>> fields) {}

  private LimitFile() {}

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public static List<LimitRow> read(Path file, String thousands) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("there is no file named " + file);
    }
    if (Files.size(file) > MAX_BYTES) {
      throw new IllegalArgumentException(file + " is over 64 MiB; import it in parts");
    }
    String text;
    try {
      text = Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text; save it as \"CSV UTF-8\"", e);
    }
    return parse(text, thousands);
  }

  static List<LimitRow> parse(String text, String thousands) {
    boolean json = text.stripLeading().startsWith("[") || text.stripLeading().startsWith("{");
    Map<List<String>, LimitRow> rows = new LinkedHashMap<>();
    List<String> problems = new ArrayList<>();
    for (Entry entry : json ? jsonEntries(text) : LimitCsv.entries(text)) {
      try {
        LimitRow row = LimitRow.parse(entry.place(), entry.fields().get(), thousands);
        LimitRow earlier = rows.putIfAbsent(List.of(row.workspace(), row.name()), row);
        if (earlier != null) {
          problems.add(entry.place() + ": the same workspace and name as " + earlier.place());
        }
      } catch (InvalidRequestException e) {
        problems.add(entry.place() + ": " + e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          problems.stream()
              .limit(PROBLEMS_SHOWN)
              .collect(
                  Collectors.joining(
                      "\n  ", "nothing was imported; bad rows: " + problems.size() + "\n  ", "")));
    }
    if (rows.isEmpty()) {
      throw new IllegalArgumentException("the file has no limits in it");
    }
    return List.copyOf(rows.values());
  }

  private static List<Entry> jsonEntries(String text) {
    JsonNode root;
    try {
      root = JSON.readTree(text);
    } catch (JsonProcessingException e) {
      String place = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException("bad JSON" + place + ": " + e.getOriginalMessage(), e);
    }
    JsonNode items = root.isArray() ? root : root.path("limits");
    if (!items.isArray()) {
      throw new IllegalArgumentException(
          "the JSON must be a list of limits, or {\"limits\": [...]}");
    }
    return IntStream.range(0, items.size())
        .mapToObj(i -> new Entry("item " + (i + 1), () -> jsonFields(items.get(i))))
        .toList();
  }

  private static Map<String, String> jsonFields(JsonNode item) {
    Map<String, String> fields = new HashMap<>();
    for (Map.Entry<String, JsonNode> field : item.properties()) {
      JsonNode value = field.getValue();
      if (!LimitRow.FIELDS.contains(field.getKey())) {
        throw LimitRow.bad(
            "field", field.getKey(), "is not one of " + String.join(", ", LimitRow.FIELDS));
      }
      if (value.isNumber() && value.canConvertToExactIntegral() && value.canConvertToLong()) {
        fields.put(field.getKey(), Long.toString(value.asLong()));
      } else if (value.isTextual() || value.isNull()) {
        fields.put(field.getKey(), value.asText(""));
      } else {
        throw LimitRow.bad(
            field.getKey(),
            value.toString(),
            "must be text or a whole number up to " + Rules.MAX_AMOUNT);
      }
    }
    return fields;
  }
}
