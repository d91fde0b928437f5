/**
 * The open-loop generator. Each {@link io.tallyhall.bench.load.Lane} is one event loop with
 * callers, arrivals, timers, statistics and a history recorder of its own, so lanes share nothing
 * while the load runs. Times are nanoseconds from time zero.
 */
@NullMarked
package io.tallyhall.bench.load;

import org.jspecify.annotations.NullMarked;
