/** Sockets: the I/O threads, listening ports, and the connections between peers. */
@NullMarked
package io.tallyhall.server.net;

import org.jspecify.annotations.NullMarked;
