/** The replicated state of a range: limits, allotments and holds. */
@NullMarked
package io.tallyhall.ledger;

import org.jspecify.annotations.NullMarked;
