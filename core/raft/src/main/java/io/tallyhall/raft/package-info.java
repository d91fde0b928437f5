/** Consensus without I/O. */
@NullMarked
package io.tallyhall.raft;

import org.jspecify.annotations.NullMarked;
