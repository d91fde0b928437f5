/** The node's side of the binary protocol, for clients and for other nodes that forward. */
@NullMarked
package io.tallyhall.server.binary;

import org.jspecify.annotations.NullMarked;
