/**
 * Moves budget between the ranges of a split workspace, counts it, and decides at home what a range
 * cannot decide alone.
 *
 * <p>Each range's leader has a {@link io.tallyhall.range.escrow.Holder} for the workspace, and the
 * range with the workspace's first position also has its {@link io.tallyhall.range.escrow.Home}. A
 * holder sends reports and claims, and home sends notices and verdicts. Reports and notices state
 * running totals, and claims and verdicts are numbered, so any message may be lost, repeated or
 * late. Nothing here is durable: what must last goes through the log before a message reports it.
 */
@NullMarked
package io.tallyhall.range.escrow;

import org.jspecify.annotations.NullMarked;
