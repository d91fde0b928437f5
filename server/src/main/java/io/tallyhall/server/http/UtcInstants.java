package io.tallyhall.server.http;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Reads the form of instant that the clients put in every call, and writes those of answers. The
 * JDK's general parser took a quarter of an I/O thread's time, and its formatter a twentieth.
 */
final class UtcInstants {
  static final long OTHER_FORM = Long.MIN_VALUE;

  /** A zero stands for any digit. The fraction may be shorter, or left out with its point. */
  private static final String FORM = "0000-00-00T00:00:00.000000000";

  private static final int FRACTION_AT = FORM.indexOf('.') + 1;

  private record Written(long epochMs, SerializableString text) {}

  /** Answers that leave together share a few instants. Threads may race, and then write twice. */
  private static final @Nullable Written[] RECENT = new Written[64];

  private UtcInstants() {}

  static SerializableString text(long epochMs) {
    int slot = Math.floorMod(epochMs, RECENT.length);
    Written known = RECENT[slot];
    if (known == null || known.epochMs() != epochMs) {
      var text = new SerializedString(Instant.ofEpochMilli(epochMs).toString());
      known = new Written(epochMs, text);
      RECENT[slot] = known;
    }
    return known.text();
  }

  /** Throws {@link java.time.DateTimeException} for a date or time that does not exist. */
  static long parseMillis(String text) {
    int end =
        text.endsWith("Z") ? text.length() - 1 : text.endsWith("+00:00") ? text.length() - 6 : 0;
    if (end < FRACTION_AT - 1 || end == FRACTION_AT || end > FORM.length()) {
      return OTHER_FORM;
    }
    for (int i = 0; i < end; i++) {
      char c = text.charAt(i);
      if (FORM.charAt(i) == '0' ? c < '0' || c > '9' : c != FORM.charAt(i)) {
        return OTHER_FORM;
      }
    }
    LocalDateTime time =
        LocalDateTime.of(
            number(text, 0, 4, end),
            number(text, 5, 2, end),
            number(text, 8, 2, end),
            number(text, 11, 2, end),
            number(text, 14, 2, end),
            number(text, 17, 2, end));
    return time.toEpochSecond(ZoneOffset.UTC) * 1_000 + number(text, FRACTION_AT, 3, end);
  }

  /** Digits from {@code end} on count as zeros. */
  private static int number(String text, int start, int digits, int end) {
    int value = 0;
    for (int i = start; i < start + digits; i++) {
      value = 10 * value + (i < end ? text.charAt(i) - '0' : 0);
    }
    return value;
  }
}
