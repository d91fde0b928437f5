/**
 * What exists only to read or replay the data of earlier releases. {@link
 * io.tallyhall.ledger.earlier.Editions} picks a ledger's rules by its format, and {@link
 * io.tallyhall.ledger.earlier.Version1} reads what the first release wrote. Only the decoding of
 * entries and images may use this package.
 */
@NullMarked
package io.tallyhall.ledger.earlier;

import org.jspecify.annotations.NullMarked;
