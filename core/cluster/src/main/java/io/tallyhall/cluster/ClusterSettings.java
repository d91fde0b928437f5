package io.tallyhall.cluster;

import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.placement.PlacementSettings;

/**
 * What the cluster logic is told at start-up.
 *
 * @param profile this node's name and addresses; its id and revision are ignored
 */
public record ClusterSettings(
    Member profile,
    BootstrapSettings bootstrap,
    long maxClockJumpMs,
    boolean testing,
    PlacementSettings placement) {}
