package io.tallyhall.cli.billing;

import io.tallyhall.api.Rules;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads an amount as a person or a spreadsheet wrote it, in any locale's digits and groups. */
public final class WrittenAmount {
  public static final String THOUSANDS_HELP =
      "The mark between thousands, a comma or a dot, for numbers such as 1,000.";

  private static final int MAX_LENGTH = 100;

  /** Three zeros after the mark could also be a group of thousands. */
  private static final Pattern PLAIN = Pattern.compile("(?U)(\\d+)(?:([.,])(0{1,2}|0{4,}))?");

  /** In threes, or as in India in twos before the last three. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "(?U)(?<digits>(?!0)\\d{1,3}(?<mark>[,.'\u2019_\\h])"
              + "(?<middle>(?:\\d{3}\\k<mark>)+|(?:\\d{2},)+)?\\d{3})"
              + "(?<decimals>(?!\\k<mark>)[.,]0+)?");

  private WrittenAmount() {}

  public static void checkThousands(String mark) {
    if (!List.of("", ",", ".").contains(mark)) {
      throw new IllegalArgumentException("--thousands must be a comma or a dot");
    }
  }

  /**
   * Throws {@link io.tallyhall.api.InvalidRequestException}, naming the field.
   *
   * @param thousands the mark between thousands, or empty if it is not known
   */
  public static long parse(String field, String text, String thousands) {
    if (Cells.SCIENTIFIC.matcher(text).matches()) {
      throw LimitRow.bad(
          field,
          text,
          "may have been rounded by a spreadsheet; format the column as a number with no decimals");
    }
    BigInteger amount = text.length() > MAX_LENGTH ? null : digits(field, text, thousands);
    if (amount == null || amount.compareTo(BigInteger.valueOf(Rules.MAX_AMOUNT)) > 0) {
      throw LimitRow.bad(field, text, "must be at most " + Rules.MAX_AMOUNT);
    }
    return amount.longValueExact();
  }

  /** As in China and Japan, or by a slip. Databases write a dot and four zeros after any number. */
  private static boolean couldBeGroupOfFour(Matcher plain) {
    return plain.group(3) != null
        && plain.group(3).length() >= 4
        && (plain.group(2).equals(",") || plain.group(1).length() <= 4);
  }

  private static BigInteger digits(String field, String text, String thousands) {
    Matcher plain = PLAIN.matcher(text);
    if (plain.matches() && !thousands.equals(plain.group(2))) {
      if (thousands.isEmpty() && couldBeGroupOfFour(plain)) {
        throw LimitRow.bad(
            field, text, "could be a group of digits or a fraction; write digits only");
      }
      return new BigInteger(plain.group(1));
    }
    Matcher grouped = GROUPED.matcher(text);
    if (!grouped.matches()
        || !grouped.group("digits").replace(grouped.group("mark"), "").matches("(?U)\\d+")) {
      throw LimitRow.bad(field, text, "must be a whole number from 0");
    }
    String mark = grouped.group("mark");
    boolean couldBeDecimal =
        ",.".contains(mark) && grouped.group("middle") == null && grouped.group("decimals") == null;
    if (couldBeDecimal && !mark.equals(thousands)) {
      throw LimitRow.bad(
          field,
          text,
          "could be thousands or a fraction; write digits only, or add --thousands '%s'"
              .formatted(mark));
    }
    return new BigInteger(grouped.group("digits").replace(mark, ""));
  }
}
