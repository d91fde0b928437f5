package io.tallyhall.cli.billing;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.InvalidRequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads work in JSON: one object after another, or a list of them. */
final class WorkJson {
  private static final WorkColumns COLUMNS = new WorkColumns();

  private WorkJson() {}

  static void forEach(String text, Consumer<FileEntry> visitor) {
    try (JsonParser parser = LimitJson.JSON.createParser(text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
          String place = "line " + parser.currentTokenLocation().getLineNr();
          JsonNode item = LimitJson.JSON.readTree(parser);
          visitor.accept(new FileEntry(place, () -> fields(item)));
        }
      }
    } catch (JsonProcessingException e) {
      throw LimitJson.malformed(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An {@code amounts} object that fills one cell of a table, as fields for each meter. */
  static Map<String, String> amounts(String cell) {
    try {
      return amounts(LimitJson.JSON.readTree(cell));
    } catch (JsonProcessingException _) {
      throw notAmounts(cell);
    }
  }

  private static Map<String, String> amounts(JsonNode amounts) {
    if (!amounts.isObject()) {
      throw notAmounts(amounts.toString());
    }
    Map<String, String> fields = new HashMap<>();
    for (Map.Entry<String, JsonNode> each : amounts.properties()) {
      String name = WorkColumns.PER_METER + each.getKey();
      String amount = text(name, each.getValue());
      if (amount.isEmpty()) {
        throw new InvalidRequestException(LimitRow.quoted(name) + " has no value");
      }
      fields.put(name, amount);
    }
    return fields;
  }

  private static Map<String, String> fields(JsonNode item) {
    Map<String, String> fields = new HashMap<>();
    List<String> names =
        item.propertyStream().map(Map.Entry::getKey).map(COLUMNS::canonical).toList();
    for (Map.Entry<String, JsonNode> field : item.properties()) {
      String name = COLUMNS.canonical(field.getKey());
      if (name.equals("amounts")) {
        fields.put(name, "");
        fields.putAll(amounts(field.getValue()));
      } else if (COLUMNS.isRead(name, names)
          && fields.put(name, text(name, field.getValue())) != null) {
        throw new InvalidRequestException("two fields give the " + name);
      }
    }
    return fields;
  }

  /** A name that was written as 5e6 has lost its spelling, and an amount has no fraction. */
  private static String text(String name, JsonNode value) {
    if (value.isTextual() || value.isNull() || value.isIntegralNumber()) {
      return value.asText("");
    } else if (value.isNumber() && value.canConvertToLong() && !COLUMNS.isFreeText(name)) {
      if (value.canConvertToExactIntegral()) {
        return Long.toString(value.asLong());
      } else if (name.equals("time") || name.equals("decided_at")) {
        return value.asText();
      }
    }
    throw LimitRow.bad(LimitRow.quoted(name), value.toString(), "must be text or a whole number");
  }

  private static InvalidRequestException notAmounts(String text) {
    return LimitRow.bad("amounts", text, "must name its meters, as {\"tokens\": 1400}");
  }
}
