package io.tallyhall.simulation.world;

import io.tallyhall.platform.Zones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * One JDK's time zones. Tables put a disputed zone's offset a few seconds apart, so that within one
 * round of load a period ends by some nodes' rules and goes on by others'.
 *
 * @param complete false for a JDK that lacks the disputed zones
 */
public record ZoneTable(int shiftSeconds, boolean complete) implements Zones {
  public static final int MAX_SHIFT_SECONDS = 3;

  private static final String DISPUTED = "Disputed/";
  private static final int DAY_SECONDS = 86_400;

  public static ZoneTable draw(SeededRandom random, boolean complete) {
    return new ZoneTable((int) random.between(-MAX_SHIFT_SECONDS, MAX_SHIFT_SECONDS), complete);
  }

  /** A disputed zone in which it is midnight at about that instant. */
  public static String withMidnightAt(long epochMs) {
    return DISPUTED
        + (Math.floorMod(DAY_SECONDS / 2 - epochMs / 1_000, DAY_SECONDS) - DAY_SECONDS / 2);
  }

  public static boolean isDisputed(String zone) {
    return zone.startsWith(DISPUTED);
  }

  /** The zone's offset in a table with no shift. */
  public static int offsetSeconds(String zone) {
    return isDisputed(zone) ? Integer.parseInt(zone.substring(DISPUTED.length())) : 0;
  }

  @Override
  public @Nullable ZoneId find(String name) {
    if (!isDisputed(name)) {
      return UTC_ONLY.find(name);
    }
    return complete ? ZoneOffset.ofTotalSeconds(offsetSeconds(name) + shiftSeconds) : null;
  }

  @Override
  public String edition() {
    return Integer.toString(shiftSeconds);
  }
}
