/**
 * Judges promises P1 to P8 from nothing but what clients sent and got, sharing no logic with the
 * ledger and reading no clock. {@link io.tallyhall.bench.audit.Audit} is the way in.
 *
 * <p>A client cannot see when something took effect, only that it was between sending and hearing.
 * So every sum has a lower and an upper bound at each instant, and a violation is reported only
 * when no timing within those bounds explains an answer. Times are nanoseconds on any one steady
 * scale within 2^60 of zero.
 */
@NullMarked
package io.tallyhall.bench.audit;

import org.jspecify.annotations.NullMarked;
