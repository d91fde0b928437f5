package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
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

  private static final ObjectReader READER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CHARSET_DETECTION)
                  .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build()
          .readerFor(JsonNode.class);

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
    try (JsonParser parser = READER.createParser(body)) {
      return parse(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonFields parse(JsonParser parser) throws IOException {
    try {
      JsonFields fields = new JsonFields("the body", READER.readTree(parser));
      if (parser.nextToken() != null) {
        throw new InvalidRequestException(
            "the body must be one JSON object, with nothing after it");
      }
      return fields;
    } catch (MismatchedInputException e) {
      throw new InvalidRequestException(shorten(parser.currentName()) + " must be given only once");
    } catch (StreamConstraintsException e) {
      throw new InvalidRequestException(
          "the body must nest at most " + MAX_DEPTH + " deep, with no overlong name or number");
    } catch (JsonProcessingException e) {
      throw new InvalidRequestException(
          "the body is not valid JSON near byte " + parser.currentLocation().getByteOffset());
    }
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

  /** Numbers beyond a long saturate, and are then refused by the field's own bounds. */
  long whole(String name) {
    return whole("", name);
  }

  long whole(String name, long min, long max) {
    return within(name, whole(name), min, max);
  }

  static long within(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new InvalidRequestException(name + " must be from " + min + " to " + max);
    }
    return value;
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

  Amounts amounts() {
    JsonFields byMeter = new JsonFields("amounts", required("amounts"));
    if (byMeter.object.isEmpty()) {
      throw new InvalidRequestException("amounts must name at least one meter");
    }
    if (byMeter.object.size() == 1) {
      String meter = byMeter.object.fieldNames().next();
      return Amounts.of(meter, byMeter.whole("amounts.", meter));
    }
    Map<String, Long> amounts = new HashMap<>();
    byMeter.object.fieldNames().forEachRemaining(m -> amounts.put(m, byMeter.whole("amounts.", m)));
    return Amounts.of(amounts);
  }

  private long whole(String prefix, String name) {
    JsonNode value = required(name);
    if (!value.isIntegralNumber()) {
      throw new InvalidRequestException(
          prefix + shorten(name) + " must be a whole number, with no fraction, exponent or quotes");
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
    return value;
  }
}
