/** The services of one node that gossip, placement and the operator's calls all build on. */
@NullMarked
package io.tallyhall.cluster.wiring;

import org.jspecify.annotations.NullMarked;
