/** A node's identity, and how it founds or joins a cluster. */
@NullMarked
package io.tallyhall.cluster.membership;

import org.jspecify.annotations.NullMarked;
