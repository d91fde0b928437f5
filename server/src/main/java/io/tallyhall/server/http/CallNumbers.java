package io.tallyhall.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.Rules;
import java.util.List;

/**
 * Reads each call's {@link CallNumber}. They come in a header, since nodes of 0.6.0 refuse a field
 * that they do not know.
 */
final class CallNumbers {
  private static final AsciiString HEADER = AsciiString.cached("Tallyhall-Calls");
  private static final String FORM =
      HEADER + " must be given once, as a series and a count for each call, such as 8125:7,,8";

  private CallNumbers() {}

  /** With 0 for each call that has none. */
  static long[] of(HttpHeaders headers, int calls) {
    long[] numbers = new long[calls];
    if (!headers.contains(HEADER)) {
      return numbers;
    }
    List<String> given = headers.getAll(HEADER);
    String[] parts = given.getFirst().split(":", -1);
    Rules.check(given.size() == 1 && parts.length == 2, FORM);
    long series = whole(parts[0]);
    String[] counts = parts[1].split(",", -1);
    Rules.check(counts.length == calls, FORM);
    for (int i = 0; i < calls; i++) {
      numbers[i] = counts[i].isEmpty() ? 0 : CallNumber.of(series, whole(counts[i]));
    }
    return numbers;
  }

  private static long whole(String text) {
    Rules.check(TextForms.isDigits(text), FORM);
    return Long.parseLong(text);
  }
}
