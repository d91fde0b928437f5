package io.tallyhall.cluster.membership;

import java.util.List;

/**
 * How an empty node finds or founds its cluster.
 *
 * @param seeds peer addresses; the first in sorted order convenes a founding
 * @param founders how many empty nodes found a cluster; 0 never to
 */
public record Founding(List<String> seeds, int founders, int replicas, int rangesPerFounder) {
  public Founding {
    seeds = seeds.stream().distinct().sorted().toList();
  }
}
