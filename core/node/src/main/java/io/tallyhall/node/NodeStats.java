package io.tallyhall.node;

import io.tallyhall.storage.records.RecordStore;

/**
 * One node's gauges.
 *
 * @param leaderless replicas here that know of no leader
 * @param recovering replicas here that may not vote yet
 * @param clockErrorMs how far this machine's clock is ahead of the agreed time
 */
public record NodeStats(
    int replicas,
    int leaders,
    int leaderless,
    int recovering,
    int peers,
    boolean clockKnown,
    long clockErrorMs,
    StateStats state,
    RecordStore.Stats records) {}
