/** Tables sorted by position that can be frozen or cut in two without visiting all entries. */
@NullMarked
package io.tallyhall.ledger.table;

import org.jspecify.annotations.NullMarked;
