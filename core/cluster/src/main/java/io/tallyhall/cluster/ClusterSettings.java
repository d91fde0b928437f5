package io.tallyhall.cluster;

import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.placement.PlacementSettings;

/**
 * What the cluster logic is told at start-up.
 *
 * @param profile this node's name and addresses; its id and revision are ignored
 * @param moveIsVouchedFor if the folder last ran at another address, that run is gone for good
 */
public record ClusterSettings(
    Member profile,
    BootstrapSettings bootstrap,
    long maxClockJumpMs,
    boolean testing,
    boolean moveIsVouchedFor,
    PlacementSettings placement) {}
