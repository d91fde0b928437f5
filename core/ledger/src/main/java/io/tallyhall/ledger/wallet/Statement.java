package io.tallyhall.ledger.wallet;

import io.tallyhall.api.PaidBy;
import io.tallyhall.ledger.limits.CounterKey;
import org.jspecify.annotations.Nullable;

/**
 * All that one period's budget takes from its wallet.
 *
 * @param debt its overage, with any that passes the greatest amount
 * @param refunded the room that refunds have added to its limit
 * @param keptForHolds the part of its limit that ended grants have pledged, which only their holds
 *     may use
 * @param aboveItsSize by how much its usage keeps its limit above a cut
 * @param paidBy see {@link io.tallyhall.api.LimitUsage#paidBy}
 */
public record Statement(
    CounterKey period,
    Reading reading,
    long debt,
    long refunded,
    long keptForHolds,
    long aboveItsSize,
    @Nullable PaidBy paidBy) {}
