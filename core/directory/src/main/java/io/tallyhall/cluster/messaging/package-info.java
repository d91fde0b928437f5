/** Finding the leader of a position, and carrying messages to it. */
@NullMarked
package io.tallyhall.cluster.messaging;

import org.jspecify.annotations.NullMarked;
