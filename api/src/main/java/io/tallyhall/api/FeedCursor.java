package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * A reader's place. It makes one <em>pass</em> over its positions for each span of time, so it
 * names no range, and no split or move affects it.
 *
 * @param origin stands for the cluster and for what was restored into it
 * @param startedAtMs when the reader first asked
 * @param fromMs every row stored before this has been given
 * @param beforeMs the end of this pass's span; {@code fromMs} until the pass has begun
 * @param next rows of the span before this position have been given
 * @param completeThroughMs every row made before this has been given
 * @param missesARow a row that was made before this pass's end may be stored after it
 */
public record FeedCursor(
    long origin,
    long startedAtMs,
    long fromMs,
    long beforeMs,
    Position next,
    long completeThroughMs,
    boolean missesARow) {
  private static final int VERSION = 1;
  private static final String RULE =
      "cursor must be the next_cursor of an earlier page with the same workspace and part";

  public boolean isBetweenPasses() {
    return beforeMs == fromMs;
  }

  public FeedCursor passingUntil(long timeMs) {
    return new FeedCursor(
        origin, startedAtMs, fromMs, Math.max(fromMs, timeMs), next, completeThroughMs, missesARow);
  }

  /** Elsewhere in the same pass. */
  FeedCursor at(Position position) {
    return new FeedCursor(
        origin, startedAtMs, fromMs, beforeMs, position, completeThroughMs, missesARow);
  }

  /** At a range that has stored a row under that time, though it was made earlier. */
  public FeedCursor meetingALateRow(long storedAtMs) {
    return new FeedCursor(
        origin,
        startedAtMs,
        fromMs,
        beforeMs,
        next,
        completeThroughMs,
        missesARow || storedAtMs >= beforeMs);
  }

  /** Once the span's rows up to {@code last} have been given. */
  public FeedCursor after(Position last, Bounds all) {
    return last.equals(all.last())
        ? new FeedCursor(
            origin,
            startedAtMs,
            beforeMs,
            beforeMs,
            all.first(),
            missesARow ? completeThroughMs : beforeMs,
            false)
        : at(last.next());
  }

  /** It ends with a checksum that covers the selection too, since another would skip rows. */
  public String toText(FeedSelection selection) {
    ByteWriter out = new ByteWriter().u8(VERSION).fixed64(origin);
    next.write(out.varint(startedAtMs).varint(fromMs).varint(beforeMs));
    out.varint(completeThroughMs).bool(missesARow);
    ByteWriter covered = new ByteWriter().raw(out.array(), 0, out.size());
    selection.bounds().write(covered);
    CRC32C checksum = new CRC32C();
    checksum.update(covered.array(), 0, covered.size());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(out.varint(checksum.getValue()).toArray());
  }

  static FeedCursor parse(String text, FeedSelection selection) {
    FeedCursor cursor;
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
      in.skip(1);
      cursor =
          new FeedCursor(
              in.fixed64(),
              in.varint(),
              in.varint(),
              in.varint(),
              Position.read(in),
              in.varint(),
              in.bool());
    } catch (IllegalArgumentException | MalformedException e) {
      throw new InvalidRequestException(RULE);
    }
    Rules.check(
        cursor.toText(selection).equals(text) && selection.bounds().contains(cursor.next), RULE);
    Rules.check(
        cursor.completeThroughMs >= 0
            && cursor.completeThroughMs <= cursor.fromMs
            && cursor.fromMs <= cursor.beforeMs,
        RULE);
    return cursor;
  }
}
