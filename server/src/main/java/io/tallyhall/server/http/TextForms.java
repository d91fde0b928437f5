package io.tallyhall.server.http;

import io.netty.buffer.ByteBufUtil;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Op;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** How values are spelled in JSON strings, URLs and headers. */
final class TextForms {
  static final Names<Op> OPS = new Names<>(Op.values());
  static final Names<Status> STATUSES = new Names<>(Status.values());
  static final Names<HoldState> HOLDS = new Names<>(HoldState.values());
  static final Names<PeriodKind> PERIODS = new Names<>(PeriodKind.values());
  static final Names<Per> LEVELS = new Names<>(Per.values());

  private static final Pattern QUOTED = Pattern.compile("\"((?:[^\"\\\\]|\\\\[\"\\\\])*+)\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  /** An enum's constants in lower case. */
  static final class Names<E extends Enum<E>> {
    private final List<E> constants;
    private final List<String> names;

    Names(E[] constants) {
      this.constants = List.of(constants);
      this.names = this.constants.stream().map(c -> c.name().toLowerCase(Locale.ROOT)).toList();
    }

    String of(E constant) {
      return names.get(constant.ordinal());
    }

    E parse(String field, String name) {
      int index = names.indexOf(name);
      if (index < 0) {
        throw new InvalidRequestException(field + " must be one of " + String.join(", ", names));
      }
      return constants.get(index);
    }
  }

  private TextForms() {}

  static long parseInstant(String field, String text) {
    long epochMs;
    try {
      epochMs = UtcInstants.parseMillis(text);
    } catch (DateTimeException e) {
      throw notAnInstant(field);
    }
    if (epochMs == UtcInstants.OTHER_FORM) {
      return parseTime(field, text).toInstant().toEpochMilli();
    }
    Rules.checkInstant(field, epochMs);
    return epochMs;
  }

  /** An instant with the offset in which it was written. */
  static OffsetDateTime parseTime(String field, String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text);
      Rules.checkInstant(field, time.toInstant().toEpochMilli());
      return time;
    } catch (DateTimeException | ArithmeticException e) {
      throw notAnInstant(field);
    }
  }

  private static InvalidRequestException notAnInstant(String field) {
    return new InvalidRequestException(
        field + " must be an RFC 3339 instant such as 2027-01-31T00:00:00Z");
  }

  static long parseWhole(String field, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new InvalidRequestException(field + " must be a whole number");
    }
  }

  /** Whether it is a number of 1 to 18 digits and nothing else, which fits a long. */
  static boolean isDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 18;
  }

  /** The inverse of {@link Position#toString}. */
  static Position parseCursor(String text) {
    if (text.length() != 48 || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new InvalidRequestException("cursor must be the next_cursor of an earlier page");
    }
    return Position.read(new ByteReader(HexFormat.of().parseHex(text)));
  }

  /** In a path a plus sign is itself. */
  static String decodeSegment(String field, String encoded) {
    return decodeParameter(field, encoded.replace("+", "%2B"));
  }

  static String decodeParameter(String field, String encoded) {
    String bytes;
    try {
      bytes = URLDecoder.decode(encoded, StandardCharsets.ISO_8859_1);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(field + " must have two hexadecimal digits after each %");
    }
    return strictUtf8(field, bytes);
  }

  /** A header's value, bare or as a quoted string. */
  static String decodeHeader(String field, String value) {
    if (!value.startsWith("\"")) {
      return strictUtf8(field, value);
    }
    var quoted = QUOTED.matcher(value);
    if (!quoted.matches()) {
      throw new InvalidRequestException(field + " must be bare or one quoted string");
    }
    return strictUtf8(field, ESCAPE.matcher(quoted.group(1)).replaceAll("$1"));
  }

  /** Replacing bad bytes, as most decoders do, would make different keys equal. */
  static String strictUtf8(String field, String bytePerChar) {
    if (ByteBufUtil.utf8Bytes(bytePerChar) == bytePerChar.length()) {
      return bytePerChar;
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytePerChar.getBytes(StandardCharsets.ISO_8859_1)))
          .toString();
    } catch (CharacterCodingException e) {
      throw new InvalidRequestException(field + " must be UTF-8");
    }
  }
}
