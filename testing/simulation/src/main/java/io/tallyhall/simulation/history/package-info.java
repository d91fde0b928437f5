/** Judges what was asked and answered against the promises. It sees only the API types. */
@NullMarked
package io.tallyhall.simulation.history;

import org.jspecify.annotations.NullMarked;
