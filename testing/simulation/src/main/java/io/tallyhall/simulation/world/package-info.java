/** Machines, network and time on one thread, with every choice drawn from one seed. */
@NullMarked
package io.tallyhall.simulation.world;

import org.jspecify.annotations.NullMarked;
