/** Finds out whether this node is much slower than its peers. */
@NullMarked
package io.tallyhall.cluster.health;

import org.jspecify.annotations.NullMarked;
