/**
 * Gets a request to the range that decides it. {@link io.tallyhall.routing.Router} makes one
 * attempt; {@link io.tallyhall.routing.Resender} repeats attempts until there is a decision. Both
 * belong to one thread, and take the network, time and randomness as arguments.
 */
@NullMarked
package io.tallyhall.routing;

import org.jspecify.annotations.NullMarked;
