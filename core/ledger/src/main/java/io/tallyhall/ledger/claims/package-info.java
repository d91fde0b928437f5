/**
 * Whether a request fits, and who says so. A holder that cannot decide a request from its own
 * budget logs a claim, and home judges it once against its pools. While a budget is gathered,
 * home's pool is all there is.
 */
@NullMarked
package io.tallyhall.ledger.claims;

import org.jspecify.annotations.NullMarked;
