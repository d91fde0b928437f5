package io.tallyhall.replication;

/**
 * What a node knows of its earlier runs from outside the log and the checkpoint, which may be gone.
 *
 * @param joined it was in a cluster, so it had a log
 * @param served it was ready for requests
 * @param alone it had the only replica of some group
 */
public record PastRuns(boolean joined, boolean served, boolean alone) {}
