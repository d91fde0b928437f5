package io.tallyhall.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The bounds on every field of a request, checked wherever a request is made or decoded. */
public final class Rules {
  public static final long MAX_AMOUNT = (1L << 53) - 1;
  public static final int MAX_TEXT_BYTES = 255;
  public static final int MAX_OWNER_BYTES = 64;
  public static final int MAX_NAME_LENGTH = 64;
  public static final int MAX_METERS_PER_REQUEST = 64;

  /** In one call's overrides. Each subject has a ticket of its own, and all must fit a header. */
  public static final int MAX_OVERRIDDEN_SUBJECTS = 250;

  public static final int MAX_PAGE = 1_000;
  public static final long DEFAULT_TTL_MS = 60_000;
  public static final long MAX_TTL_MS = 24 * 3_600_000L;

  /** The end of the year 9999, which is as far as RFC 3339 goes. */
  private static final long MAX_INSTANT_MS = 253_402_300_799_999L;

  private static final long MIN_INSTANT_MS = -62_135_596_800_000L;

  private Rules() {}

  public static void checkWorkspace(String workspace) {
    checkText("workspace", workspace);
    check(!workspace.equals(".") && !workspace.equals(".."), "workspace cannot be . or ..");
  }

  /** Keys and workspaces. */
  public static void checkText(String field, String text) {
    int bytes = 0;
    // Printable ASCII, which most text is, needs no decoding.
    while (bytes < text.length() && (char) (text.charAt(bytes) - ' ') < 0x7f - ' ') {
      bytes++;
    }
    for (int i = bytes; i < text.length(); ) {
      int point = text.codePointAt(i);
      if (Character.isISOControl(point)
          || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
        throw new InvalidRequestException(field + " must be UTF-8 without control characters");
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      i += Character.charCount(point);
    }
    checkRange(field, bytes, 1, MAX_TEXT_BYTES, " bytes long");
  }

  /** The same for text as it came over the wire, which is decoded only if it is not plain. */
  static void checkText(String field, byte[] utf8) {
    int unprintable = 0;
    for (byte b : utf8) {
      unprintable |= (b - ' ') | ('~' - b);
    }
    if (unprintable < 0) {
      checkText(field, decode(utf8));
    } else {
      checkRange(field, utf8.length, 1, MAX_TEXT_BYTES, " bytes long");
    }
  }

  /** Refuses half a surrogate pair, which encoding would turn into a question mark. */
  static byte[] encode(String field, String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    for (byte b : utf8) {
      if (b == '?') {
        checkText(field, text);
        break;
      }
    }
    return utf8;
  }

  /** Refuses bad bytes. Replacing them, as decoding does, could make two texts one. */
  public static String decode(byte[] utf8) {
    String text = utf8.length == 0 ? "" : new String(utf8, StandardCharsets.UTF_8);
    check(
        text.indexOf(0xfffd) < 0 || Arrays.equals(text.getBytes(StandardCharsets.UTF_8), utf8),
        "workspace, key, subject, member and owner must be valid UTF-8");
    return text;
  }

  static void checkOwner(String owner) {
    byte[] bytes = owner.getBytes(StandardCharsets.UTF_8);
    check(new String(bytes, StandardCharsets.UTF_8).equals(owner), "owner must be valid UTF-8");
    checkRange("owner", bytes.length, 0, MAX_OWNER_BYTES, " bytes long");
  }

  /** Limits and meters. */
  public static void checkName(String field, String name) {
    boolean valid = !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
    for (int i = 0; valid && i < name.length(); i++) {
      char c = name.charAt(i);
      valid =
          (c >= 'a' && c <= 'z')
              || (c >= '0' && c <= '9')
              || (i > 0 && (c == '_' || c == '.' || c == '-'));
    }
    if (!valid) {
      throw new InvalidRequestException(field + " must match [a-z0-9][a-z0-9_.-]{0,63}");
    }
  }

  public static void checkAmount(String field, long amount) {
    checkRange(field, amount, 0, MAX_AMOUNT, "");
  }

  public static void checkInstant(String field, @Nullable Long epochMs) {
    if (epochMs != null && (epochMs < MIN_INSTANT_MS || epochMs > MAX_INSTANT_MS)) {
      throw new InvalidRequestException(field + " must lie in the years 1 to 9999");
    }
  }

  static void checkCursor(String workspace, Position cursor) {
    check(
        cursor.workspace() == Position.home(workspace).workspace(),
        "cursor belongs to another workspace");
  }

  /** Returns the value. */
  public static long checkRange(String field, long value, long min, long max) {
    checkRange(field, value, min, max, "");
    return value;
  }

  static void checkRange(String field, long value, long min, long max, String unit) {
    if (value < min || value > max) {
      throw new InvalidRequestException(field + " must be from " + min + " to " + max + unit);
    }
  }

  public static void check(boolean condition, String message) {
    if (!condition) {
      throw new InvalidRequestException(message);
    }
  }
}
