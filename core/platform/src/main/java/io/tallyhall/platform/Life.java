package io.tallyhall.platform;

import java.util.Comparator;

/**
 * The time from a start at which a node may have forgotten something, to the next such start. Of
 * two lives of one identity, only the later counts.
 *
 * @param place stands for the node's address, and rises with each move
 * @param start rises with each life at that place
 * @param number random, and never 0
 */
public record Life(long place, long start, long number) {
  private static final Comparator<Life> ORDER =
      Comparator.comparingLong(Life::place)
          .thenComparingLong(Life::start)
          .thenComparingLong(Life::number);

  public boolean isAfter(Life other) {
    return ORDER.compare(this, other) > 0;
  }
}
