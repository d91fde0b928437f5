/** What exists only to read or replay the data of earlier releases. */
@NullMarked
package io.tallyhall.ledger.earlier;

import org.jspecify.annotations.NullMarked;
