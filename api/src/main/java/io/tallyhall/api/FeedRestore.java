package io.tallyhall.api;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A restore that has come since a reader of the feed began. The reader learns of it from the
 * message of a conflict, which every release passes on.
 *
 * @param finishedAt in the range that was asked; others may differ a little
 * @param keptSince a new reader is given each row that was decided since then, and still counts
 */
public record FeedRestore(String id, Instant finishedAt, Instant keptSince) {
  /**
   * A look-up whose {@code first_sent_at} is this much later than a row's time asks whether that
   * row still counts. It is centuries, so that no caller's own look-up can be taken for one.
   */
  public static final long ROW_QUESTION_MS = 1L << 43;

  /** How that look-up is refused if the row does count. */
  public static final String COUNTED_WITHOUT_ITS_KEY =
      "a restore lost keys here from the time of that row, and usage still has their work";

  private static final String MESSAGE =
      "this cursor is from before the restore %s of %s, which has the rows since %s; read again without it, and skip the ids that you have";
  private static final Pattern PARSER =
      Pattern.compile(MESSAGE.formatted("(\\w+)", "(\\S+)", "(\\S+)"));

  /** The time of the row that the call asks after; 0 or less if it is no such question. */
  public static long rowAskedAfterBy(Request.Decide call) {
    return call.op() == Op.LOOKUP ? call.firstSentAtMs() - ROW_QUESTION_MS : 0;
  }

  public String toMessage() {
    return MESSAGE.formatted(id, finishedAt, keptSince);
  }

  /** Null for any other message. */
  public static @Nullable FeedRestore from(String message) {
    Matcher parts = PARSER.matcher(message);
    return parts.matches()
        ? new FeedRestore(
            parts.group(1), Instant.parse(parts.group(2)), Instant.parse(parts.group(3)))
        : null;
  }
}
