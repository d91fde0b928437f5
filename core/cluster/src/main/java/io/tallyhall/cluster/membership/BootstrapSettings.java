package io.tallyhall.cluster.membership;

import java.util.List;

/**
 * How an empty node finds or founds its cluster.
 *
 * @param seeds peer addresses; the first in sorted order bootstraps the cluster
 * @param founders how many empty nodes found a cluster; 0 never to
 */
public record BootstrapSettings(
    List<String> seeds, int founders, int replicas, int rangesPerFounder) {
  public BootstrapSettings {
    seeds = seeds.stream().distinct().sorted().toList();
  }
}
