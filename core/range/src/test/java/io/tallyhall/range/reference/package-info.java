/**
 * A sequential reference for one customer's bills and balances, and random histories to try it on.
 *
 * <p>It is written from the manual and the five rules in journal/wallet.md, and imports nothing of
 * the product. It keeps everything for ever and has no ranges, so it can stay plain. Instants are
 * milliseconds since the history began, which is at midnight.
 */
package io.tallyhall.range.reference;
