/** A connection's bytes, TLS and frames, for clients and nodes alike. */
@NullMarked
package io.tallyhall.transport.socket;

import org.jspecify.annotations.NullMarked;
