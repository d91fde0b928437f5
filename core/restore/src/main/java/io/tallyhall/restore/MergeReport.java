package io.tallyhall.restore;

import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What merging a backup's images and the callers' work came to. */
public final class MergeReport {
  /** What became of a line of work. */
  public enum Fate {
    BILLED,
    /** The backup has billed its key. */
    IN_BACKUP,
    /** The same, but with other amounts, which stand. */
    IN_BACKUP_OTHERWISE,
    /** The backup no longer has keys so old, and counts as having billed it. */
    OLDER_THAN_KEYS,
    /** Its key may have been lost, so it is billed only as far as the period's total shows. */
    IN_DOUBT;

    /** The fate of a key with both bills: a doubt counts most, and then a new bill. */
    Fate and(Fate other) {
      return other == IN_DOUBT || (other == BILLED && this != IN_DOUBT) ? other : this;
    }
  }

  /** One period, or a span of them, whose true usage may be above what is restored. */
  public record Unsure(String workspace, String limit, Period period) {}

  /** A period that the billed work takes past its limit, and by how much in all. */
  public record Overage(String workspace, String limit, Period period, long amount) {}

  /** One period, or a span of them, whose bill is a guess for want of {@code missing}. */
  public record Undetermined(String workspace, String limit, Period period, String missing) {}

  /** A line, or a part of a workspace, that is not restored. */
  public record LeftOut(String workspace, String what, String reason) {}

  static final String EVERY_LIMIT = "every limit";

  final Set<Undetermined> undetermined = new LinkedHashSet<>();
  private final Set<LeftOut> leftOut = new LinkedHashSet<>();
  final Map<String, Fallback> failures = new LinkedHashMap<>();
  final List<Unsure> unsure = new ArrayList<>();
  final List<Overage> overages = new ArrayList<>();
  int endedHolds;
  int lostHolds;
  int changes;

  private final Map<Fate, Integer> fates = new EnumMap<>(Fate.class);

  /**
   * By workspace, what to leave out of it in the next merge, since this one threw. If there are
   * any, the items must not be loaded.
   */
  public Map<String, Fallback> failures() {
    return Map.copyOf(failures);
  }

  /** The workspace of each is among the {@link #undetermined} too. */
  public List<LeftOut> leftOut() {
    return List.copyOf(leftOut);
  }

  public List<Undetermined> undetermined() {
    return List.copyOf(undetermined);
  }

  public List<Unsure> unsure() {
    return List.copyOf(unsure);
  }

  /** How many holds were ended, because later usage left them no room. */
  public int endedHolds() {
    return endedHolds;
  }

  /** How many open holds became lost keys, because a newer range may have counted their end. */
  public int lostHolds() {
    return lostHolds;
  }

  /** How many PUTs, DELETEs and grants were made again. */
  public int changes() {
    return changes;
  }

  public List<Overage> overages() {
    return List.copyOf(overages);
  }

  public int lines(Fate fate) {
    return fates.getOrDefault(fate, 0);
  }

  void leaveOut(String workspace, String what, String reason) {
    leftOut.add(new LeftOut(workspace, what, reason));
    nameWhole(workspace, 0, "what is listed as left out");
  }

  void nameWhole(String workspace, long fromMs, String missing) {
    undetermined.add(
        new Undetermined(workspace, EVERY_LIMIT, new Period(fromMs, Doubts.FROM_THEN_ON), missing));
  }

  void count(Fate fate) {
    fates.merge(fate, 1, Integer::sum);
  }
}
