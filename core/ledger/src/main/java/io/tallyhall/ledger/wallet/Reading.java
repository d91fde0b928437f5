package io.tallyhall.ledger.wallet;

/** One period as a read of usage shows it. Its {@code limit} is the cap of its budget. */
public record Reading(long limit, long used, long held, long overage, boolean isFinal) {}
