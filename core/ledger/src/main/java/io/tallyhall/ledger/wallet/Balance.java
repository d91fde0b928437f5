package io.tallyhall.ledger.wallet;

/**
 * A row of the list of grants.
 *
 * @param pledged the part of {@code left} that open holds may still spend, even if the grant ends
 */
public record Balance(Grant grant, long left, long pledged) {}
