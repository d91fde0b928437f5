package io.tallyhall.cli.billing;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps text intact on its way through a spreadsheet. Text that a spreadsheet would change, or that
 * an import would refuse, is written with an apostrophe in front, which an import drops.
 */
final class Cells {
  static final Pattern SCIENTIFIC = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d+");

  /** Spaces, the non-breaking and invisible kinds too, come along when a cell is pasted. */
  private static final String PAD = "[\\h\u200B\u200E\u200F\u202A-\u202E\u2060\uFEFF]";

  private static final Pattern PADDING = Pattern.compile("^" + PAD + "+|" + PAD + "+$");
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");
  private static final Pattern FORMULA_START =
      Pattern.compile("['=+@\uFF1D\uFF0B\uFF0D\uFF20#-]|//");

  /** Longer numbers are shown, and saved again, rounded. */
  private static final Pattern SAFE_NUMBER = Pattern.compile("0|[1-9]\\d{0,10}");

  private static final String MONTH =
      "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
          + "|oct(ober)?|nov(ember)?|dec(ember)?)";

  /** What a spreadsheet takes for a truth value, a number, a date or a time. */
  private static final Pattern VALUE =
      Pattern.compile(
          String.join(
              "|",
              "(?i)true|false",
              "[(\\p{Sc}]?[.,]?\\d[\\d.,\\h]*(e[+-]?\\d+)?[%)\\p{Sc}-]?",
              "\\d{1,4}([-/:.T ]\\d{1,4})*( ?[ap]m)?",
              "\\d{1,4}[-/. ]*" + MONTH + "([-/., ]*\\d{1,4})?",
              MONTH + "([-/., ]*\\d{1,4}){1,2}"));

  private record Doubt(Pattern sign, String cause) {}

  private static final List<Doubt> DOUBTS =
      List.of(
          new Doubt(SCIENTIFIC, "is a number rounded by a spreadsheet; format the column as text"),
          new Doubt(
              Pattern.compile("\\d{3,}\\.0"),
              "is a number that gained a decimal; format the column as text"),
          new Doubt(
              Pattern.compile(
                  "#+|#[\\p{Lu}\u00A1\u00BF][\\p{Lu}/_.0]*[!?]|#\\p{Lu}/?\\p{Lu}|Err:\\d+"),
              "is a spreadsheet's error value; mend the formula"),
          new Doubt(
              Pattern.compile("(?i)null|none|nan|n/a|undefined|\\\\N|-+"),
              "stands for a missing value; fill it in, or empty the cell"),
          new Doubt(
              Pattern.compile(".*\uFFFD.*"),
              "lost a letter in an earlier change of encoding; type it again"));

  private Cells() {}

  static String escape(String text) {
    return needsEscape(text) ? "'" + text : text;
  }

  /** The text that a cell stands for. Throws if a spreadsheet seems to have changed it. */
  static String read(String column, String cell) {
    if (cell.startsWith("'") && needsEscape(cell.substring(1))) {
      return cell.substring(1);
    }
    String text = trim(cell);
    Matcher formula = TEXT_FORMULA.matcher(text);
    if (formula.matches()) {
      return formula.group(1);
    }
    for (Doubt doubt : DOUBTS) {
      if (doubt.sign().matcher(text).matches()) {
        throw LimitRow.bad(column, text, doubt.cause() + " (if it is meant, put ' in front)");
      }
    }
    return text;
  }

  static String trim(String cell) {
    return PADDING.matcher(cell).replaceAll("");
  }

  /** An apostrophe is escaped too, so that dropping the first one always gives the text back. */
  private static boolean needsEscape(String text) {
    return FORMULA_START.matcher(text).lookingAt()
        || !trim(text).equals(text)
        || (VALUE.matcher(text).matches() && !SAFE_NUMBER.matcher(text).matches())
        || DOUBTS.stream().anyMatch(doubt -> doubt.sign().matcher(text).matches());
  }
}
