/** Periodic messages to peers and to the directory. */
@NullMarked
package io.tallyhall.cluster.gossip;

import org.jspecify.annotations.NullMarked;
