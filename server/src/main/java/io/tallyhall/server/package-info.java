/** A node as a process: sockets, files, threads and HTTP. */
@NullMarked
package io.tallyhall.server;

import org.jspecify.annotations.NullMarked;
