/**
 * Judges the promises from nothing but what was sent and answered. It shares no logic with the
 * ledger and reads no clock. {@code bench} feeds {@link io.tallyhall.audit.Audit} as it runs; the
 * simulation hands over a {@link io.tallyhall.audit.CompleteHistory} at its end.
 *
 * <p>A caller knows only that a request took effect between sending and hearing. So every sum has a
 * lower and an upper bound at each instant, and a promise counts as broken only if no timing within
 * those bounds explains an answer. Times are nanoseconds on one steady scale, within 2^61 of zero.
 */
@NullMarked
package io.tallyhall.audit;

import org.jspecify.annotations.NullMarked;
