/** How busy this node, its replicas and the nodes that it knows are. */
@NullMarked
package io.tallyhall.cluster.load;

import org.jspecify.annotations.NullMarked;
