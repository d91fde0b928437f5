package io.tallyhall.replication;

import java.util.List;

/**
 * How far a local replica's log goes.
 *
 * @param base a peer that lacks the entry at this index needs a snapshot
 * @param lostRecords whether it cannot give one, since its key records are damaged
 * @param unapplied the commands after {@code applied} and before any split, committed or not
 * @param swapping none, or the voter that is leaving and the one that replaces it
 */
public record ReplicaProgress(
    long base,
    boolean lostRecords,
    long applied,
    long lastTerm,
    long lastIndex,
    List<byte[]> unapplied,
    List<Long> swapping) {}
