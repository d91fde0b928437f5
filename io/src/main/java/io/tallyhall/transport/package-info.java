/** Connections to nodes' binary ports, on which routing's calls travel. */
@NullMarked
package io.tallyhall.transport;

import org.jspecify.annotations.NullMarked;
