/** How busy this node, its replicas and its neighbours are. */
@NullMarked
package io.tallyhall.cluster.load;

import org.jspecify.annotations.NullMarked;
