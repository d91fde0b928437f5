package io.tallyhall.api;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks the form of a time zone's name, but not that the zone exists: a name in the log must
 * decode on a node whose JDK lacks it.
 */
final class ZoneNames {
  private static final Pattern OFFSET = Pattern.compile("(UTC|GMT|UT|)([+-].*)");
  private static final Pattern REGION = Pattern.compile("[A-Za-z][A-Za-z0-9~/._+-]{0,63}");
  private static final String RULE = "time_zone must be an IANA zone such as Europe/Paris";

  private ZoneNames() {}

  /** An offset has several spellings, of which this gives one. */
  static String normalize(String name) {
    if (name.equals("UTC")) {
      return "UTC";
    }
    Matcher offset = OFFSET.matcher(name);
    if (!offset.matches()) {
      Rules.check(REGION.matcher(name).matches(), RULE);
      return name;
    }
    try {
      return ZoneId.ofOffset(offset.group(1), ZoneOffset.of(offset.group(2))).getId();
    } catch (DateTimeException e) {
      throw new InvalidRequestException(RULE);
    }
  }
}
