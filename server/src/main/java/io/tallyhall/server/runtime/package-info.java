/** The real threads, files and clock behind the interfaces that a node's logic is given. */
@NullMarked
package io.tallyhall.server.runtime;

import org.jspecify.annotations.NullMarked;
