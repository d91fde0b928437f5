/** A sorted map that can be frozen or cut in two without visiting its entries. */
@NullMarked
package io.tallyhall.ledger.table;

import org.jspecify.annotations.NullMarked;
