package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.limits.Cost;

/**
 * The part of a {@link Hold} that ending it needs. It is far cheaper to read than the whole, with
 * its key, owner and periods.
 */
public record HoldTerms(
    Position position, int rank, Cost cost, int[] limits, long decidedAtMs, long expiresAtMs) {}
