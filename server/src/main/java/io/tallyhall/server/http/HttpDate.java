package io.tallyhall.server.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the Date header, formatted once a second. */
final class HttpDate {
  private record Formatted(long second, AsciiString text) {}

  private static volatile Formatted latest = new Formatted(-1, AsciiString.EMPTY_STRING);

  private HttpDate() {}

  static CharSequence now() {
    long second = System.currentTimeMillis() / 1_000;
    Formatted known = latest;
    if (known.second() != second) {
      String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
      known = new Formatted(second, new AsciiString(text));
      latest = known;
    }
    return known.text();
  }
}
