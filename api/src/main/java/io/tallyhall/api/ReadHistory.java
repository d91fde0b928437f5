package io.tallyhall.api;

import java.util.List;

/**
 * One range's share of a workspace's itemised usage; answered by a {@link HistoryPage}.
 *
 * @param group the names of the labels that are told apart
 */
public record ReadHistory(String workspace, Step by, List<String> group, Position position)
    implements Request.LineItemRead {
  /** The value of a label that could not be told apart. */
  public static final String OTHER = "other";

  /** The order is part of the wire and disk formats. */
  public enum Step {
    DAY(86_400_000, 40),
    HOUR(3_600_000, 48);

    public final long lengthMs;
    private final int kept;

    Step(long lengthMs, int kept) {
      this.lengthMs = lengthMs;
      this.kept = kept;
    }

    /** The start of the oldest that is kept. The present one counts among them. */
    public long oldestAt(long nowMs) {
      return (nowMs / lengthMs - kept + 1) * lengthMs;
    }
  }

  public ReadHistory(String workspace, Step by, List<String> group) {
    this(workspace, by, group, Position.home(workspace));
  }

  public ReadHistory {
    Rules.checkWorkspace(workspace);
    Rules.checkRange("group", group.size(), 0, Labels.MAX_COUNT, " names");
    group.forEach(name -> Rules.checkName("each name in group", name));
    Rules.check(
        position.workspace() == Position.home(workspace).workspace(),
        "position belongs to another workspace");
  }

  public ReadHistory from(Position next) {
    return new ReadHistory(workspace, by, group, next);
  }
}
