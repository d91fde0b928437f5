package io.tallyhall.cli.billing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the lines of one log whose times are cut off at the second or the minute. */
final class RoughTimes {
  private static final Pattern TO_THE_MINUTE = Pattern.compile("[^:]*+:\\d\\d(?!:).*");

  /** A short fraction is exact, since many programs leave off its last zeros. */
  private static final Pattern TO_THE_SECOND =
      Pattern.compile("\\d{10}|[^:]*+:\\d\\d:\\d\\d(?!\\.).*");

  private final Map<String, Long> slacksMs = new HashMap<>();

  /** A node writes one exact time in a thousand like this, since it leaves off ".000". */
  private final List<String> spelledAsByANode = new ArrayList<>();

  private int exact;

  void note(String place, String time) {
    if (TO_THE_MINUTE.matcher(time).matches()) {
      slacksMs.put(place, 59_999L);
    } else if (TO_THE_SECOND.matcher(time).matches()) {
      slacksMs.put(place, 999L);
      if (time.endsWith("Z")) {
        spelledAsByANode.add(place);
      }
    } else {
      exact++;
    }
  }

  /** Once all lines are noted: by its place, how much later than its time each may have been. */
  void addTo(Map<String, Long> all) {
    if (spelledAsByANode.size() <= Math.ceilDiv(exact, 100)) {
      spelledAsByANode.forEach(slacksMs::remove);
    }
    slacksMs.forEach((place, slackMs) -> all.merge(place, slackMs, Math::max));
  }
}
