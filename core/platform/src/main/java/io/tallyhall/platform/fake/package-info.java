/** A disk, clock and workers in memory, for tests and the simulation. One thread uses them. */
@NullMarked
package io.tallyhall.platform.fake;

import org.jspecify.annotations.NullMarked;
