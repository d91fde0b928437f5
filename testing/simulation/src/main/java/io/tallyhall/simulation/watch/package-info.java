/** Looks inside the replicas as they run: agreement, and conservation of budget. */
@NullMarked
package io.tallyhall.simulation.watch;

import org.jspecify.annotations.NullMarked;
