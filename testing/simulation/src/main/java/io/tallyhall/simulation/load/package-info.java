/** Callers and operators. */
@NullMarked
package io.tallyhall.simulation.load;

import org.jspecify.annotations.NullMarked;
