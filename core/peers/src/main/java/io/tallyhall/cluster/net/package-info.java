/** Frames, addresses and calls between nodes. */
@NullMarked
package io.tallyhall.cluster.net;

import org.jspecify.annotations.NullMarked;
