/**
 * Moves budget between the ranges of a split workspace, and counts it.
 *
 * <p>Each range's leader has a {@link io.tallyhall.range.escrow.Holder} for the workspace, and the
 * range with the workspace's first position also has its {@link io.tallyhall.range.escrow.Home}.
 * They exchange two messages, a holder's report and home's notice. Both state running totals and
 * never deltas, so any of them may be lost, repeated or late. Nothing here is durable: what must
 * last goes through the log as a command, before the message that reports it is sent.
 */
@NullMarked
package io.tallyhall.range.escrow;

import org.jspecify.annotations.NullMarked;
