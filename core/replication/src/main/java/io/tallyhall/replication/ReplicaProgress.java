package io.tallyhall.replication;

import java.util.List;

/**
 * How far a local replica's log goes.
 *
 * @param unapplied the commands after {@code applied} and before any split, committed or not
 */
public record ReplicaProgress(
    long applied, long lastTerm, long lastIndex, List<byte[]> unapplied) {}
