/**
 * The replicated state of a range. {@link io.tallyhall.ledger.Ledger} applies {@link
 * io.tallyhall.ledger.command.Command}s from the log; it reads no clock and never looks a key up,
 * so every replica reaches the same state. For each limit and period, over all the ranges of a
 * workspace:
 *
 * <pre>in transit + paid for uncopied verdicts + repaid + sum of (free + held + used) = limit</pre>
 *
 * <p>All of it belongs to the decision thread, except a frozen {@link
 * io.tallyhall.ledger.LedgerImage}.
 */
@NullMarked
package io.tallyhall.ledger;

import org.jspecify.annotations.NullMarked;
