package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(MAX_NAME_BYTES)
                  .maxTokenCount(MAX_TOKENS)
                  .build())
          .build();

  private final JsonObject object;

  JsonFields(String what, @Nullable Object value) {
    if (!(value instanceof JsonObject fields)) {
      throw new InvalidRequestException(what + " must be a JSON object");
    }
    this.object = fields;
  }

  static JsonFields parse(byte[] body) {
    // Jackson alone would accept overlong encodings, and so two spellings of one key.
    if (!isAscii(body)
        && !ByteBufUtil.isText(Unpooled.wrappedBuffer(body), StandardCharsets.UTF_8)) {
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
          new JsonFields(
              "the body", parser.nextToken() == null ? null : JsonObject.readValue(parser));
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

  private static boolean isAscii(byte[] body) {
    int bits = 0;
    for (byte each : body) {
      bits |= each;
    }
    return bits >= 0;
  }

  /** Keeps a caller's own text from making an answer large. */
  static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...";
  }

  JsonFields only(Collection<String> known) {
    for (int place = 0; place < object.size(); place++) {
      if (!known.contains(object.name(place))) {
        throw new InvalidRequestException(
            shorten(object.name(place))
                + " is not a field of this call, which takes "
                + String.join(", ", known));
      }
      once(object.name(place), object.value(place));
    }
    return this;
  }

  JsonFields only(String... known) {
    return only(List.of(known));
  }

  boolean has(String name) {
    return object.placeOf(name) >= 0;
  }

  String text(String name) {
    return field(name, String.class, "a string");
  }

  @Nullable String optionalText(String name) {
    return has(name) ? text(name) : null;
  }

  boolean flag(String name) {
    return has(name) && field(name, Boolean.class, "true or false");
  }

  @Nullable Boolean optionalFlag(String name) {
    return has(name) ? flag(name) : null;
  }

  JsonFields object(String name) {
    return new JsonFields(name, required(name));
  }

  List<String> names() {
    return IntStream.range(0, object.size()).mapToObj(object::name).toList();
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

  /** Its items are values of a {@link JsonObject}. */
  List<?> list(String name) {
    return field(name, List.class, "a list");
  }

  long[] wholes(String name) {
    Rules.check(
        list(name).stream().allMatch(Long.class::isInstance), name + " must list whole numbers");
    return list(name).stream().mapToLong(Long.class::cast).toArray();
  }

  Amounts amounts(String name) {
    JsonFields byMeter = object(name);
    if (byMeter.object.size() == 0) {
      throw new InvalidRequestException(name + " must name at least one meter");
    }
    if (byMeter.object.size() == 1) {
      String meter = byMeter.object.name(0);
      return Amounts.of(meter, byMeter.whole(name, meter));
    }
    Map<String, Long> amounts = new HashMap<>();
    byMeter.names().forEach(meter -> amounts.put(meter, byMeter.whole(name, meter)));
    return Amounts.of(amounts);
  }

  Labels labels() {
    Map<String, String> byName = new HashMap<>();
    JsonObject labels = object("labels").object;
    for (int place = 0; place < labels.size(); place++) {
      String field = "labels." + shorten(labels.name(place));
      if (!(once(field, labels.value(place)) instanceof String text)) {
        throw new InvalidRequestException(field + " must be a string");
      }
      byName.put(labels.name(place), text);
    }
    return Labels.of(byName);
  }

  private long whole(String parent, String name) {
    if (!(required(name) instanceof Long value)) {
      throw new InvalidRequestException(
          (parent.isEmpty() ? "" : parent + ".")
              + shorten(name)
              + " must be a whole number, with no fraction, exponent or quotes");
    }
    return value;
  }

  private <T> T field(String name, Class<T> type, String described) {
    Object value = required(name);
    if (!type.isInstance(value)) {
      throw new InvalidRequestException(name + " must be " + described);
    }
    return type.cast(value);
  }

  private Object required(String name) {
    int place = object.placeOf(name);
    if (place < 0) {
      throw new InvalidRequestException(name + " is required");
    }
    return once(name, object.value(place));
  }

  private static Object once(String name, Object value) {
    if (value == JsonObject.Mark.REPEATED) {
      throw new InvalidRequestException(shorten(name) + " must be given only once");
    }
    return value;
  }
}
