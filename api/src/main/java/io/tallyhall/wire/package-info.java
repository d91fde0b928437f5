/**
 * The binary protocol, as bytes in and bytes out. Each side sends a {@link io.tallyhall.wire.Hello}
 * frame; then the client sends frames of requests, and the node frames of answers, in any order.
 * api/protocol.md has the layout.
 */
@NullMarked
package io.tallyhall.wire;

import org.jspecify.annotations.NullMarked;
