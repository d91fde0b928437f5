package io.tallyhall.cluster.membership;

import java.util.List;

/**
 * How an empty node finds or founds its cluster.
 *
 * @param seeds peer addresses; the first in sorted order convenes a founding
 * @param founders how many empty nodes a founding waits for; 0 if that is not said
 * @param foundsUnasked whether they found a cluster with no operator's order, as in tests
 */
public record BootstrapSettings(
    List<String> seeds, int founders, boolean foundsUnasked, int replicas, int rangesPerFounder) {
  public BootstrapSettings {
    seeds = seeds.stream().distinct().sorted().toList();
  }

  /** For a cluster that founds itself. */
  public BootstrapSettings(List<String> seeds, int founders, int replicas, int rangesPerFounder) {
    this(seeds, founders, true, replicas, rangesPerFounder);
  }
}
