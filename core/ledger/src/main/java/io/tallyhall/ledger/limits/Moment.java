package io.tallyhall.ledger.limits;

/** What a {@link Transition} needs to know beside the limit set. */
public record Moment(long timeMs, long retentionMs, boolean mayHaveHolds) {}
