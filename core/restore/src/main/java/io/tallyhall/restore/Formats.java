package io.tallyhall.restore;

import io.tallyhall.ledger.limits.ChangeRule;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The old cluster's format at each instant, which chose the rules for each call. */
final class Formats {
  static final int NEWEST = 9;

  /** For a bill or an id that depends on an upgrade which may have followed the backup. */
  static final String LACKING =
      "a format line, to tell whether the cluster was upgraded after the backup";

  private final NavigableMap<Long, Integer> since = new TreeMap<>();
  private final boolean isKnown;
  private final boolean mayHaveReached8;
  private final boolean mayHaveReached9;

  Formats(int imaged, List<LoggedChange.OfFormat> lines) {
    mayHaveReached8 = imaged < 8 && lines.isEmpty();
    mayHaveReached9 = imaged < 9 && lines.isEmpty();
    since.put(Long.MIN_VALUE, imaged);
    lines.stream()
        .filter(it -> it.format() > imaged)
        .forEach(it -> since.merge(it.timeMs(), it.format(), Math::max));
    // A line for a later format does not say when format 7 came.
    isKnown =
        imaged >= 7
            || lines.stream().anyMatch(it -> it.format() == 7)
            || (!lines.isEmpty() && at(Long.MAX_VALUE) < 7);
  }

  /** Whether it is known when format 7 came. If not, the backup's is taken to have lasted. */
  boolean areKnown() {
    return isKnown;
  }

  /** Whether nothing says if format 8 came after the backup. */
  boolean mayHaveReached8() {
    return mayHaveReached8;
  }

  boolean mayHaveReached9() {
    return mayHaveReached9;
  }

  int at(long timeMs) {
    return Collections.max(since.headMap(timeMs, true).values());
  }

  ChangeRule ruleAt(long timeMs) {
    return ChangeRule.of(at(timeMs));
  }

  Set<Long> risesAfter(long timeMs) {
    return since.tailMap(timeMs, false).keySet();
  }
}
