package io.tallyhall.cli.accesslog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Sha256;
import io.tallyhall.api.SubjectKey;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one line of the log asks for.
 *
 * @param request a record, a refund or the release that begins a withdrawal, as a batch takes it;
 *     null if the line has no work
 */
record LoggedCall(long timeMs, @Nullable ObjectNode request) {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();
  private static final List<String> OF_WORK =
      List.of("id", "time", "workspace", "subject", "member", "amounts", "labels");
  private static final List<String> OF_REFUND = List.of("time", "workspace", "refund");
  private static final List<String> OF_WITHDRAWAL =
      List.of("time", "workspace", "subject", "withdraw");
  private static final Pattern PLAIN_ID = Pattern.compile("[\\w.:=+-]{1,64}");
  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,16}");
  private static final Pattern SECONDS = Pattern.compile("[0-9]{10}(\\.[0-9]{1,9})?");
  private static final String TIME_RULE =
      "time must be seconds since 1970, or an RFC 3339 instant after that year's start";

  /**
   * Throws {@link InvalidRequestException} for a bad line. It checks every field, since one that
   * the disk or a node could not take would stop the lines that share its batch.
   */
  static LoggedCall parse(LogLine line) {
    Rules.check(!line.isTooLong(), "a line must have at most 16 KiB");
    JsonNode written = readJson(line.bytes());
    JsonNode fields = TraefikLine.is(written) ? TraefikLine.asOurs(written) : written;
    List<String> known =
        fields.has("withdraw") ? OF_WITHDRAWAL : fields.has("refund") ? OF_REFUND : OF_WORK;
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      Rules.check(known.contains(field.getKey()), "a line may have only the fields " + known);
    }
    long timeMs = timeOf(fields.path("time"));
    if (fields.has("withdraw")) {
      return new LoggedCall(timeMs, withdrawal(fields));
    }
    return new LoggedCall(timeMs, fields.has("refund") ? refund(fields) : record(fields, timeMs));
  }

  /** The same for the calls that the cluster would take for one. */
  long hash() {
    String name = request == null ? "" : request.path("workspace") + " " + request.path("key");
    return ByteBuffer.wrap(Sha256.newDigest().digest(name.getBytes(UTF_8))).getLong();
  }

  static boolean isValid(LogLine line) {
    try {
      var _ = parse(line);
      return true;
    } catch (InvalidRequestException e) {
      return false;
    }
  }

  /** Whether it is meant for this command, though it may be bad. */
  static boolean isOfALog(LogLine line) {
    String text = line.text();
    return Stream.of("\"amounts\"", "\"refund\"", "\"withdraw\"", "\"DownstreamStatus\"")
        .anyMatch(text::contains);
  }

  private static JsonNode readJson(byte[] bytes) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      JsonNode fields = JSON.readTree(text.startsWith("\uFEFF") ? text.substring(1) : text);
      Rules.check(fields.isObject(), "a line must be a JSON object");
      return fields;
    } catch (CharacterCodingException e) {
      throw new InvalidRequestException("a line must be UTF-8");
    } catch (JsonProcessingException | NumberFormatException e) {
      throw new InvalidRequestException(
          "a line must be one whole JSON object, with each field once");
    }
  }

  private static long timeOf(JsonNode time) {
    String text = time.asText();
    try {
      long timeMs =
          SECONDS.matcher(text).matches()
              ? new BigDecimal(text).movePointRight(3).longValue()
              : OffsetDateTime.parse(text).toInstant().toEpochMilli();
      Rules.check(timeMs > 0, TIME_RULE);
      return timeMs;
    } catch (DateTimeException | ArithmeticException e) {
      throw new InvalidRequestException(TIME_RULE);
    }
  }

  private static @Nullable ObjectNode refund(JsonNode fields) {
    if (isLeftOut(fields.path("refund"))) {
      return null;
    }
    String key = required(fields, "refund");
    Rules.checkText("refund", key);
    return request("refund", fields).put("key", key);
  }

  /** A release closes a key that is unused, and is refused if the key was charged. */
  private static @Nullable ObjectNode withdrawal(JsonNode fields) {
    if (isLeftOut(fields.path("withdraw"))) {
      return null;
    }
    String attempt = required(fields, "withdraw");
    Rules.checkText("withdraw", attempt);
    String key = SubjectKey.of(Party.of(optional(fields, "subject"), null), attempt);
    return request("release", fields).put("key", key);
  }

  private static @Nullable ObjectNode record(JsonNode fields, long timeMs) {
    ObjectNode amounts = amountsOf(fields.path("amounts"));
    if (amounts.isEmpty()) {
      return null;
    }
    String id = required(fields, "id");
    Rules.check(UTF_8.newEncoder().canEncode(id), "id must be UTF-8");
    var party = Party.of(optional(fields, "subject"), optional(fields, "member"));
    // With the time in its key, a request that repeats another's id is billed all the same.
    String key = (PLAIN_ID.matcher(id).matches() ? id : Sha256.hex(id)) + "@" + timeMs;
    ObjectNode request = request("record", fields).put("key", SubjectKey.of(party, key));
    request.put("subject", party.subject()).put("member", party.member()).set("amounts", amounts);
    if (fields.hasNonNull("labels")) {
      Labels labels = labelsOf(fields.get("labels"));
      request.set("labels", labels.isEmpty() ? null : JSON.valueToTree(labels.toMap()));
    }
    return request.removeNulls();
  }

  /** Without those that are left out. */
  private static Labels labelsOf(JsonNode given) {
    Rules.check(given.isObject(), "labels must be an object");
    Map<String, String> byName = new HashMap<>();
    for (Map.Entry<String, JsonNode> each : given.properties()) {
      Rules.checkName("each name in labels", each.getKey());
      String value = optional(given, each.getKey());
      if (value != null) {
        byName.put(each.getKey(), value);
      }
    }
    return Labels.of(byName);
  }

  private static ObjectNode request(String op, JsonNode fields) {
    String workspace = required(fields, "workspace");
    Rules.checkWorkspace(workspace);
    return JSON.createObjectNode().put("op", op).put("workspace", workspace);
  }

  /** Without those that are 0 or left out. */
  private static ObjectNode amountsOf(JsonNode given) {
    Rules.check(given.isObject() && !given.isEmpty(), "amounts must name at least one meter");
    Rules.check(given.size() <= Rules.MAX_METERS_PER_REQUEST, "amounts may name at most 64 meters");
    ObjectNode amounts = JSON.createObjectNode();
    for (Map.Entry<String, JsonNode> each : given.properties()) {
      Rules.checkName("meter", each.getKey());
      if (!isLeftOut(each.getValue())) {
        String digits = each.getValue().asText();
        Rules.check(
            DIGITS.matcher(digits).matches(),
            "the amount of " + each.getKey() + " must be a whole number, written in digits");
        long amount = Long.parseLong(digits);
        Rules.checkAmount(each.getKey(), amount);
        if (amount > 0) {
          amounts.put(each.getKey(), amount);
        }
      }
    }
    return amounts;
  }

  /** The ways in which proxies write a header that is missing. */
  private static boolean isLeftOut(JsonNode value) {
    return value.isNull() || "".equals(value.textValue()) || "-".equals(value.textValue());
  }

  private static @Nullable String optional(JsonNode fields, String name) {
    if (!fields.hasNonNull(name)) {
      return null;
    }
    JsonNode value = fields.get(name);
    Rules.check(value.isTextual() || value.isIntegralNumber(), name + " must be text");
    return value.asText().isEmpty() ? null : value.asText();
  }

  private static String required(JsonNode fields, String name) {
    String value = optional(fields, name);
    if (value == null) {
      throw new InvalidRequestException(name + " is required");
    }
    return value;
  }
}
