package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object read strictly: nothing is coerced or rounded, and null is no value of any type.
 * Every failure is an {@link InvalidRequestException} that names the field and the rule.
 */
final class JsonFields {
  private static final int MAX_DEPTH = 8;
  private static final int MAX_QUOTED_CHARS = 80;

  /** The parser keeps some thousands of names between bodies, so they must be short. */
  private static final int MAX_NAME_BYTES = 256;

  /** Keeps a body's tree to about the size of the largest legal batch's, which has 150,000. */
  static final int MAX_TOKENS = 160_000;

  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CHARSET_DETECTION)
              .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(MAX_DEPTH)
                      .maxNameLength(MAX_NAME_BYTES)
                      .maxTokenCount(MAX_TOKENS)
                      .build())
              .build());

  /** The value of a field that is given twice. It spoils only the call that it is in. */
  private static final JsonNode REPEATED = MissingNode.getInstance();

  private final JsonNode object;

  JsonFields(String what, @Nullable JsonNode object) {
    if (object == null || !object.isObject()) {
      throw new InvalidRequestException(what + " must be a JSON object");
    }
    this.object = object;
  }

  static JsonFields parse(byte[] body) {
    // Jackson alone would accept overlong encodings, and so two spellings of one key.
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(body), StandardCharsets.UTF_8)) {
      throw new InvalidRequestException("the body must be UTF-8");
    }
    try (JsonParser parser = JSON.createParser(body)) {
      return parse(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonFields parse(JsonParser parser) throws IOException {
    try {
      JsonFields fields =
          new JsonFields("the body", parser.nextToken() == null ? null : readValue(parser));
      if (parser.nextToken() != null) {
        throw new InvalidRequestException(
            "the body must be one JSON object, with nothing after it");
      }
      return fields;
    } catch (StreamConstraintsException e) {
      throw new InvalidRequestException(
          "the body must nest at most %d deep and have at most %d JSON tokens, with no overlong name or number"
              .formatted(MAX_DEPTH, MAX_TOKENS));
    } catch (JsonProcessingException e) {
      throw new InvalidRequestException(
          "the body is not valid JSON near byte " + parser.currentLocation().getByteOffset());
    }
  }

  private static JsonNode readValue(JsonParser parser) throws IOException {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = nodes.objectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          if (object.replace(name, readValue(parser)) != null) {
            object.set(name, REPEATED);
          }
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = nodes.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_STRING -> nodes.textNode(parser.getText());
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? nodes.numberNode(parser.getBigIntegerValue())
              : nodes.numberNode(parser.getLongValue());
      case VALUE_NUMBER_FLOAT -> nodes.numberNode(parser.getDoubleValue());
      case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
      default -> nodes.nullNode();
    };
  }

  /** Keeps a caller's own text from making an answer large. */
  static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...";
  }

  JsonFields only(List<String> known) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw new InvalidRequestException(
            shorten(field.getKey())
                + " is not a field of this call, which takes "
                + String.join(", ", known));
      }
      once(field.getKey(), field.getValue());
    }
    return this;
  }

  JsonFields only(String... known) {
    return only(List.of(known));
  }

  boolean has(String name) {
    return object.has(name);
  }

  String text(String name) {
    return field(name, JsonNode::isTextual, "a string").textValue();
  }

  @Nullable String optionalText(String name) {
    return has(name) ? text(name) : null;
  }

  boolean flag(String name) {
    return has(name) && field(name, JsonNode::isBoolean, "true or false").booleanValue();
  }

  @Nullable Boolean optionalFlag(String name) {
    return has(name) ? flag(name) : null;
  }

  JsonFields object(String name) {
    return new JsonFields(name, required(name));
  }

  List<String> names() {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }

  /** Numbers beyond a long saturate, and are then refused by the field's own bounds. */
  long whole(String name) {
    return whole("", name);
  }

  long whole(String name, long min, long max) {
    return Rules.checkRange(name, whole(name), min, max);
  }

  @Nullable Long optionalWhole(String name) {
    return has(name) ? whole(name) : null;
  }

  @Nullable Long optionalInstant(String name) {
    return has(name) ? TextForms.parseInstant(name, text(name)) : null;
  }

  <E extends Enum<E>> E choice(String name, TextForms.Names<E> names) {
    return names.parse(name, text(name));
  }

  JsonNode list(String name) {
    return field(name, JsonNode::isArray, "a list");
  }

  long[] wholes(String name) {
    Rules.check(
        list(name).valueStream().allMatch(JsonNode::isIntegralNumber),
        name + " must list whole numbers");
    return list(name)
        .valueStream()
        .mapToLong(value -> value.canConvertToLong() ? value.longValue() : Long.MAX_VALUE)
        .toArray();
  }

  Amounts amounts(String name) {
    JsonFields byMeter = new JsonFields(name, required(name));
    if (byMeter.object.isEmpty()) {
      throw new InvalidRequestException(name + " must name at least one meter");
    }
    if (byMeter.object.size() == 1) {
      String meter = byMeter.object.fieldNames().next();
      return Amounts.of(meter, byMeter.whole(name, meter));
    }
    Map<String, Long> amounts = new HashMap<>();
    byMeter.object.fieldNames().forEachRemaining(m -> amounts.put(m, byMeter.whole(name, m)));
    return Amounts.of(amounts);
  }

  Labels labels() {
    Map<String, String> byName = new HashMap<>();
    for (Map.Entry<String, JsonNode> label :
        new JsonFields("labels", required("labels")).object.properties()) {
      String field = "labels." + shorten(label.getKey());
      if (!once(field, label.getValue()).isTextual()) {
        throw new InvalidRequestException(field + " must be a string");
      }
      byName.put(label.getKey(), label.getValue().textValue());
    }
    return Labels.of(byName);
  }

  private long whole(String parent, String name) {
    JsonNode value = required(name);
    if (!value.isIntegralNumber()) {
      throw new InvalidRequestException(
          (parent.isEmpty() ? "" : parent + ".")
              + shorten(name)
              + " must be a whole number, with no fraction, exponent or quotes");
    }
    return value.canConvertToLong() ? value.longValue() : Long.MAX_VALUE;
  }

  private JsonNode field(String name, Predicate<JsonNode> isRightType, String type) {
    JsonNode value = required(name);
    if (!isRightType.test(value)) {
      throw new InvalidRequestException(name + " must be " + type);
    }
    return value;
  }

  private JsonNode required(String name) {
    JsonNode value = object.get(name);
    if (value == null) {
      throw new InvalidRequestException(name + " is required");
    }
    return once(name, value);
  }

  private static JsonNode once(String name, JsonNode value) {
    if (value.isMissingNode()) {
      throw new InvalidRequestException(shorten(name) + " must be given only once");
    }
    return value;
  }
}
