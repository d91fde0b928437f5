/** The time of day that a majority supports. */
@NullMarked
package io.tallyhall.cluster.clock;

import org.jspecify.annotations.NullMarked;
