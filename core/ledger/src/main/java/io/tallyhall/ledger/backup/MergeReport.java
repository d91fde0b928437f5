package io.tallyhall.ledger.backup;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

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

  final Set<Undetermined> undetermined = new LinkedHashSet<>();
  private final List<String> problems = new ArrayList<>();
  final List<Unsure> unsure = new ArrayList<>();
  final List<Overage> overages = new ArrayList<>();
  final Map<String, Bills> bills = new LinkedHashMap<>();
  Predicate<String> keepsBillsOf = _ -> false;
  int endedHolds;
  int lostHolds;
  int changes;

  private final Map<Fate, Integer> fates = new EnumMap<>(Fate.class);

  /** Why lines cannot be billed. If there are any, the items must not be loaded. */
  public List<String> problems() {
    return List.copyOf(problems);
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

  void refuse(String place, String problem) {
    problems.add(place + ": " + problem);
  }

  void attempt(String place, Runnable step) {
    try {
      step.run();
    } catch (InvalidRequestException e) {
      refuse(place, String.valueOf(e.getMessage()));
    }
  }

  void count(Fate fate) {
    fates.merge(fate, 1, Integer::sum);
  }
}
