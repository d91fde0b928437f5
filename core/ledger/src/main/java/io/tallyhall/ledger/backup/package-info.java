/** Turns ranges' images, each from an instant of its own, into what a restore loads. */
@NullMarked
package io.tallyhall.ledger.backup;

import org.jspecify.annotations.NullMarked;
