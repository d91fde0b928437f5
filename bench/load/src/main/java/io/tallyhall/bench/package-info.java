/** The load generator and its audit. */
@NullMarked
package io.tallyhall.bench;

import org.jspecify.annotations.NullMarked;
