package io.tallyhall.cli.billing;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.InvalidRequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads a log in JSON: one object after another, or a list of them. */
final class LogJson {
  private static final WorkColumns COLUMNS = new WorkColumns(new HashSet<>());

  private LogJson() {}

  static void forEach(CsvColumns columns, String text, Consumer<FileEntry> visitor) {
    try (JsonParser parser = LimitJson.JSON.createParser(text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
          String place = "line " + parser.currentTokenLocation().getLineNr();
          JsonNode item = LimitJson.JSON.readTree(parser);
          visitor.accept(new FileEntry(place, () -> fields(columns, item)));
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

  /** A {@code labels} object as text, or nothing. */
  static Map<String, String> labels(String cell) {
    try {
      JsonNode labels = LimitJson.JSON.readTree(cell.isEmpty() ? "{}" : cell);
      if (labels.isObject() && labels.valueStream().allMatch(JsonNode::isTextual)) {
        return labels
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, label -> label.getValue().asText()));
      }
    } catch (JsonProcessingException _) {
      // It is refused below.
    }
    throw LimitRow.bad(WorkColumns.LABELS, cell, "must be like {\"model\": \"large\"}");
  }

  private static Map<String, String> amounts(JsonNode amounts) {
    if (!amounts.isObject()) {
      throw notAmounts(amounts.toString());
    }
    Map<String, String> fields = new HashMap<>();
    for (Map.Entry<String, JsonNode> each : amounts.properties()) {
      String name = WorkColumns.PER_METER + each.getKey();
      String amount = text(COLUMNS, name, each.getValue());
      if (amount.isEmpty()) {
        throw new InvalidRequestException(LimitRow.quoted(name) + " has no value");
      }
      fields.put(name, amount);
    }
    return fields;
  }

  private static Map<String, String> fields(CsvColumns columns, JsonNode item) {
    Map<String, String> fields = new HashMap<>();
    List<String> names =
        item.propertyStream().map(Map.Entry::getKey).map(columns::canonical).toList();
    for (Map.Entry<String, JsonNode> field : item.properties()) {
      String name = columns.canonical(field.getKey());
      String objection = columns.isRead(name, names) ? columns.objectionTo(name) : null;
      if (objection != null) {
        throw LimitRow.bad("field", name, objection);
      } else if (name.equals("amounts")) {
        fields.put(name, "");
        fields.putAll(amounts(field.getValue()));
      } else if (columns instanceof WorkColumns && WorkColumns.isAnswered(name, names)) {
        fields.put(name, field.getValue().asText(""));
      } else if (columns.isRead(name, names)
          && fields.put(name, text(columns, name, field.getValue())) != null) {
        throw new InvalidRequestException("two fields give the " + name);
      }
    }
    return fields;
  }

  /** A name that was written as 5e6 has lost its spelling, and an amount has no fraction. */
  private static String text(CsvColumns columns, String name, JsonNode value) {
    if (value.isObject()
        && (name.equals(WorkColumns.SHORTFALL) || name.equals(WorkColumns.LABELS))) {
      return value.toString();
    } else if ((value.isContainerNode() && PlanFields.NESTED.contains(name))
        || (value.isBoolean() && PlanFields.FLAGS.contains(name))
        || LimitRow.isLiteral(name, value)) {
      return value.toString();
    } else if (value.isTextual() || value.isNull() || value.isIntegralNumber()) {
      return value.asText("");
    } else if (value.isNumber() && value.canConvertToLong() && !columns.isFreeText(name)) {
      if (value.canConvertToExactIntegral()) {
        return Long.toString(value.asLong());
      } else if (name.equals("time") || name.equals("sent_at") || name.equals("decided_at")) {
        return value.asText();
      }
    }
    throw LimitRow.bad(LimitRow.quoted(name), value.toString(), "must be text or a whole number");
  }

  private static InvalidRequestException notAmounts(String text) {
    return LimitRow.bad("amounts", text, "must name its meters, as {\"tokens\": 1400}");
  }
}
