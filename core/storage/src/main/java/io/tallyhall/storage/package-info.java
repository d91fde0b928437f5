/** The shared log and the key record store. */
@NullMarked
package io.tallyhall.storage;

import org.jspecify.annotations.NullMarked;
