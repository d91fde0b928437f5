package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * The rows that one reader follows.
 *
 * @param workspace null for all
 * @param part from 1 to {@code parts}
 */
public record FeedSelection(@Nullable String workspace, int part, int parts) {
  public static final int MAX_PARTS = 4_096;
  public static final FeedSelection ALL = new FeedSelection(null, 1, 1);

  private static final String PART_RULE =
      "part must be like 3/16: a number from 1, and a count of parts up to " + MAX_PARTS;

  public FeedSelection {
    if (workspace != null) {
      Rules.checkWorkspace(workspace);
    }
    Rules.check(part >= 1 && part <= parts && parts <= MAX_PARTS, PART_RULE);
  }

  /** {@code part} is like {@code 3/16}. */
  public static FeedSelection parse(@Nullable String workspace, String part) {
    Rules.check(part.matches("[0-9]{1,9}/[0-9]{1,9}"), PART_RULE);
    String[] numbers = part.split("/", -1);
    return new FeedSelection(workspace, Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** Parts divide all workspaces, or one workspace's keys. */
  public Bounds bounds() {
    long width = Long.divideUnsigned(-1, parts);
    long first = (part - 1) * width;
    long last = part == parts ? -1 : first + width - 1;
    if (workspace == null) {
      return new Bounds(new Position(first, 0, 0), new Position(last, -1, -1));
    }
    long hash = Position.home(workspace).workspace();
    return new Bounds(new Position(hash, first, 0), new Position(hash, last, -1));
  }
}
