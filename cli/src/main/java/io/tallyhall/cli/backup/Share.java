package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The workspaces of one of several commands that back up or restore a cluster together: that
 * stretch of their hashes. It counts from 1. Users know it as a part.
 */
public record Share(int number, int count) {
  public static final Share WHOLE = new Share(1, 1);

  /** Each leaves a mark among the restored cluster's settings. */
  private static final int MAX_COUNT = 256;

  public Share {
    if (number < 1 || number > count || count > MAX_COUNT) {
      throw malformed();
    }
  }

  public static Share parse(String text) {
    if (!text.matches("\\d{1,4}/\\d{1,4}")) {
      throw malformed();
    }
    String[] numbers = text.split("/", 2);
    return new Share(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** This one and the others, in order. */
  public List<Share> all() {
    return IntStream.rangeClosed(1, count).mapToObj(each -> new Share(each, count)).toList();
  }

  Bounds bounds() {
    return new Bounds(start(number), number == count ? Position.MAX : start(number + 1).previous());
  }

  private Position start(int share) {
    return new Position(Long.divideUnsigned(-1, count) * (share - 1), 0, 0);
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "--part must be I/N, with I from 1 to N, and N at most " + MAX_COUNT);
  }
}
