/**
 * The parts of a range's replicated state, which {@link io.tallyhall.ledger.state.LedgerState}
 * holds together. Each part knows how it is split, merged and written to an image, and knows no
 * rule.
 */
@NullMarked
package io.tallyhall.ledger.state;

import org.jspecify.annotations.NullMarked;
